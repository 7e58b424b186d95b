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

TEST(SpanGraderTest, ViolationThatIsShorterThanTheEstimatesStepBackIsListed) {
  const auto make_span = [](CounterTicks begin, CounterTicks end, std::int64_t offset_ns,
                            std::int64_t bound_ns) {
    const std::int64_t time_ns = 1'800'000'000'000'000'000 + offset_ns;
    return ServedSpan{begin, end,
                      build_segment({.counter = begin},
                                    {.time_ns = time_ns,
                                     .earliest_ns = time_ns - bound_ns,
                                     .latest_ns = time_ns + bound_ns},
                                    1)};
  };
  Auditor auditor({.tolerance = std::chrono::microseconds{900}});
  auditor.add_block({.counter_identity = {"machine", "boot", "tsc", 1'000'000'000},
                     .end_counter = 20'000'000,
                     .spans = {make_span(0, 10'000'000, 0, 800'000),
                               make_span(10'000'000, 10'200'000, -400'000, 950'000),
                               make_span(10'200'000, 20'000'000, -400'000, 500'000)}});
  const AuditReport report = auditor.finish_report().value();
  ASSERT_EQ(report.violations.size(), 1U);
  EXPECT_EQ(report.violations.read_elements(0, 1)[0].grade, Grade::kAboveTolerance);
}

TEST(SpanGraderTest, TimeThatIsProvedWithoutDeclarationsDoesNotDependOnThePeriodsEnd) {
  using namespace std::chrono_literals;
  constexpr UnixTime kStartTime{1'800'000'000s};
  constexpr std::int64_t kStartNs = kStartTime.time_since_epoch().count();
  constexpr CounterTicks kEndCounter = 60'000'000'000;
  // The bound grows from 20 us by 2 us a second, and is 10 us wider without declarations.
  const Segment segment = build_segment({.counter = 0},
                                        {.time_ns = kStartNs,
                                         .earliest_ns = kStartNs - 20'000,
                                         .latest_ns = kStartNs + 20'000,
                                         .min_rate_ppb = -2'000,
                                         .max_rate_ppb = 2'000,
                                         .rate_change_limit_ppb_per_s = 0.001},
                                        1);
  for (const Duration duration : {36s, 39s, 60s}) {
    Auditor auditor({kStartTime, kStartTime + duration, 100us});
    auditor.add_block({.counter_identity = {"machine", "boot", "tsc", 1'000'000'000},
                       .end_counter = kEndCounter,
                       .spans = {{0, kEndCounter, segment, UndeclaredMargins{10'000, 10'000}}}});
    const GradeDurations durations = auditor.finish_report().value().host.durations;
    EXPECT_NEAR(to_seconds(Duration{durations.get_proved_without_declarations()}), 35, 0.01)
        << duration.count();
  }
}

}  // namespace
}  // namespace curlew
