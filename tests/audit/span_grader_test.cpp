#include <gtest/gtest.h>

#include <algorithm>

#include "audit/auditor.h"

namespace curlew {
namespace {

/// The served time slews in 16 ms from `offset_ns` to `-offset_ns` from the middle of its limits.
Segment build_slewing_segment(std::int64_t offset_ns) {
  constexpr std::int64_t kCenterNs = 1'800'000'000'000'000'000;
  return build_segment({.counter = 0, .min_time_ns = kCenterNs + offset_ns, .is_continuous = true},
                       {.time_ns = kCenterNs - offset_ns,
                        .earliest_ns = kCenterNs - 200'000,
                        .latest_ns = kCenterNs + 200'000},
                       1);
}

TEST(SpanGraderTest, BoundThatIsWithinTheToleranceOnlyDuringASlewIsNoViolation) {
  constexpr CounterTicks kEndCounter = 20'000'000;
  for (const std::int64_t offset_ns : {-100'000, 100'000}) {
    // The bound is within these tolerances for 8 ms and for 0.8 ms.
    for (const std::int64_t tolerance_ns : {250'000, 205'000}) {
      const Segment segment = build_slewing_segment(offset_ns);
      Auditor auditor({.tolerance = Duration{tolerance_ns}});
      auditor.add_block({.counter_identity = {"machine", "boot", "tsc", 1'000'000'000},
                         .end_counter = kEndCounter,
                         .spans = {{0, kEndCounter, segment}}});
      const AuditReport report = auditor.finish_report().value();
      const auto violations = report.violations.read_elements(0, report.violations.size());
      ASSERT_EQ(violations.size(), 2U) << offset_ns << " " << tolerance_ns;
      for (CounterTicks counter = 5'000; counter < kEndCounter; counter += 10'000) {
        const UnixTime time{Duration{segment.target_time_ns} + Duration{counter}};
        const auto contains_time = [time](const GradedPeriod& violation) {
          return violation.period.begin <= time && time < violation.period.end;
        };
        ASSERT_EQ(std::ranges::any_of(violations, contains_time),
                  evaluate_recorded_segment(segment, counter).get_bound_ns() > tolerance_ns)
            << counter;
      }
    }
  }
}

}  // namespace
}  // namespace curlew
