#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace curlew {

using Duration = std::chrono::nanoseconds;

/// Nanoseconds since 1970-01-01T00:00:00Z.
using UnixTime = std::chrono::sys_time<Duration>;

/// Tag of the host's free-running counter. Its origin is arbitrary and changes at each boot.
struct CounterClock {};

/// A counter value in nominal nanoseconds: ticks divided by the nominal frequency.
using CounterTime = std::chrono::time_point<CounterClock, Duration>;

/// Counter values and times are below this limit, so that their differences cannot overflow.
inline constexpr Duration kTimestampLimit{std::int64_t{1} << 62};

/// Frequency error of the counter, positive when it runs fast: one true second takes
/// 1 + ppb * 1e-9 nominal seconds.
struct Rate {
  double ppb = 0;

  auto operator<=>(const Rate&) const = default;
};

[[nodiscard]] constexpr double to_nanoseconds(Duration duration) {
  return static_cast<double>(duration.count());
}

[[nodiscard]] constexpr double to_microseconds(Duration duration) {
  return to_nanoseconds(duration) * 1e-3;
}

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return to_nanoseconds(duration) * 1e-9;
}

/// Rounds half away from zero. `nanoseconds` must be finite and fit in 64 bits.
[[nodiscard]] constexpr Duration round_to_duration(double nanoseconds) {
  return Duration{static_cast<std::int64_t>(nanoseconds + __builtin_copysign(0.5, nanoseconds))};
}

}  // namespace curlew
