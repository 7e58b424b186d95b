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

/// Finds the counter values at which the system clock showed a time, from samples of one boot.
/// docs/reference/system-time.md states the method and its assumptions. It does no I/O.
class SystemClockMap {
 public:
  /// `ticks_per_second` is the counter's nominal frequency.
  explicit SystemClockMap(std::uint64_t ticks_per_second)
      : nominal_ticks_per_ns_(static_cast<double>(ticks_per_second) * 1e-9) {}

  /// See SystemTimeConverter::declare_max_slew().
  void declare_max_slew(std::uint32_t max_slew_ppm) { max_slew_fraction_ = max_slew_ppm * 1e-6; }

  /// Samples are added in the order in which they were taken, and their times are in [0, 2^62).
  /// Returns whether either clock was stepped since the previous sample. `is_step_reported` is the
  /// kernel's notification, which also covers a step that was undone.
  bool add_sample(const ClockSample& sample, bool is_step_reported = false);

  /// Frees the samples that no event after `monotonic_time_ns` needs.
  void discard_before(std::int64_t monotonic_time_ns);

  /// Returns whether the system clock may have shown `time_ns` between the first and last samples.
  [[nodiscard]] bool may_contain(std::int64_t time_ns) const;

  /// Returns limits on the counter at an event with a system time in [time_ns, time_ns +
  /// resolution_ns). Returns std::nullopt if no samples surround it, or if the system clock may
  /// have shown that time more than once.
  [[nodiscard]] std::optional<CounterRange> find_counter_range(std::int64_t time_ns,
                                                               std::uint32_t resolution_ns) const;

 private:
  /// Samples with no step between them.
  struct Run {
    /// Limits on the system times that the clock showed between the surrounding steps.
    std::int64_t min_time_ns = 0;
    std::int64_t max_time_ns = 0;
    std::deque<ClockSample> samples;
  };

  [[nodiscard]] bool is_stepped(const ClockSample& before, const ClockSample& after) const;
  [[nodiscard]] double estimate_rate_variation(const Run& run, std::size_t after_index,
                                               double ticks_per_ns) const;

  double nominal_ticks_per_ns_;
  std::optional<double> max_slew_fraction_;
  std::deque<Run> runs_;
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
