#pragma once

#include <optional>
#include <string>
#include <vector>

namespace curlew {

/// Which timestamps of NICs the daemon uses.
struct NicSettings {
  std::vector<std::string> interface_names;
  /// The operator's declaration that the host never sends a packet on two links. It permits
  /// transmit timestamps, which remove the host's send latency from the bound. It is off because a
  /// NIC timestamps only its own copy, which may be the later one. Turn it on unless a broadcast
  /// bond or a mirror copies outgoing packets; see journal/bug-duplicated-request-timestamp.md.
  bool is_single_link = false;
  /// N of a /dev/ptpN that is a virtual clock of the only interface, and that no program adjusts.
  /// It makes the timestamps independent of other programs' adjustments. It is unset because a
  /// virtual clock stops ptp4l from steering most NICs' own clocks. Set it if another program may
  /// step the NIC's clock; see journal/bug-undone-nic-step.md.
  std::optional<int> virtual_clock_index;

  bool operator==(const NicSettings&) const = default;
};

}  // namespace curlew
