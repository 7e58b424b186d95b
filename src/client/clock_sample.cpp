#include "client/clock_sample.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "curlew/clock_page.h"

namespace curlew {

CounterRange locate_event(std::int64_t event_time_ns, const ClockReading& before,
                          const ClockReading& after, double ticks_per_ns,
                          const CounterMargins& margins) {
  const std::uint64_t origin = before.counter.earliest;
  if (is_counter_before(after.counter.latest, origin)) {
    // The counter was reset. The reversed range makes the association drop the exchange.
    return {origin, after.counter.latest};
  }
  const auto to_offset = [&](std::uint64_t counter) {
    return static_cast<double>(static_cast<std::int64_t>(counter - origin));
  };
  const double ticks_since_before =
      static_cast<double>(event_time_ns - before.value) * ticks_per_ns;
  const double ticks_until_after = static_cast<double>(after.value - event_time_ns) * ticks_per_ns;

  // An adjustment before the event displaces the extrapolation from `before` in one direction, and
  // an adjustment after it displaces the extrapolation from `after` in the other. The event is
  // therefore between the two.
  const double earliest =
      std::min(ticks_since_before, to_offset(after.counter.earliest) - ticks_until_after) -
      margins.earlier_ticks;
  const double latest = std::max(to_offset(before.counter.latest) + ticks_since_before,
                                 to_offset(after.counter.latest) - ticks_until_after) +
                        margins.later_ticks;
  const auto to_counter = [&](double offset) {
    return origin +
           static_cast<std::uint64_t>(std::clamp(offset, 0.0, to_offset(after.counter.latest)));
  };
  // Both extrapolations miss the window on the same side only after two opposite steps.
  if (latest < 0 || earliest > to_offset(after.counter.latest)) {
    return {origin, after.counter.latest};
  }
  return {to_counter(std::floor(earliest)), to_counter(std::ceil(latest))};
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
