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
  ClockSample sample;
  sample.counter.earliest = read_counter();
  sample.system_time = read_system_time();
  sample.counter.latest = read_counter();
  return sample;
}

CounterRange convert_kernel_time(UnixTime kernel_time, const ClockSample& before,
                                 const ClockSample& after, double ticks_per_second) {
  const std::uint64_t origin = before.counter.earliest;
  if (after.counter.latest < origin) {
    // The counter was reset. The reversed range makes the association drop the exchange.
    return {origin, after.counter.latest};
  }
  const auto to_offset = [&](std::uint64_t counter) {
    return static_cast<double>(static_cast<std::int64_t>(counter - origin));
  };
  const double ticks_since_before = to_seconds(kernel_time - before.system_time) * ticks_per_second;
  const double ticks_until_after = to_seconds(after.system_time - kernel_time) * ticks_per_second;
  const double margin =
      kMaxRelativeRate * std::min(std::abs(ticks_since_before), std::abs(ticks_until_after));

  // An adjustment before the event displaces the extrapolation from `before` in one direction, and
  // an adjustment after it displaces the extrapolation from `after` in the other. The event is
  // therefore between the two.
  const double earliest =
      std::min(ticks_since_before, to_offset(after.counter.earliest) - ticks_until_after);
  const double latest = std::max(to_offset(before.counter.latest) + ticks_since_before,
                                 to_offset(after.counter.latest) - ticks_until_after);
  const auto to_counter = [&](double offset) {
    return origin +
           static_cast<std::uint64_t>(std::clamp(offset, 0.0, to_offset(after.counter.latest)));
  };
  // Both extrapolations miss the window on the same side only after two opposite steps.
  if (latest + margin < 0 || earliest - margin > to_offset(after.counter.latest)) {
    return {origin, after.counter.latest};
  }
  return {to_counter(std::floor(earliest - margin)), to_counter(std::ceil(latest + margin))};
}

}  // namespace curlew
