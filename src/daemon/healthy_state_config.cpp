#include "daemon/healthy_state_config.h"

#include <algorithm>
#include <array>

#include "ntp/packet.h"
#include "ntp/reference_id_text.h"

namespace curlew {

std::optional<HealthyState> read_healthy_state(const TomlValue& table, bool is_required) {
  const TomlValue max_error = table.find_key("max_error");
  const std::array values{table.find_key("healthy_root_distance"),
                          table.find_key("healthy_stratum"), table.find_key("max_reference_age"),
                          table.find_key("healthy_reference_id")};
  const auto& [root_distance, stratum, reference_age, reference_id] = values;
  const auto* const present_value = std::ranges::find_if(values, &TomlValue::is_present);
  if (present_value == values.end() && !(max_error.is_present() && is_required)) {
    return std::nullopt;
  }
  if (!max_error.is_present()) {
    present_value->report_error("requires max_error");
  } else if (!root_distance.is_present() || !stratum.is_present() || !reference_age.is_present()) {
    max_error.report_error(
        "requires healthy_root_distance, healthy_stratum and max_reference_age, which say when it "
        "holds. While the server is healthy, run `curlewctl survey` on a configuration with "
        "max_error alone: it prints the table with these keys");
  }
  HealthyState state{
      .root_distance = root_distance.get_duration(Duration{}, kMaxHealthyRootDistance),
      .stratum = static_cast<std::uint8_t>(stratum.get_integer(1, kMaxStratum)),
      .max_reference_age =
          reference_age.get_duration(std::chrono::seconds{1}, kMaxHealthyReferenceAge)};
  if (reference_id.is_present()) {
    state.reference_id = parse_reference_id(reference_id.get_string());
    if (!state.reference_id) {
      reference_id.report_error(
          R"(expected up to four ASCII characters such as "GPS", or an IPv4 address)");
    }
  }
  return state;
}

}  // namespace curlew
