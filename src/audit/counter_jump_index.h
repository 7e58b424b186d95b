#pragma once

#include <optional>
#include <string>
#include <vector>

#include "history/history_block.h"

namespace curlew {

/// Finds the values that a backward jump of one boot's counter, or a change of its source, may have
/// repeated. The spans do not show them all, because the counter also runs while no daemon records
/// it.
class CounterJumpIndex {
 public:
  /// Blocks are added in the order of the history.
  void add_block(const HistoryBlock& block);

  [[nodiscard]] bool may_repeat_value(CounterTicks counter) const;

 private:
  /// What two consecutive clock samples show about the counter between them. The values are in
  /// ticks, and are floating-point so that no recorded number can overflow them.
  struct SamplePair {
    double first_counter = 0;
    double last_counter = 0;
    /// Limits on the advance of a counter that does not jump.
    double min_advance = 0;
    double max_advance = 0;
  };

  /// Moves `last_pair_` to `jumps_` if it may contain a backward jump.
  void check_last_pair(double ticks_per_second);

  void extend_source_range(const HistoryBlock& block);

  /// Adds a jump for each step forward of the served time across a downtime.
  void check_downtimes(const HistoryBlock& block);

  std::string boot_id_;
  std::string source_name_;
  /// The last span with a fresh quorum, and the samples around any downtime since its segment.
  ServedSpan last_answer_;
  std::optional<SamplePair> downtime_;
  CounterTicks end_counter_ = 0;
  std::optional<ClockSample> last_sample_;
  std::optional<SamplePair> last_pair_;
  /// Of the counter_discontinuity alarms, from the block of `last_sample_` on.
  std::vector<double> alarm_counters_;
  std::vector<SamplePair> jumps_;
  /// The recorded values of each source, and how far the last one may have been read after them.
  std::vector<CounterRange> source_ranges_;
  CounterTicks unrecorded_end_counter_ = 0;
};

}  // namespace curlew
