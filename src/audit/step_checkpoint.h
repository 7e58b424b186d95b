#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "audit/history_block.h"

namespace curlew {

/// A change of time between two estimates that no oscillator explains.
struct TimeStep {
  double size_ns = 0;
  double uncertainty_ns = 0;
  /// The first time after the step.
  UnixTime next_time;
  /// The end of the answers that this step or an earlier open one puts in doubt. It is not stored.
  UnixTime doubt_end;
};

/// Replaces the steps of an unreadable checkpoint. Its negative uncertainty matches no later step.
inline constexpr TimeStep kUnknownSteps{.uncertainty_ns = std::numeric_limits<double>::lowest()};

[[nodiscard]] inline bool has_unknown_steps(const std::vector<TimeStep>& steps) {
  return !steps.empty() && steps.front().uncertainty_ns == kUnknownSteps.uncertainty_ns;
}

/// The steps of a checkpoint that follows restored files, and the block before which they apply.
struct DeferredSteps {
  CounterRunKey run_key;
  CounterTicks end_counter = 0;
  std::vector<TimeStep> steps;
};

/// The state with which ContradictionFinder continues to find and pair steps after the blocks
/// before it are deleted. docs/reference/history.md specifies the encoding.
struct StepCheckpoint {
  /// Of the last deleted block.
  CounterRunKey run_key;
  CounterTicks end_counter = 0;
  /// The steps that no later one has undone.
  std::vector<TimeStep> steps;
  /// The remaining members apply only to the run `run_key`.
  Segment last_answering_segment;
  /// The last fresh segment before a contradiction from which the host has not yet recovered.
  std::optional<Segment> contradicted_segment;
  Segment last_fresh_segment;
  bool has_contradiction_alarm = false;
  /// From the checkpoints of later files. They are not stored.
  std::vector<DeferredSteps> deferred_steps;
};

/// Returns no bytes if `checkpoint` has neither a step nor an answer.
[[nodiscard]] Bytes encode_step_checkpoint(StepCheckpoint checkpoint);

/// Returns nothing if `bytes` are corrupt.
[[nodiscard]] std::optional<StepCheckpoint> decode_step_checkpoint(ByteView bytes);

}  // namespace curlew
