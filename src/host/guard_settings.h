#pragma once

#include <chrono>

#include "common/units.h"

namespace curlew {

/// Permits a leap second that the host missed, but no error of TAI or GPS time.
inline constexpr Duration kBareMetalForwardJump = std::chrono::seconds{2};
/// The panic threshold of RFC 5905. To a virtual machine, its own freeze looks like a jump.
inline constexpr Duration kVirtualMachineForwardJump = std::chrono::seconds{1000};

struct GuardSettings {
  /// A larger forward jump of the servers needs the operator's consent.
  Duration max_forward_jump = kVirtualMachineForwardJump;
  /// Ends the answers at the last durably saved ceiling. That keeps time monotonic across a reboot
  /// even if the disk has failed, the system clock is wrong and most servers are behind. The cost
  /// is that 30 s of a failed disk or a dead daemon are an outage; see journal/durable-ceiling.md.
  bool requires_durable_ceiling = true;
  /// Whether the previous daemon's page may still answer at a path that this host cannot find.
  bool may_have_moved_page = false;
};

}  // namespace curlew
