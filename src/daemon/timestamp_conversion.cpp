#include "daemon/timestamp_conversion.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <memory>

#include "platform/file_descriptor.h"

namespace curlew {
namespace {

// The system clock's lasting frequency error relative to the counter: the kernel's 500 ppm, and
// 500 ppm for the counter's nominal frequency.
constexpr double kMaxRelativeRate = 1e-3;

}  // namespace

std::function<std::uint64_t()> make_step_counter() {
  struct StepCounter {
    FileDescriptor timer;
    std::uint64_t step_count = 0;
  };
  const auto counter = std::make_shared<StepCounter>(StepCounter{adopt_descriptor(
      ::timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC | TFD_NONBLOCK), "timerfd_create")});
  arm_step_timer(counter->timer.get());
  return [counter] {
    // After a step, one read fails with ECANCELED, and the timer stays armed.
    std::uint64_t expiry_count = 0;
    if (::read(counter->timer.get(), &expiry_count, sizeof expiry_count) >= 0 || errno != EAGAIN) {
      ++counter->step_count;
    }
    return counter->step_count;
  };
}

ClockReading TransportClocks::read_system_clock_bracketed() const {
  return read_bracketed(
      read_counter, [this] { return read_system_time().time_since_epoch().count(); }, 1);
}

TransportSample TransportClocks::take_sample() const {
  const std::uint64_t step_count = count_clock_steps();
  return {read_system_clock_bracketed(), step_count};
}

CounterRange TransportClocks::locate_packet(std::optional<UnixTime> kernel_time,
                                            const TransportSample& before) const {
  const ClockReading after = read_system_clock_bracketed();
  if (!kernel_time || count_clock_steps() != before.step_count) {
    return {before.reading.counter.latest, after.counter.earliest};
  }
  return convert_kernel_time(*kernel_time, before.reading, after, ticks_per_second,
                             get_max_slew_ppm());
}

CounterRange convert_kernel_time(UnixTime kernel_time, const ClockReading& before,
                                 const ClockReading& after, double ticks_per_second,
                                 std::optional<std::uint32_t> max_slew_ppm) {
  const std::int64_t time_ns = kernel_time.time_since_epoch().count();
  const double ticks_per_ns = ticks_per_second * 1e-9;
  // After a step or a fast slew, a second one may have undone a part of it.
  if (!is_mean_rate_within(before, after, ticks_per_ns, kMaxRelativeRate)) {
    return {before.counter.earliest, after.counter.latest};
  }
  // The frequency may change from one end of the declared range to the other.
  const double declared_fraction = kMaxRelativeRate + 2e-6 * max_slew_ppm.value_or(kMaxSlewPpm);
  const double lengthening =
      std::min(declared_fraction / (1 - declared_fraction), kMaxSlewFraction);
  const double shortening = std::min(declared_fraction, kMaxShorteningFraction);
  const double ticks_since = static_cast<double>(std::abs(time_ns - before.value)) * ticks_per_ns;
  const double ticks_until = static_cast<double>(std::abs(after.value - time_ns)) * ticks_per_ns;
  return EventLocator(before, after, ticks_per_ns)
      .locate_event(time_ns, {std::min(shortening * ticks_since, lengthening * ticks_until),
                              std::min(lengthening * ticks_since, shortening * ticks_until)});
}

}  // namespace curlew
