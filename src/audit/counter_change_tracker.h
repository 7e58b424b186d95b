#pragma once

#include <optional>

#include "audit/history_block.h"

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

/// What CounterChangeTracker has measured up to the end of a block.
struct CounterChangeState {
  double nominal_ns_per_tick = 1;
  std::optional<ClockSample> last_sample;
  std::optional<SegmentInterval> interval;
  /// The value of the current counter at which `interval` ends so far.
  CounterTicks interval_end_counter = 0;
};

/// Measures the time across changes of the counter within a boot, from the clock samples.
class CounterChangeTracker {
 public:
  /// Continues after the block with `run_key` and `end_counter`.
  void restore_state(const CounterRunKey& run_key, CounterTicks end_counter,
                     const CounterChangeState& state) {
    run_key_ = run_key;
    end_counter_ = end_counter;
    state_ = state;
  }
  [[nodiscard]] const CounterChangeState& get_state() const { return state_; }

  /// Blocks are added in the order of the history, without repetitions. `last_segment` is the last
  /// that answered in the run of the previous block, or is empty.
  void start_block(const HistoryBlock& block, const Segment& last_segment);

  /// `segment` is the first that answers in its run. Returns the interval since the last segment
  /// that answered, if the counter has changed meanwhile.
  [[nodiscard]] std::optional<SegmentInterval> take_interval(const Segment& segment);

 private:
  /// Extends the interval to the first clock sample of `block`, the first block of a new counter.
  void extend_interval(const HistoryBlock& block, const Segment& last_segment);

  // The run of the previous block.
  CounterRunKey run_key_;
  CounterTicks end_counter_ = 0;
  CounterChangeState state_;
};

}  // namespace curlew
