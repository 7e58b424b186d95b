#pragma once

#include <optional>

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
        tolerance_(tolerance) {}

  /// Call with each span that the dater visits.
  void add_span(const ServedSpan& span);

  /// From the earliest to the latest graded time; unset if there is none.
  [[nodiscard]] const std::optional<Period>& get_recorded_period() const {
    return recorded_period_;
  }

  /// From the first added time to the last, which may be earlier.
  [[nodiscard]] Period get_written_period() const {
    return {initial_outage_ ? initial_outage_->begin : first_period_begin_,
            last_period_end_.value_or(first_period_begin_)};
  }

  /// These two are as in AuditReport.
  [[nodiscard]] std::optional<Period> get_initial_outage() const { return initial_outage_; }
  [[nodiscard]] UnixTime get_first_record_time() const { return first_period_begin_; }

  /// The sum of the graded times.
  [[nodiscard]] Duration get_recorded_duration() const { return recorded_duration_; }

 private:
  void add_convex_span(const Segment& segment, CounterTicks begin_counter,
                       CounterTicks end_counter);
  void add_entry(GradedPeriod entry);
  [[nodiscard]] Grade grade_bound(const Segment& segment, Duration bound) const;

  const SpanDater& dater_;
  const StatusExplainer& explainer_;
  Timeline& timeline_;
  Period requested_period_;
  Duration tolerance_;
  std::optional<Period> recorded_period_;
  std::optional<Period> initial_outage_;
  UnixTime first_period_begin_;
  Duration recorded_duration_{};
  std::optional<UnixTime> last_period_end_;
};

}  // namespace curlew
