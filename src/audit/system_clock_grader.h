#pragma once

#include <optional>
#include <span>

#include "audit/audit_report.h"
#include "audit/span_dater.h"

namespace curlew {

/// Grades the system clock by its largest possible error: its recorded offset plus the bound. The
/// time between two samples gets the worse of their grades.
class SystemClockGrader {
 public:
  /// Keeps `dater`. Ignores the times outside `requested_period`.
  SystemClockGrader(const SpanDater& dater, const Period& requested_period, Duration tolerance)
      : dater_(dater), requested_period_(requested_period), tolerance_(tolerance) {}

  /// `block` must outlive the calls of add_span() for it.
  void start_block(const HistoryBlock& block, BlockTransition transition);

  /// Call with each span that the dater visits.
  void add_span(const ServedSpan& span);

  void add_contradiction(const Period& period, FailureCause cause) {
    timeline_.add_period(
        {.period = period, .grade = Grade::kContradicted, .causes = to_causes(cause)});
  }

  [[nodiscard]] SystemClockSummary summarize_period(const Period& period) const;

 private:
  struct GradedSample {
    UnixTime time;
    Grade grade;
    Duration max_error;
    /// As in GradedPeriod.
    Grade undeclared_grade;
    Duration max_undeclared_error;
  };

  void add_sample(const ServedSpan& span, CounterTicks counter, std::int64_t system_time_ns);

  const SpanDater& dater_;
  Period requested_period_;
  Duration tolerance_;
  Timeline timeline_;
  std::optional<OffsetRange> offset_range_;
  std::optional<GradedSample> last_sample_;
  /// The samples of the current block that no span has passed, in ascending order.
  std::span<const ClockSample> pending_samples_;
  ClockSample version_1_sample_;
};

}  // namespace curlew
