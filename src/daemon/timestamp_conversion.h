#pragma once

#include <cstdint>
#include <functional>

#include "client/clock_sample.h"
#include "common/system_clock.h"
#include "common/units.h"

namespace curlew {

struct TransportClocks {
  /// An ordered read of the raw counter.
  std::function<std::uint64_t()> read_counter;
  /// The counter's nominal frequency.
  double ticks_per_second = 1e9;
  std::function<UnixTime()> read_system_time = read_system_clock;

  [[nodiscard]] ClockSample take_sample() const;
};

/// Calls locate_event() with the margin for an exchange, which is too short to measure a rate.
[[nodiscard]] CounterRange convert_kernel_time(UnixTime kernel_time, const ClockSample& before,
                                               const ClockSample& after, double ticks_per_second);

}  // namespace curlew
