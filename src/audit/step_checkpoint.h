#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "audit/counter_change_tracker.h"
#include "audit/declaration_tracker.h"
#include "audit/failure_cause.h"
#include "audit/history_block.h"
#include "audit/timeline.h"

namespace curlew {

/// A change of time between two estimates that no oscillator explains.
struct TimeStep {
  /// 0 for a step back of unknown size.
  double size_ns = 0;
  double uncertainty_ns = 0;
  /// The first time after the step, or the last before it if its size is unknown.
  UnixTime next_time;
  /// The end of the answers that this step or an earlier open one puts in doubt. It is not stored.
  UnixTime doubt_end;

  [[nodiscard]] bool is_forward() const { return size_ns > 0; }
};

/// Replaces the steps of lost files. Its negative uncertainty matches no later step.
inline constexpr TimeStep kUnknownSteps{.uncertainty_ns = std::numeric_limits<double>::lowest()};

[[nodiscard]] inline bool is_unknown_step(const TimeStep& step) {
  return step.uncertainty_ns == kUnknownSteps.uncertainty_ns;
}

[[nodiscard]] inline bool has_unknown_steps(const std::vector<TimeStep>& steps) {
  return std::ranges::any_of(steps, is_unknown_step);
}

/// The causes whose periods a checkpoint stores, in the order of their encoding.
inline constexpr std::array kCheckpointCauses{FailureCause::kServerStep, FailureCause::kFaultModel,
                                              FailureCause::kCounterDiscontinuity};

/// The state with which ContradictionFinder continues to find and pair steps after the blocks
/// before it are deleted. docs/reference/history.md specifies the encoding.
struct StepCheckpoint {
  /// Of the last deleted block.
  CounterRunKey run_key;
  CounterTicks end_counter = 0;
  /// The steps that no later one has undone.
  std::vector<TimeStep> steps;
  /// The next six members apply only to the run `run_key`.
  Segment last_answering_segment;
  /// The last fresh segment before a contradiction from which the host has not yet recovered.
  std::optional<Segment> contradicted_segment;
  Segment last_fresh_segment;
  bool has_contradiction_alarm = false;
  /// The run's first counter value, until it has answered. Version 1 ends before this member.
  std::optional<CounterTicks> boot_counter;
  CounterChangeState counter_change_state;
  /// The start of the last answering segment in any run, and the end of its span.
  std::optional<Period> last_answer_period;
  std::string machine_id;
  /// For each of kCheckpointCauses, in ascending order. Excludes the doubt from open `steps`.
  /// Version 2 ends after the first element.
  std::array<std::vector<Period>, kCheckpointCauses.size()> contradicted_periods;
  std::vector<DeclarationDisproof> disproofs;
  /// The uses on which later answers can rest. Version 3 ends before this member.
  std::vector<DeclarationUse> declaration_uses;
  /// HoldoverTracker::get_holdover_begin() in the run `run_key`.
  std::optional<UnixTime> holdover_begin;
  /// Replaces the `disproofs` and `declaration_uses` that exceeded the size limit: all answers
  /// before this time are contradicted.
  std::optional<UnixTime> overflow_doubt_end;
};

/// A block before which files were deleted or lost.
struct HistoryDiscontinuity {
  CounterRunKey run_key;
  CounterTicks end_counter = 0;
  /// Of all files before the block. Unset if the steps of the missing ones are unknown.
  std::optional<StepCheckpoint> checkpoint;
};

/// What a history directory has in place of its missing files.
struct HistoryCheckpoints {
  /// Of the files before the oldest one.
  StepCheckpoint initial_checkpoint;
  std::vector<HistoryDiscontinuity> discontinuities;
};

/// Returns no bytes if `checkpoint` has neither a step nor an answer.
[[nodiscard]] Bytes encode_step_checkpoint(StepCheckpoint checkpoint);

/// Returns nothing if `bytes` are corrupt.
[[nodiscard]] std::optional<StepCheckpoint> decode_step_checkpoint(ByteView bytes);

}  // namespace curlew
