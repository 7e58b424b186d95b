#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "history/history_block.h"

// The tests for a step of the served time. The audit and the retention must agree on them.

namespace curlew {

/// Four times the change of rate in a cooling fault. A faster change of time is a step.
inline constexpr double kMaxOscillatorError = 100e-6;

/// Returns the nanoseconds in one tick that the estimate of `segment` assumes.
[[nodiscard, gnu::always_inline]] inline double get_ns_per_tick(const Segment& segment) {
  return static_cast<double>(segment.target_slope) /
         static_cast<double>(std::uint64_t{1} << kFractionBits);
}

[[nodiscard, gnu::always_inline]] inline double subtract_times(std::int64_t left_ns,
                                                               std::int64_t right_ns) {
  std::int64_t difference_ns = 0;
  return __builtin_sub_overflow(left_ns, right_ns, &difference_ns)
             ? static_cast<double>(left_ns) - static_cast<double>(right_ns)
             : static_cast<double>(difference_ns);
}

[[nodiscard, gnu::always_inline]] inline double get_width_ns(const Segment& segment) {
  return subtract_times(segment.latest_ns, segment.earliest_ns);
}

/// Returns the time from the start of `previous` to that of `segment`, by their common counter.
[[nodiscard, gnu::always_inline]] inline double get_elapsed_ns(const Segment& previous,
                                                               const Segment& segment) {
  return static_cast<double>(segment.start_counter - previous.start_counter) *
         get_ns_per_tick(previous);
}

/// Returns whether both segments answer at `counter`, with intervals that exclude each other.
[[nodiscard, gnu::always_inline]] inline bool are_answers_disjoint(const Segment& previous,
                                                                   const Segment& segment,
                                                                   CounterTicks counter) {
  // Each interval contains its served time, so this overlap needs only one multiplication.
  if (const std::int64_t time_ns =
          evaluate_time<UnsharedMemory>(previous, counter - previous.start_counter);
      counter == segment.start_counter && segment.earliest_ns <= time_ns &&
      time_ns <= segment.latest_ns) [[likely]] {
    return false;
  }
  Stamp left;
  Stamp right;
  return evaluate_recorded_stamp(previous, counter, left) &&
         evaluate_recorded_stamp(segment, counter, right) &&
         (left.latest_ns < right.earliest_ns || right.latest_ns < left.earliest_ns);
}

/// How far the estimate moved between two segments, beyond the elapsed time.
struct TimeChange {
  double size_ns = 0;
  /// The largest size that the bounds and the oscillator explain.
  double uncertainty_ns = 0;

  [[nodiscard]] bool is_step() const { return std::abs(size_ns) > uncertainty_ns; }
  [[nodiscard]] double get_max_size_ns() const { return std::abs(size_ns) + uncertainty_ns; }
};

/// `has_alarm` is whether the host reported a contradiction between the two segments, which shows
/// that no change of rate within the oscillator's envelope is the explanation.
[[nodiscard, gnu::always_inline]] inline TimeChange measure_time_change(const Segment& previous,
                                                                        const Segment& segment,
                                                                        double elapsed_ns,
                                                                        bool has_alarm = false) {
  // kMaxOscillatorError is allowed for as long as a host usually takes to notice it and to answer.
  constexpr double kMaxOscillatorFaultNs = 3e9;
  const double elapsed_ticks = elapsed_ns > 0 ? elapsed_ns / get_ns_per_tick(previous) : 0;
  const double rate_change =
      has_alarm ? 0 : previous.rate_bound_ppb_per_tick * elapsed_ticks * 1e-9 / 2;
  const double rate_error = previous.rate_bound_ppb * 1e-9;
  const double drift_ns = std::min(
      elapsed_ns * std::max(kMaxOscillatorError, rate_error),
      kMaxOscillatorError * kMaxOscillatorFaultNs + elapsed_ns * (rate_error + rate_change));
  return {subtract_times(segment.target_time_ns, previous.target_time_ns) - elapsed_ns,
          get_width_ns(previous) + get_width_ns(segment) + drift_ns};
}

/// Returns true only if measure_time_change() finds no step. It needs no division.
[[nodiscard, gnu::always_inline]] inline bool is_change_within_bounds(const Segment& previous,
                                                                      const Segment& segment,
                                                                      double elapsed_ns) {
  return previous.rate_bound_ppb >= 0 && previous.rate_bound_ppb_per_tick >= 0 && elapsed_ns >= 0 &&
         std::abs(subtract_times(segment.target_time_ns, previous.target_time_ns) - elapsed_ns) <=
             get_width_ns(previous) + get_width_ns(segment);
}

}  // namespace curlew
