#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "client/clock_sample.h"
#include "client/counter_source.h"
#include "curlew/reading.h"

namespace curlew {

/// Returns a sample for SystemClockMap. `read_counter` is an ordered read of the raw counter.
template <typename ReadCounter>
[[nodiscard]] ClockSample sample_system_clock(const ReadCounter& read_counter,
                                              std::uint64_t ticks_per_second) {
  constexpr int kMaxAttemptCount = 3;
  // With warm caches, the two reads take under 250 ns.
  const std::uint64_t sufficient_width = ticks_per_second / 4'000'000;
  const auto read_clocks = [] {
    return std::pair{read_posix_clock_ns(CLOCK_REALTIME), read_posix_clock_ns(CLOCK_MONOTONIC)};
  };
  const auto [counter, times] =
      read_bracketed(read_counter, read_clocks, kMaxAttemptCount, sufficient_width);
  return {counter, times.first, times.second};
}

/// Locates the system times between two consecutive samples.
struct SampleInterval {
  /// The system clock showed these times only once, and only in this interval.
  std::int64_t min_time_ns = 0;
  std::int64_t max_time_ns = -1;
  /// The system times of the two samples.
  std::int64_t start_time_ns = 0;
  std::int64_t end_time_ns = 0;
  EventLocator locator;
  /// Limits on the difference of the rate from its mean, in ticks per nanosecond: the kernel's, for
  /// a slow and for a fast system clock, and the declared one.
  double max_rate_excess = 0;
  double max_rate_deficit = 0;
  std::optional<double> declared_rate_variation;
  double max_ticks_per_ns = 0;
  /// Of the later sample, from which the next search can start.
  std::size_t end_index = 0;
  /// The samples' brackets hide a step of up to their width.
  double bracket_ticks = 0;
  std::uint64_t resolution_ticks = 0;

  [[nodiscard]] bool contains(std::int64_t time_ns) const {
    return min_time_ns <= time_ns && time_ns <= max_time_ns;
  }

  /// Returns limits on the counter at an event whose system time the interval contains.
  [[nodiscard]] CounterRange locate_time(std::int64_t time_ns) const {
    const auto since_ns = static_cast<double>(time_ns - start_time_ns);
    const auto until_ns = static_cast<double>(end_time_ns - time_ns);
    const double declared_ticks =
        declared_rate_variation.value_or(max_rate_excess) * std::max(since_ns, until_ns);
    const CounterRange range = locator.locate_event(
        time_ns, {bracket_ticks + std::min({max_rate_deficit * since_ns, max_rate_excess * until_ns,
                                            declared_ticks}),
                  bracket_ticks + std::min({max_rate_excess * since_ns, max_rate_deficit * until_ns,
                                            declared_ticks})});
    return {range.earliest, range.latest + resolution_ticks};
  }
};

/// Finds the counter values at which the system clock showed a time, from samples of one boot.
/// docs/reference/system-time.md states the method and its assumptions. It does no I/O.
class SystemClockMap {
 public:
  /// `ticks_per_second` is the counter's nominal frequency.
  explicit SystemClockMap(std::uint64_t ticks_per_second)
      : nominal_ticks_per_ns_(static_cast<double>(ticks_per_second) * 1e-9) {}

  /// See SystemTimeConverter::declare_max_slew(). It overrides the limits of all samples.
  void declare_max_slew(std::uint32_t max_slew_ppm) { max_slew_ppm_ = max_slew_ppm; }

  /// Gives the counter's true rate, at which a steered system clock runs between its slews. It
  /// stands in for the neighbors of an interval that has only short ones, or none.
  void set_counter_rate(double rate_ppb, double rate_bound_ppb) {
    counter_rate_ = {nominal_ticks_per_ns_ * (1 + 1e-9 * rate_ppb),
                     nominal_ticks_per_ns_ * 1e-9 * rate_bound_ppb};
  }

  /// Samples are added in the order in which they were taken, and their times are in [0, 2^62).
  /// Returns whether either clock was stepped since the previous sample. `is_step_reported` is the
  /// kernel's notification, which also covers a step that was undone. `max_slew_ppm` is the
  /// declaration at the time of the sample; an interval has the larger one of its two samples.
  bool add_sample(const ClockSample& sample, bool is_step_reported = false,
                  std::optional<std::uint32_t> max_slew_ppm = std::nullopt);

  /// Frees the samples that no event after `monotonic_time_ns` needs.
  void discard_before(std::int64_t monotonic_time_ns);

  /// Returns whether the system clock may have shown `time_ns` between the first and last samples.
  [[nodiscard]] bool may_contain(std::int64_t time_ns) const;

  /// Returns the interval of an event with a system time in [time_ns, time_ns + resolution_ns).
  /// Returns std::nullopt if no samples surround it, or if the system clock may have shown that
  /// time more than once. The result also serves the other times that it contains. `hint`
  /// is 0, or the `end_index` of an interval that may be shortly before the result.
  [[nodiscard]] std::optional<SampleInterval> find_interval(std::int64_t time_ns,
                                                            std::uint32_t resolution_ns,
                                                            std::size_t hint = 0) const;

 private:
  /// Is larger than any declared limit.
  static constexpr std::uint32_t kUndeclared = UINT32_MAX;

  struct DeclaredSample : ClockSample {
    std::uint32_t max_slew_ppm = kUndeclared;
  };

  /// In ticks per nanosecond.
  struct MeasuredRate {
    double value = 0;
    double max_error = 0;
  };

  /// Samples with no step between them.
  struct Run {
    /// Limits on the system times that the clock showed between the surrounding steps.
    std::int64_t min_time_ns = 0;
    std::int64_t max_time_ns = 0;
    std::deque<DeclaredSample> samples;
  };

  [[nodiscard]] std::optional<std::int64_t> measure_namespace_change(
      const ClockSample& previous, const ClockSample& sample) const;
  [[nodiscard]] bool is_stepped(const ClockSample& before, const ClockSample& after) const;
  [[nodiscard]] SampleInterval make_interval(const Run& run, std::size_t after_index) const;
  [[nodiscard]] double measure_rate_variation(const Run& run, std::size_t after_index,
                                              double ticks_per_ns) const;

  double nominal_ticks_per_ns_;
  std::optional<std::uint32_t> max_slew_ppm_;
  std::optional<MeasuredRate> counter_rate_;
  std::deque<Run> runs_;
  /// Is added to CLOCK_MONOTONIC, to make it continuous across time namespaces.
  std::int64_t monotonic_offset_ns_ = 0;
};

/// Returns the answer for an event at an unknown counter value in `range`. `convert_counter`
/// returns the Reading of one value.
template <typename ConvertCounter>
[[nodiscard]] Reading convert_counter_range(const CounterRange& range,
                                            const ConvertCounter& convert_counter) {
  Reading reading = convert_counter(range.get_midpoint());
  for (const std::uint64_t counter : {range.earliest, range.latest}) {
    if (!reading.has_time()) {
      return reading;
    }
    const Reading limit = convert_counter(counter);
    if (!limit.has_time()) {
      return {.counter = reading.counter, .status = limit.status};
    }
    reading.earliest_ns = std::min(reading.earliest_ns, limit.earliest_ns);
    reading.latest_ns = std::max(reading.latest_ns, limit.latest_ns);
    reading.route_compensated = reading.route_compensated || limit.route_compensated;
  }
  return reading.get_bound_ns() <= kMaxBoundNs ? reading : Reading{.counter = reading.counter};
}

}  // namespace curlew
