#pragma once

#include <algorithm>
#include <cstdint>

namespace curlew {

/// Inclusive limits on a counter value.
struct CounterRange {
  std::uint64_t earliest = 0;
  std::uint64_t latest = 0;

  [[nodiscard]] std::uint64_t get_width() const { return latest - earliest; }
  [[nodiscard]] std::uint64_t get_midpoint() const { return earliest + get_width() / 2; }

  bool operator==(const CounterRange&) const = default;
};

/// A value that was read between two readings of a counter.
template <typename Value>
struct BracketedValue {
  CounterRange counter;
  Value value{};
};

/// Calls `read_value` between two calls of `read_counter`, and returns the attempt with the
/// narrowest bracket. Stops after `max_attempt_count` attempts, or at a bracket of at most
/// `sufficient_width`. A cold cache or a preemption widens a single attempt.
template <typename ReadCounter, typename ReadValue>
[[nodiscard]] auto read_bracketed(const ReadCounter& read_counter, const ReadValue& read_value,
                                  int max_attempt_count, std::uint64_t sufficient_width = 0) {
  const auto read_once = [&] {
    BracketedValue<decltype(read_value())> attempt;
    attempt.counter.earliest = read_counter();
    attempt.value = read_value();
    attempt.counter.latest = read_counter();
    return attempt;
  };
  auto best = read_once();
  while (--max_attempt_count > 0 && best.counter.get_width() > sufficient_width) {
    if (const auto attempt = read_once(); attempt.counter.get_width() < best.counter.get_width()) {
      best = attempt;
    }
  }
  return best;
}

/// A clock's time in nanoseconds, read between two readings of the counter.
using ClockReading = BracketedValue<std::int64_t>;

/// A reading of the system clock between two readings of the counter.
struct ClockSample {
  CounterRange counter;
  std::int64_t system_time_ns = 0;
  /// CLOCK_MONOTONIC, read in the same bracket. It follows the system clock's slews, not its steps.
  std::int64_t monotonic_time_ns = 0;

  [[nodiscard]] ClockReading get_system_reading() const { return {counter, system_time_ns}; }

  bool operator==(const ClockSample&) const = default;
};

/// The kernel's slews add up: 10% through the tick length, 12.5% in its phase-locked loop, and 500
/// ppm each as a frequency and through adjtime(). At 22.6% slow, a nanosecond of the system clock
/// is 29.2% longer than a nominal one. This limit on the difference also covers the counter's
/// error.
inline constexpr double kMaxSlewFraction = 0.30;
/// A clock that runs fast shortens its nanosecond by less than a slow one lengthens it.
inline constexpr double kMaxShorteningFraction = kMaxSlewFraction / (1 + 2 * kMaxSlewFraction);
/// A declared limit on slews from this value on is treated as the kernel's own.
inline constexpr std::uint32_t kMaxSlewPpm = 150'000;

/// How far a range is extended toward earlier and later counter values.
struct CounterMargins {
  double earlier_ticks = 0;
  double later_ticks = 0;
};

/// Locates events that happened between two readings of the clock that timed them, by extrapolation
/// from both readings at `ticks_per_ns`. Any step or slew of that clock in one direction only
/// widens a range, and a range never extends beyond the readings.
class EventLocator {
 public:
  EventLocator() = default;
  EventLocator(const ClockReading& before, const ClockReading& after, double ticks_per_ns);

  /// Returns limits on the counter at the event, widened by `margins`.
  [[nodiscard]] CounterRange locate_event(std::int64_t event_time_ns,
                                          const CounterMargins& margins) const {
    const double ticks = static_cast<double>(event_time_ns - start_time_ns_) * ticks_per_ns_;
    const double earliest = ticks + earliest_offset_ - margins.earlier_ticks;
    const double latest = ticks + latest_offset_ + margins.later_ticks;
    // Both extrapolations miss the window on the same side only after two opposite steps. After a
    // reset of the counter, the reversed window makes the association drop the exchange.
    if (latest < 0 || earliest > window_ticks_ || window_ticks_ < 0) [[unlikely]] {
      return window_;
    }
    // The conversions round down.
    return {window_.earliest + static_cast<std::int64_t>(std::max(earliest, 0.0)),
            window_.earliest + static_cast<std::int64_t>(std::min(latest + 1, window_ticks_))};
  }

 private:
  CounterRange window_;
  double window_ticks_ = 0;
  std::int64_t start_time_ns_ = 0;
  double ticks_per_ns_ = 0;
  /// Limits on the ticks from the start of the window to `start_time_ns_`.
  double earliest_offset_ = 0;
  double latest_offset_ = 0;
};

/// Returns whether the clock's mean frequency between two readings may have been within the
/// fraction `max_rate_error` of the frequency that `ticks_per_ns` implies.
[[nodiscard]] bool is_mean_rate_within(const ClockReading& before, const ClockReading& after,
                                       double ticks_per_ns, double max_rate_error);

/// Makes the CLOCK_REALTIME timerfd `descriptor` readable at the next step of the system clock or
/// resume of the machine.
void arm_step_timer(int descriptor);

}  // namespace curlew
