#pragma once

#include <optional>

#include "history/history_block.h"

namespace curlew {

/// The time between the starts of two segments, which may be defined on different counters.
struct SegmentInterval {
  Segment first_segment;
  double elapsed_ns = 0;
  /// Excludes the rate error of `first_segment`.
  double uncertainty_ns = 0;
  /// Whether any longer time may have elapsed.
  bool is_lower_limit = false;
};

/// Measures the time across changes of the counter within a boot, from the clock samples.
class CounterChangeTracker {
 public:
  /// Blocks are added in the order of the history, without repetitions. `last_segment` is the last
  /// that answered in the run of the previous block, or is empty.
  void start_block(const HistoryBlock& block, const Segment& last_segment);

  /// Returns whether the counter has changed since the last answer, in a measured time.
  [[nodiscard]] bool has_interval() const { return interval_.has_value(); }
  /// Returns the interval from that answer's segment to `segment`, of the current run.
  [[nodiscard]] std::optional<SegmentInterval> find_interval(const Segment& segment) const;
  /// Call at the first answer of a run.
  void end_interval() { interval_.reset(); }

 private:
  /// Extends the interval to the first clock sample of `block`, the first block of a new counter.
  void extend_interval(const HistoryBlock& block, const Segment& last_segment);

  // The run of the previous block.
  CounterRunKey run_key_;
  CounterTicks end_counter_ = 0;
  double nominal_ns_per_tick_ = 1;
  std::optional<ClockSample> last_sample_;
  std::optional<SegmentInterval> interval_;
  /// The value of the current counter at which `interval_` ends so far.
  CounterTicks interval_end_counter_ = 0;
};

}  // namespace curlew
