#include "apps/curlewctl/survey/survey_arguments.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include "common/text.h"

namespace curlew {
namespace {

constexpr double kLightSpeedMetersPerNs = 0.299792458;
/// Below the group index of any fiber with a glass core, which is about 1.46 to 1.50.
constexpr double kMinFiberIndex = 1.44;
constexpr double kMaxCircuitLengthMeters = 100'000'000;

/// Returns the number before `unit`, if it is decimal and from 0 to `max`.
std::optional<double> parse_quantity(std::string_view text, std::string_view unit, double max) {
  if (!text.ends_with(unit)) {
    return std::nullopt;
  }
  text = trim_whitespace(text.substr(0, text.size() - unit.size()));
  double value = 0;
  const auto [end, error] =
      std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed);
  return error == std::errc{} && end == text.end() && value >= 0 && value <= max
             ? std::optional{value}
             : std::nullopt;
}

std::optional<Duration> parse_circuit_delay(std::string_view text) {
  constexpr std::string_view kFiberSuffix = ":fiber";
  const bool is_fiber = text.ends_with(kFiberSuffix);
  text.remove_suffix(is_fiber ? kFiberSuffix.size() : 0);
  const std::optional<double> length_km =
      parse_quantity(text, "km", kMaxCircuitLengthMeters / 1000);
  if (!length_km) {
    return std::nullopt;
  }
  const double delay_ns =
      *length_km * 1000 * (is_fiber ? kMinFiberIndex : 1) / kLightSpeedMetersPerNs;
  return std::chrono::floor<std::chrono::microseconds>(
      Duration{static_cast<std::int64_t>(delay_ns)});
}

}  // namespace

Result<double> parse_slack_percent(std::string_view text) {
  const bool has_unit = text.ends_with('%');
  const std::optional<double> percent = parse_quantity(text, has_unit ? "%" : "", 100);
  if (!percent) {
    return make_input_error("--slack must be from 0 to 100, got {}", text);
  }
  if (!has_unit && *percent > 0 && *percent < 1) {
    return make_input_error("--slack is a percentage, got {0}: write {0}% or {1:g}%", text,
                            100 * *percent);
  }
  return *percent;
}

Result<std::map<std::size_t, Duration>> parse_circuit_delays(
    std::span<const std::string> arguments, std::span<const ServerConfig> servers) {
  std::map<std::size_t, Duration> delays;
  for (const std::string_view argument : arguments) {
    const std::size_t separator_index = argument.rfind('=');
    const std::optional<Duration> delay =
        parse_circuit_delay(to_lower_case(trim_whitespace(argument.substr(separator_index + 1))));
    if (separator_index == std::string_view::npos || !delay) {
      return make_input_error(
          R"(--circuit-length: expected a value such as "b1=30km" or "b1=30km:fiber", of at most {}km, got "{}")",
          kMaxCircuitLengthMeters / 1000, argument);
    }
    const std::string_view name = trim_whitespace(argument.substr(0, separator_index));
    const auto server = std::ranges::find_if(servers, [name](const ServerConfig& candidate) {
      return equals_ignoring_case(candidate.name, name);
    });
    if (server == servers.end()) {
      return make_input_error(R"(--circuit-length: no server has the name "{}")", name);
    }
    if (!delays.emplace(server - servers.begin(), *delay).second) {
      return make_input_error(R"(--circuit-length: the server "{}" is given twice)", name);
    }
  }
  return delays;
}

}  // namespace curlew
