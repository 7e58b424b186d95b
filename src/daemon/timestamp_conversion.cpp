#include "daemon/timestamp_conversion.h"

#include <algorithm>
#include <cmath>

namespace curlew {
namespace {

// The system clock's frequency correction can change sign between the samples. This is its range
// relative to the counter: the kernel's 500 ppm, and 500 ppm for the counter's nominal frequency.
constexpr double kMaxRelativeRate = 1e-3;

}  // namespace

ClockSample TransportClocks::take_sample() const {
  const auto [counter, system_time] = read_bracketed(read_counter, read_system_time, 1);
  return {counter, system_time.time_since_epoch().count()};
}

CounterRange convert_kernel_time(UnixTime kernel_time, const ClockSample& before,
                                 const ClockSample& after, double ticks_per_second) {
  const std::int64_t time_ns = kernel_time.time_since_epoch().count();
  const double ticks_per_ns = ticks_per_second * 1e-9;
  // After a step or a fast slew, a second one may have undone a part of it.
  const double elapsed_ticks =
      static_cast<double>(after.system_time_ns - before.system_time_ns) * ticks_per_ns;
  const CounterRange window{before.counter.earliest, after.counter.latest};
  if (std::abs(static_cast<double>(window.get_width()) - elapsed_ticks) >
      kMaxRelativeRate * elapsed_ticks + ticks_per_ns +
          static_cast<double>(before.counter.get_width() + after.counter.get_width())) {
    return window;
  }
  const auto nearest_sample_ns = static_cast<double>(std::min(
      std::abs(time_ns - before.system_time_ns), std::abs(after.system_time_ns - time_ns)));
  return locate_event(time_ns, before, after, ticks_per_ns,
                      kMaxRelativeRate * nearest_sample_ns * ticks_per_ns);
}

}  // namespace curlew
