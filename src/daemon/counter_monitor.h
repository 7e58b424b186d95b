#pragma once

#include <chrono>

#include "common/units.h"

namespace curlew {

/// A counter value, between two readings of CLOCK_MONOTONIC_RAW. The kernel keeps that clock from
/// following a backward jump of the counter.
struct CounterSample {
  Duration raw_before{};
  CounterTime counter;
  Duration raw_after{};
};

/// The two clocks may differ by 1 / 50, which is far above any error of a nominal frequency.
inline constexpr int kRawClockToleranceDivisor = 50;

/// Returns how far the counter can have advanced from `previous` until `current`.
[[nodiscard]] inline Duration get_max_counter_advance(const CounterSample& previous,
                                                      const CounterSample& current) {
  const Duration elapsed = current.raw_after - previous.raw_before;
  return elapsed + elapsed / kRawClockToleranceDivisor;
}

/// Returns whether the counter jumped backward or stopped, even if it has passed `previous` again.
[[nodiscard]] inline bool has_counter_lost_time(const CounterSample& previous,
                                                const CounterSample& current) {
  constexpr Duration kMinLoss = std::chrono::milliseconds{1};
  const Duration elapsed = current.raw_before - previous.raw_after;
  const Duration advance = current.counter - previous.counter;
  return advance < Duration::zero() ||
         elapsed - advance > elapsed / kRawClockToleranceDivisor + kMinLoss;
}

}  // namespace curlew
