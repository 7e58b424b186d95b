#include "audit/timeline.h"

#include <gtest/gtest.h>

#include <random>

#include "audit/audit_report.h"

namespace curlew {
namespace {

TEST(TimelineTest, GivesEachInstantTheWorstGradeOfOverlappingRunsThatExceedMemory) {
  constexpr std::int64_t kEndNs = 200'000;
  std::mt19937 generator(1);
  const auto draw_below = [&](std::int64_t limit) { return std::int64_t(generator() % limit); };
  Timeline timeline;
  std::vector<Grade> worst_grades(kEndNs, Grade::kProved);
  std::vector<bool> has_record(kEndNs);
  for (const std::int64_t first_ns : {150'000, 0, 70'000, 20}) {
    for (std::int64_t time_ns = first_ns; time_ns < kEndNs - 10; time_ns += draw_below(3)) {
      const std::int64_t end_ns = time_ns + 1 + draw_below(5);
      const auto grade = static_cast<Grade>(draw_below(kGradeCount - 1));
      timeline.add_period({{UnixTime{Duration{time_ns}}, UnixTime{Duration{end_ns}}}, grade});
      for (; time_ns < end_ns; ++time_ns) {
        worst_grades[time_ns] = std::max(worst_grades[time_ns], grade);
        has_record[time_ns] = has_record[time_ns] || grade != Grade::kContradicted;
      }
    }
  }
  std::int64_t time_ns = 0;
  AuditedHost summary;
  timeline.visit_periods({UnixTime{}, UnixTime{Duration{kEndNs}}}, [&](const GradedPeriod& part) {
    summary.add_period(part);
    for (; time_ns < part.period.end.time_since_epoch().count() && !HasFailure(); ++time_ns) {
      EXPECT_EQ(part.grade, has_record[time_ns] ? worst_grades[time_ns] : Grade::kGap) << time_ns;
    }
  });
  EXPECT_EQ(Duration{summary.durations.get_total()}.count(), kEndNs);

  ASSERT_EQ(summary.failed_periods.size(), kMaxFailedPeriodCount);
  Duration duration{summary.durations.get_within_tolerance()};
  for (const FailedPeriod& failed : summary.failed_periods) {
    duration += failed.failed_duration;
  }
  EXPECT_EQ(duration.count(), kEndNs);
}

}  // namespace
}  // namespace curlew
