#include "client/clock_sample.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace curlew {

EventLocator::EventLocator(const ClockReading& before, const ClockReading& after,
                           double ticks_per_ns)
    : window_{before.counter.earliest, after.counter.latest},
      start_time_ns_(before.value),
      ticks_per_ns_(ticks_per_ns) {
  const auto to_offset = [this](std::uint64_t counter) {
    return static_cast<double>(static_cast<std::int64_t>(counter - window_.earliest));
  };
  window_ticks_ = to_offset(window_.latest);
  // An adjustment before the event displaces the extrapolation from `before` in one direction, and
  // an adjustment after it displaces the extrapolation from `after` in the other. The event is
  // therefore between the two.
  const double elapsed_ticks = static_cast<double>(after.value - before.value) * ticks_per_ns;
  earliest_offset_ = std::min(0.0, to_offset(after.counter.earliest) - elapsed_ticks);
  latest_offset_ = std::max(to_offset(before.counter.latest), window_ticks_ - elapsed_ticks);
}

bool is_mean_rate_within(const ClockReading& before, const ClockReading& after, double ticks_per_ns,
                         double max_rate_error) {
  const double elapsed_ticks = static_cast<double>(after.value - before.value) * ticks_per_ns;
  const CounterRange window{before.counter.earliest, after.counter.latest};
  // Each clock reading is truncated to a nanosecond.
  return std::abs(static_cast<double>(window.get_width()) - elapsed_ticks) <=
         max_rate_error * elapsed_ticks + ticks_per_ns +
             static_cast<double>(before.counter.get_width() + after.counter.get_width());
}

void arm_step_timer(int descriptor) {
  // The timer never expires. The kernel cancels it whenever CLOCK_REALTIME is discontinuous.
  const itimerspec expiry{.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
  ::timerfd_settime(descriptor, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &expiry, nullptr);
}

}  // namespace curlew
