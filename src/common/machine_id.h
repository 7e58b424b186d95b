#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace curlew {

/// Marks a host name that replaces a missing machine ID.
inline constexpr std::string_view kHostNameIdPrefix = "host-name:";

/// Returns whether `text` has the format of machine-id(5).
[[nodiscard]] constexpr bool has_machine_id_format(std::string_view text) {
  constexpr std::size_t kMachineIdLength = 32;
  return text.size() == kMachineIdLength &&
         text.find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos;
}

/// Returns the ID of a machine without /etc/machine-id.
[[nodiscard]] inline std::string make_host_name_id(const std::string& host_name) {
  return std::string(kHostNameIdPrefix) + host_name;
}

/// Returns `machine_id` as a history stores it: without kHostNameIdPrefix.
[[nodiscard]] constexpr std::string_view get_history_machine_id(std::string_view machine_id) {
  return machine_id.substr(machine_id.starts_with(kHostNameIdPrefix) ? kHostNameIdPrefix.size()
                                                                     : 0);
}

/// Returns it as a calibration stores it: with the prefix only if the format would be ambiguous.
[[nodiscard]] constexpr std::string_view get_calibration_machine_id(std::string_view machine_id) {
  const std::string_view history_id = get_history_machine_id(machine_id);
  return has_machine_id_format(history_id) ? machine_id : history_id;
}

/// Returns whether a calibration with `saved_id` applies to `machine_id`. A host name can change,
/// so any two match. Releases up to 0.4.0 never saved the prefix.
[[nodiscard]] constexpr bool matches_saved_machine_id(std::string_view machine_id,
                                                      std::string_view saved_id) {
  return saved_id == get_history_machine_id(machine_id) ||
         (machine_id.starts_with(kHostNameIdPrefix) && !has_machine_id_format(saved_id));
}

}  // namespace curlew
