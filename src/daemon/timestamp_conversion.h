#pragma once

#include <cstdint>
#include <functional>

#include "common/system_clock.h"
#include "common/units.h"

namespace curlew {

struct CounterRange {
  std::uint64_t earliest = 0;
  std::uint64_t latest = 0;
};

/// A reading of the system clock between two readings of the counter.
struct ClockSample {
  CounterRange counter;
  UnixTime system_time;
};

struct TransportClocks {
  /// An ordered read of the raw counter.
  std::function<std::uint64_t()> read_counter;
  /// The counter's nominal frequency.
  double ticks_per_second = 1e9;
  std::function<UnixTime()> read_system_time = read_system_clock;

  [[nodiscard]] ClockSample take_sample() const;
};

/// Returns limits on the counter at an event that had the system time `kernel_time` and happened
/// between two samples. Any step or slew of the system clock in one direction only widens the
/// range, and the range never extends beyond the samples.
[[nodiscard]] CounterRange convert_kernel_time(UnixTime kernel_time, const ClockSample& before,
                                               const ClockSample& after, double ticks_per_second);

}  // namespace curlew
