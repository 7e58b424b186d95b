#pragma once

#include <optional>

#include "audit/refined_grader.h"
#include "audit/span_dater.h"
#include "audit/status_explainer.h"
#include "audit/timeline.h"

namespace curlew {

/// Grades the served spans of a history against a tolerance.
class SpanGrader {
 public:
  /// Keeps the references. Ignores the times outside `requested_period`.
  SpanGrader(const SpanDater& dater, const StatusExplainer& explainer, Timeline& timeline,
             const Period& requested_period, Duration tolerance)
      : dater_(dater),
        explainer_(explainer),
        timeline_(timeline),
        requested_period_(requested_period),
        tolerance_(tolerance),
        refined_grader_(tolerance) {}

  /// Call with each span that the dater visits.
  void add_span(const ServedSpan& span);

  /// Has the answers that add_span() did not find proved.
  [[nodiscard]] RefinedGrader& get_refined_grader() { return refined_grader_; }

  /// From the earliest to the latest graded time; unset if there is none.
  [[nodiscard]] const std::optional<Period>& get_recorded_period() const {
    return recorded_period_;
  }

 private:
  void add_convex_span(const ServedSpan& span, CounterTicks begin_counter,
                       CounterTicks end_counter);
  /// `entry` is the part [begin_counter, end_counter) of `span`.
  void add_part(const ServedSpan& span, CounterTicks begin_counter, CounterTicks end_counter,
                GradedPeriod entry);
  void add_entry(const ServedSpan& span, CounterTicks begin_counter, CounterTicks end_counter,
                 GradedPeriod entry);
  [[nodiscard]] Grade grade_bound(const Segment& segment, Duration bound) const;

  const SpanDater& dater_;
  const StatusExplainer& explainer_;
  Timeline& timeline_;
  Period requested_period_;
  Duration tolerance_;
  RefinedGrader refined_grader_;
  std::optional<Period> recorded_period_;
  /// The sum of the times that the system clock has dated, until the first estimate.
  std::optional<Duration> initial_outage_duration_ = Duration::zero();
  std::optional<UnixTime> last_period_end_;
  Grade last_grade_ = Grade::kProved;
};

}  // namespace curlew
