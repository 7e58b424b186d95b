#pragma once

#include <vector>

#include "audit/spill_vector.h"
#include "audit/timeline.h"
#include "history/bound_refiner.h"

namespace curlew {

/// Finds the answers that neither their own proof nor a refined one puts within a tolerance.
class RefinedGrader {
 public:
  explicit RefinedGrader(Duration tolerance) : tolerance_(tolerance) {}

  /// Adds answers that were not proved within the tolerance as served. They are those of `segment`
  /// in [begin_counter, end_counter), which is inside one span.
  void add_answers(const Segment& segment, CounterTicks begin_counter, CounterTicks end_counter,
                   const Period& period);

  /// Call after add_answers() for the spans of `block`.
  void add_block(const HistoryBlock& block);

  /// Call after the last block of each run of the counter.
  void finish_run();

  /// The parts of the added periods that stay unproved, in the order of the history.
  [[nodiscard]] const SpillVector<Period>& get_failures() const { return failures_; }

 private:
  struct PendingAnswers {
    Segment segment;
    CounterTicks begin_counter = 0;
    CounterTicks end_counter = 0;
    Period period;
  };

  void grade_answers_before(CounterTicks end_counter);
  void grade_answers(const PendingAnswers& answers, const RefinedLimits& limits);
  /// `answers` are on one side of the end of their slew.
  void grade_linear_answers(const PendingAnswers& answers, const RefinedLimits& limits);
  void add_failure(const Period& failure);

  Duration tolerance_;
  BoundRefiner refiner_;
  ProofSearchHint search_hint_;
  std::vector<PendingAnswers> pending_answers_;
  /// Of `pending_answers_`.
  std::size_t graded_count_ = 0;
  SpillVector<Period> failures_;
};

}  // namespace curlew
