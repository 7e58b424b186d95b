#pragma once

#include <cstdint>

#include "common/units.h"
#include "host/counter_identity.h"

namespace curlew {

/// Converts between raw ticks and nominal nanoseconds.
class CounterScale {
 public:
  explicit CounterScale(std::uint64_t ticks_per_second) : ticks_per_second_(ticks_per_second) {}

  /// Rounds down, and wraps at kTimestampLimit (146 years).
  [[nodiscard]] CounterTime to_counter_time(CounterTicks ticks) const {
    return CounterTime{Duration{rescale_value(ticks, kNanosecondsPerSecond, ticks_per_second_, 0) %
                                kTimestampLimit.count()}};
  }

  /// Rounds up. A negative `duration` gives zero.
  [[nodiscard]] CounterTicks to_ticks(Duration duration) const {
    return duration <= Duration::zero()
               ? 0
               : rescale_value(duration.count(), ticks_per_second_, kNanosecondsPerSecond,
                               kNanosecondsPerSecond - 1);
  }

  [[nodiscard]] std::uint64_t get_ticks_per_second() const { return ticks_per_second_; }

 private:
  static constexpr std::uint64_t kNanosecondsPerSecond = 1'000'000'000;

  static std::uint64_t rescale_value(std::uint64_t value, std::uint64_t numerator,
                                     std::uint64_t denominator, std::uint64_t rounding) {
    return numerator == denominator
               ? value
               : static_cast<std::uint64_t>((__uint128_t{value} * numerator + rounding) /
                                            denominator);
  }

  std::uint64_t ticks_per_second_;
};

}  // namespace curlew
