#pragma once

#include <optional>
#include <string>
#include <vector>

namespace curlew {

/// Which timestamps of NICs the daemon uses.
struct NicSettings {
  std::vector<std::string> interface_names;
  /// The operator's declaration that the host never sends a packet on two links. It permits
  /// the kernel's and the NIC's transmit timestamps, which remove the host's send latency from the
  /// bound. It is off because a copy can leave before them. Turn it on unless netfilter, a
  /// broadcast bond or a mirror copies outgoing packets; see
  /// journal/transmit-timestamp-invariant.md.
  bool is_single_link = false;
  /// N of a /dev/ptpN that is a virtual clock of the only interface, and that no program adjusts.
  /// It makes the timestamps independent of other programs' adjustments. The operator creates it,
  /// because a virtual clock stops ptp4l from steering most NICs' own clocks.
  std::optional<int> virtual_clock_index;
  /// The operator's declaration that no program adjusts a NIC's own clock in both directions within
  /// one exchange. It permits timestamps without a virtual clock, and so on a bond. It is off
  /// because no host can detect such a pair. Turn it on if nothing or only ptp4l adjusts those
  /// clocks; see journal/bug-undone-nic-step.md.
  bool trusts_nic_clock = false;

  bool operator==(const NicSettings&) const = default;
};

}  // namespace curlew
