#pragma once

#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "audit/counter_change_tracker.h"
#include "audit/declaration_tracker.h"
#include "audit/holdover_tracker.h"
#include "audit/legacy_checkpoint.h"
#include "audit/period_set.h"
#include "audit/span_dater.h"
#include "audit/tenure_tracker.h"

namespace curlew {

/// Finds the served times that later evidence in one machine's history puts in doubt.
class ContradictionFinder {
 public:
  explicit ContradictionFinder(std::vector<LegacyCheckpoint> checkpoints = {},
                               ExternalEvidence external_evidence = {},
                               std::vector<QuietPeriod> quiet_periods = {});

  /// Blocks are added in the order of the history, as EstimateLookahead passes them.
  void add_block(const HistoryBlock& block, const Segment& later_estimate);

  /// Call once, after the last add_block() and before the functions below.
  void finish_history();

  /// Adds the contradicted periods of `other`.
  void add_periods(const ContradictionFinder& other);
  /// Counts `period` as contradicted, because damaged blocks may have contradicted it.
  void add_damaged_period(const Period& period);

  [[nodiscard]] bool is_contradicted(UnixTime served_time) const;

  /// Returns `reading`, or the status kUnknown if its time is in doubt.
  [[nodiscard]] Reading filter_reading(const Reading& reading) const {
    return reading.has_time() && is_contradicted(UnixTime{Duration{reading.time_ns}})
               ? Reading{.counter = reading.counter, .status = ClockStatus::kUnknown}
               : reading;
  }

  /// Returns `time`, or only its estimate if that is in doubt.
  [[nodiscard]] RecordedTime filter_recorded_time(const RecordedTime& time) const {
    return time.has_interval() && is_contradicted(UnixTime{Duration{time.time_ns}})
               ? RecordedTime{.evidence = TimeEvidence::kEstimate, .time_ns = time.time_ns}
               : time;
  }

  /// The periods of each cause come in ascending order.
  void visit_periods(const std::function<void(const Period&, FailureCause)>& handle_period) const;

  /// Returns the served times whose refined bounds could rest on a contradicted answer, or on one
  /// whose contradiction may be lost.
  [[nodiscard]] PeriodSet list_unrefined_periods() const;

  [[nodiscard]] HostEvidence make_evidence() const;

  /// As of the last block.
  [[nodiscard]] const HoldoverTracker& get_holdover_tracker() const { return holdover_tracker_; }

 private:
  /// Covers four answers of the widest bound. A less certain pair could hide a lasting step.
  static constexpr double kMaxPairUncertaintyNs = 10e6;
  static constexpr double kUnlimitedUncertaintyNs = std::numeric_limits<double>::infinity();

  /// Contradicts the answers before each unpaired step, and those between the steps of a pair.
  void mark_stepped_periods();
  /// Moves `unanswered_steps_` to `steps_`. If `is_superseded`, omits the unpaired ones, unless
  /// they have both directions.
  void commit_unanswered_steps(bool is_superseded);
  /// Moves them at the end of a run, where no answer confirms that their pairs cancel.
  void end_unanswered_steps();
  void add_step(ServerStep step, StepLog& log);
  /// Gives the holdover and declaration trackers what is known of the blocks before `block`.
  void restore_trackers(const HistoryBlock& block, BlockTransition transition);
  /// Resets the state of the run if `block` does not continue it.
  void update_run(const HistoryBlock& block, BlockTransition transition);
  /// Call before a block that does not continue its predecessor.
  void add_interruption();
  void add_span(const ServedSpan& span);
  void add_alarm(const AlarmRecord& record);
  void add_answer(const ServedSpan& span);
  /// For a segment that has limits, but no answer.
  void add_wide_span(const ServedSpan& span);
  /// The host refused a time that was `jump` ahead of the latest that its last answer permits.
  void add_refused_jump(CounterTicks counter, Duration jump);
  /// Compares `proof`, from make_proof(), with `reference_proof_`, and may replace that.
  void check_wide_step(const Segment& proof);
  /// Call with each proof that has a fresh quorum, or is the first after a contradiction.
  void mark_quorum(const Segment& proof);
  /// A holdover that `period` reaches into rests on the same servers and declarations.
  void add_period_and_holdover(const Period& period, FailureCause cause);
  void mark_false_declarations(const std::vector<Period>& periods);
  void mark_contradiction(FailureCause cause);
  void check_time_steps(const Segment& segment);
  /// Returns whether it found a step. `has_alarm` is whether the host reported a contradiction
  /// between the two segments.
  bool check_time_step(const Segment& previous, const Segment& segment, bool has_alarm);
  /// As check_time_step(), over an `interval` that ends at the start of `segment`. Adds the step to
  /// `log` unless it was a freeze.
  bool check_interval(const SegmentInterval& interval, const Segment& segment, bool has_alarm,
                      StepLog& log);
  /// Returns whether a leap second that the host applied, or could not know of, explains `change`.
  [[nodiscard]] bool is_leap_second(const SegmentInterval& interval, const TimeChange& change,
                                    UnixTime next_time) const;
  /// Compares `proof` with the last answer of an earlier run. No answer of its own run precedes it.
  void check_step_across_runs(const Segment& proof, StepLog& log);
  /// `latest_time_ns` is the latest that the servers' time was `elapsed_ns` after the boot.
  void check_step_across_reboot(std::int64_t latest_time_ns, double elapsed_ns, StepLog& log);
  /// Returns the period that a contradiction now would put in doubt, which may be empty.
  [[nodiscard]] Period get_unconfirmed_period() const;

  std::vector<LegacyCheckpoint> checkpoints_;
  ExternalEvidence external_evidence_;
  SpanDater dater_;
  TenureTracker tenure_tracker_;
  RelayTracker relay_tracker_;
  CounterChangeTracker counter_change_tracker_;
  HoldoverTracker holdover_tracker_;
  DeclarationTracker declaration_tracker_;

  PeriodSet holdovers_;
  /// Before each loss of records, which may have had an alarm.
  PeriodSet unrefined_periods_;
  bool is_last_block_continued_ = false;
  /// get_unconfirmed_period() at the last interruption of the records.
  Period interrupted_period_;
  /// Without the holdovers that follow them, which may not have ended yet.
  std::vector<Period> false_declaration_periods_;
  std::map<FailureCause, PeriodSet> periods_by_cause_;
  StepLog steps_{kMaxPairUncertaintyNs};
  /// The steps of wide and refused intervals since the last answer. The next answer measures their
  /// sum more precisely.
  StepLog unanswered_steps_{kUnlimitedUncertaintyNs};
  UnixTime last_span_end_;
  std::optional<UnixTime> first_answer_time_;
  /// The start of the last answering segment in any boot, and the end of its span.
  std::optional<Period> last_answer_period_;
  /// get_unconfirmed_period() at the end of the last run of the counter that answered.
  Period last_run_unconfirmed_period_;

  // The current boot.
  /// The end of the records before it.
  UnixTime previous_boot_end_;
  /// Its first recorded counter value, until it has answered.
  std::optional<CounterTicks> boot_counter_;
  /// The highest recorded system time before it has answered.
  UnixTime max_system_time_;
  bool was_behind_served_time_ = false;

  // The current run of the counter.
  CounterRunKey run_key_;
  /// Of the last counter_discontinuity alarm.
  std::optional<CounterTicks> discontinuity_counter_;
  Segment last_answering_segment_;
  Segment last_fresh_segment_;
  /// The last segment with limits, and the end of the last span.
  Segment last_limited_segment_;
  CounterTicks last_end_counter_ = 0;
  /// The best of the proofs from the last answer on. Unset if that answer is the last proof.
  std::optional<Segment> reference_proof_;
  /// The start of the last segment that answered there, from which JumpGuard measures a jump.
  std::optional<CounterTicks> anchor_counter_;
  /// Of the last forward_jump alarm.
  std::optional<CounterTicks> refusal_counter_;
  /// The servers at that alarm, which may have replaced those of the last quorum.
  PolledServers refused_servers_;
  /// The start of the first segment without limits since the last answer.
  std::optional<UnixTime> withheld_time_;
  /// Whether the host has reported a contradiction since `last_answering_segment_`.
  bool has_contradiction_alarm_ = false;
  /// The last fresh segment before a series of contradictions, until the host has recovered.
  std::optional<Segment> contradicted_segment_;
  /// The last segment that was compared with it.
  Segment compared_segment_;
  /// The start of the last segment with a fresh quorum, or else of the first proof.
  std::optional<UnixTime> last_fresh_time_;
  /// The longest that an exchange has counted as fresh.
  CounterTicks max_fresh_ticks_ = 0;
};

}  // namespace curlew
