#include "audit/counter_change_tracker.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "audit/span_dater.h"

namespace curlew {
namespace {

/// The oscillator's error plus the kernel's largest lasting correction. A faster slew of the system
/// clock counts as a step of the servers, because allowing for it would hide real steps.
constexpr double kMaxUncalibratedRateError = 1e-3;

double subtract_counters(CounterTicks left, CounterTicks right) {
  return static_cast<double>(static_cast<std::int64_t>(left - right));
}

double get_nominal_ns_per_tick(const HistoryBlock& block) {
  return 1e9 / static_cast<double>(block.counter_identity.nominal_ticks_per_second);
}

}  // namespace

void CounterChangeTracker::start_block(const HistoryBlock& block, const Segment& last_segment) {
  if (!block.has_run_key(run_key_)) {
    CounterRunKey key = block.get_run_key();
    if (key.boot_id == run_key_.boot_id && key.source_name != run_key_.source_name) {
      extend_interval(block, last_segment);
    } else {
      interval_.reset();
    }
    run_key_ = std::move(key);
    nominal_ns_per_tick_ = get_nominal_ns_per_tick(block);
    last_sample_.reset();
  }
  end_counter_ = block.end_counter;
  if (!block.clock_samples.empty()) {
    last_sample_ = block.clock_samples.back();
  }
}

void CounterChangeTracker::extend_interval(const HistoryBlock& block, const Segment& last_segment) {
  const bool has_answered = last_segment.span_ticks != 0;
  if (has_answered) {
    interval_ = SegmentInterval{.first_segment = last_segment};
    interval_end_counter_ = last_segment.start_counter;
  }
  if (!interval_ || !last_sample_ || block.clock_samples.empty()) {
    interval_.reset();
    return;
  }
  const ClockSample& before = *last_sample_;
  const ClockSample& after = block.clock_samples.front();
  const auto monotonic_ns = static_cast<double>(after.monotonic_time_ns - before.monotonic_time_ns);
  const auto system_ns = static_cast<double>(after.system_time_ns - before.system_time_ns);
  // A restored backup can follow newer blocks.
  if (monotonic_ns < 0 && system_ns < 0) {
    interval_.reset();
    return;
  }
  const double old_ns_per_tick =
      has_answered ? get_ns_per_tick(last_segment) : nominal_ns_per_tick_;
  const double new_ns_per_tick = get_nominal_ns_per_tick(block);
  const double old_run_ns =
      subtract_counters(before.counter.latest, interval_end_counter_) * old_ns_per_tick;
  // The old run ends before the new one begins, whatever the system clock does.
  const CounterTicks begin_counter =
      block.spans.empty() ? after.counter.earliest
                          : std::min(after.counter.earliest, block.spans.front().begin_counter);
  const double counted_ns =
      subtract_counters(end_counter_, before.counter.latest) * old_ns_per_tick +
      subtract_counters(after.counter.earliest, begin_counter) * new_ns_per_tick;
  const double bracket_ns = static_cast<double>(before.counter.get_width()) * old_ns_per_tick +
                            static_cast<double>(after.counter.get_width()) * new_ns_per_tick;
  // The system clock may follow a step of the servers, so it cannot excuse one. Only another time
  // namespace makes CLOCK_MONOTONIC advance less than the counters.
  const bool is_other_namespace =
      monotonic_ns < counted_ns * (1 - kMaxShorteningFraction) - bracket_ns;
  const double sampled_ns = std::max(counted_ns, monotonic_ns);
  interval_->elapsed_ns += old_run_ns + sampled_ns;
  interval_->uncertainty_ns +=
      bracket_ns + kMaxUncalibratedRateError * (sampled_ns + (has_answered ? 0 : old_run_ns));
  interval_->is_lower_limit |= is_other_namespace;
  interval_end_counter_ = after.counter.earliest;
}

std::optional<SegmentInterval> CounterChangeTracker::find_interval(const Segment& segment) const {
  std::optional<SegmentInterval> interval = interval_;
  if (interval) {
    const double new_run_ns =
        subtract_counters(segment.start_counter, interval_end_counter_) * get_ns_per_tick(segment);
    interval->elapsed_ns += new_run_ns;
    interval->uncertainty_ns += std::abs(new_run_ns) * segment.rate_bound_ppb * 1e-9;
  }
  return interval;
}

}  // namespace curlew
