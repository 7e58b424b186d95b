#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "audit/counter_change_tracker.h"
#include "audit/declaration_tracker.h"
#include "audit/holdover_tracker.h"
#include "audit/period_set.h"
#include "audit/span_dater.h"
#include "audit/step_checkpoint.h"

namespace curlew {

/// Finds the served times that later evidence in one machine's history puts in doubt.
class ContradictionFinder {
 public:
  /// Call before add_block().
  void restore_checkpoints(const HistoryCheckpoints& checkpoints);
  /// Continues after the blocks from which `checkpoint` was made, of which any may have been added.
  /// Without a `checkpoint`, continues after lost blocks.
  void skip_missing_blocks(const std::optional<StepCheckpoint>& checkpoint);
  [[nodiscard]] StepCheckpoint make_checkpoint() const;

  /// Blocks are added in the order of the history, as EstimateLookahead passes them.
  void add_block(const HistoryBlock& block, const Segment& later_estimate);

  /// Adds the contradicted periods of `other`. Call after the last add_block() of both.
  void add_periods(const ContradictionFinder& other);

  [[nodiscard]] bool is_contradicted(UnixTime served_time) const;

  /// Returns `reading`, or the status kUnknown if its time is in doubt.
  [[nodiscard]] Reading filter_reading(const Reading& reading) const {
    return reading.has_time() && is_contradicted(UnixTime{Duration{reading.time_ns}})
               ? Reading{.counter = reading.counter, .status = ClockStatus::kUnknown}
               : reading;
  }

  /// The periods of each cause come in ascending order.
  void visit_periods(const std::function<void(const Period&, FailureCause)>& handle_period) const;

  /// Returns the end of the answers that a step forward contradicts because it may undo a step in
  /// lost files, or a time before all answers.
  [[nodiscard]] UnixTime find_unknown_step_doubt_end() const;

  [[nodiscard]] bool has_declaration_use() const { return declaration_tracker_.has_use(); }

  /// As of the last block.
  [[nodiscard]] const HoldoverTracker& get_holdover_tracker() const { return holdover_tracker_; }

 private:
  static constexpr UnixTime kMinTime{Duration{-kMaxTimeNs}};

  // Defined in contradiction_finder_checkpoints.cpp.
  void restore_run(const StepCheckpoint& checkpoint);
  /// Adds the periods, declarations and disproofs of `checkpoint`.
  void restore_contradictions(const StepCheckpoint& checkpoint);
  /// Returns whether no step of the added blocks is unknown, and they had each that `checkpoint`
  /// has.
  [[nodiscard]] bool has_all_steps(const StepCheckpoint& checkpoint) const;
  /// Finds the steps between the last block and `checkpoint` that `checkpoint` does not explain.
  void check_missing_blocks(const StepCheckpoint& checkpoint);
  /// Skips the missing blocks that directly precede `block`.
  void apply_discontinuities(const HistoryBlock& block);
  /// Gives the holdover and declaration trackers what is known of missing blocks before `block`.
  void restore_trackers(const HistoryBlock& block, BlockTransition transition);

  /// Adds a step that undoes no other. The answers before it end at `previous_end`.
  void push_step(TimeStep step, UnixTime previous_end);
  /// Keeps later steps from undoing the open steps forward, or from ending any current doubt.
  void close_forward_steps();
  /// Resets the state of the machine or of the run if `block` does not continue it.
  void update_run(const HistoryBlock& block, BlockTransition transition);
  void add_span(const ServedSpan& span);
  void check_declarations(const HistoryBlock& block, BlockTransition transition,
                          const Period& period);
  void mark_false_declarations(const std::vector<Period>& overlaps);
  void mark_contradiction(FailureCause cause);
  void check_time_steps(const Segment& segment);
  /// Returns whether it found a step. `has_alarm` is whether the host reported a contradiction
  /// between the two segments.
  bool check_time_step(const Segment& previous, const Segment& segment, bool has_alarm);
  /// As check_time_step(), over an `interval` that ends at the start of `segment`.
  bool check_interval(const SegmentInterval& interval, const Segment& segment, bool has_alarm);
  /// `segment` is the first that answers in its run. Returns whether it found a step.
  bool check_step_across_counter_change(const Segment& segment);
  void check_step_across_reboot(const Segment& segment);
  /// Returns the period that a contradiction now would put in doubt, which may be empty.
  [[nodiscard]] Period get_unconfirmed_period() const;
  [[nodiscard]] Period get_stepped_period() const;

  SpanDater dater_;
  CounterChangeTracker counter_change_tracker_;
  HoldoverTracker holdover_tracker_;
  DeclarationTracker declaration_tracker_;
  /// Those since the first use of a declaration.
  PeriodSet holdovers_;
  std::map<FailureCause, PeriodSet> periods_by_cause_;
  /// The steps that no later one has undone.
  std::vector<TimeStep> steps_;
  /// The `next_time` of every step, open or not.
  std::set<UnixTime> step_times_;
  std::vector<HistoryDiscontinuity> discontinuities_;
  /// Whether no block has been added since restore_run().
  bool follows_checkpoint_ = false;
  /// That of the last checkpoint, until a block of its run is added.
  std::optional<UnixTime> restored_holdover_begin_;
  /// The latest of any checkpoint.
  std::optional<UnixTime> overflow_doubt_end_;
  std::string machine_id_;
  UnixTime last_span_end_;
  std::optional<UnixTime> first_answer_time_;
  /// The start of the last answering segment in any boot, and the end of its span.
  std::optional<Period> last_answer_period_;
  /// get_unconfirmed_period() at the end of the last run of the counter that answered.
  Period last_run_unconfirmed_period_;

  // The current boot.
  /// Its first recorded counter value, until it has answered.
  std::optional<CounterTicks> boot_counter_;
  bool was_behind_served_time_ = false;

  // The current run of the counter.
  CounterRunKey run_key_;
  CounterTicks end_counter_ = 0;
  Segment last_answering_segment_;
  Segment last_fresh_segment_;
  /// Whether the host has reported a contradiction since `last_answering_segment_`.
  bool has_contradiction_alarm_ = false;
  /// The last fresh segment before a series of contradictions, until the host has recovered.
  std::optional<Segment> contradicted_segment_;
  /// The last segment that was compared with it.
  Segment compared_segment_;
  /// The start of the last segment with a fresh quorum, or else of the first that answered.
  std::optional<UnixTime> last_fresh_time_;
  /// The longest that an exchange has counted as fresh.
  CounterTicks max_fresh_ticks_ = 0;
};

}  // namespace curlew
