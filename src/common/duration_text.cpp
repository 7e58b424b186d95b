#include "common/duration_text.h"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>

#include "common/text.h"

namespace curlew {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t nanoseconds;
};

constexpr std::uint64_t kSecondNs = 1'000'000'000;
constexpr std::array<Unit, 7> kUnits = {{{"d", 86'400 * kSecondNs},
                                         {"h", 3'600 * kSecondNs},
                                         {"m", 60 * kSecondNs},
                                         {"s", kSecondNs},
                                         {"ms", 1'000'000},
                                         {"us", 1'000},
                                         {"ns", 1}}};

/// Removes one number and its unit from `text` and returns their value in nanoseconds. A long
/// double holds every 64-bit integer exactly.
std::optional<long double> consume_term(std::string_view& text) {
  constexpr std::string_view kNumberCharacters = "0123456789.";
  const std::string_view number_text = text.substr(0, text.find_first_not_of(kNumberCharacters));
  text.remove_prefix(number_text.size());
  const std::string_view unit_text = text.substr(0, text.find_first_of(kNumberCharacters));
  text.remove_prefix(unit_text.size());

  long double number = 0;
  const auto [end, error] = std::from_chars(number_text.begin(), number_text.end(), number);
  const auto* unit =
      std::ranges::find(kUnits, to_lower_case(trim_whitespace(unit_text)), &Unit::name);
  if (error != std::errc{} || end != number_text.end() || unit == kUnits.end()) {
    return std::nullopt;
  }
  return std::round(number * static_cast<long double>(unit->nanoseconds));
}

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
  std::string_view remainder = trim_whitespace(text);
  const bool is_negative = remainder.starts_with('-');
  if (is_negative || remainder.starts_with('+')) {
    remainder.remove_prefix(1);
  }
  if (remainder == "0") {
    return Duration::zero();
  }
  long double total = 0;
  do {
    const std::optional<long double> term = consume_term(remainder);
    if (!term) {
      return make_input_error(
          R"(expected a duration such as "1.5ms" or "6h30m" (units: ns us ms s m h d), got "{}")",
          text);
    }
    total += *term;
  } while (!remainder.empty());
  if (total > static_cast<long double>(std::numeric_limits<std::int64_t>::max())) {
    return make_input_error(R"(duration "{}" exceeds the limit of 292 years)", text);
  }
  return Duration{static_cast<std::int64_t>(is_negative ? -total : total)};
}

std::string format_duration(Duration duration) {
  if (duration == Duration::zero()) {
    return "0s";
  }
  const bool is_negative = duration < Duration::zero();
  const auto bits = static_cast<std::uint64_t>(duration.count());
  std::uint64_t remainder = is_negative ? 0 - bits : bits;
  std::string text = is_negative ? "-" : "";
  for (const Unit& unit : kUnits) {
    if (remainder < unit.nanoseconds) {
      continue;
    }
    if (unit.nanoseconds <= kSecondNs) {
      // At most 11 significant digits remain, so the shortest decimal form is exact.
      const double number = static_cast<double>(remainder) / static_cast<double>(unit.nanoseconds);
      return text + fmt::format(FMT_COMPILE("{}{}"), number, unit.name);
    }
    text += fmt::format("{}{}", remainder / unit.nanoseconds, unit.name);
    remainder %= unit.nanoseconds;
  }
  return text;
}

Result<> check_positive(std::string_view name, Duration value) {
  if (value <= Duration::zero()) {
    return make_input_error("{} must be positive, got {}", name, format_duration(value));
  }
  return {};
}

Result<> check_not_negative(std::string_view name, Duration value) {
  if (value < Duration::zero()) {
    return make_input_error("{} must not be negative, got {}", name, format_duration(value));
  }
  return {};
}

}  // namespace curlew
