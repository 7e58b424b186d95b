#include "bench/live/merge_order.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// The bound is 100 ns.
StampedEvent make_event(std::int64_t time_ns, std::uint64_t true_ns, bool is_uncertain = true) {
  return {.stamp = {time_ns, time_ns - 100, time_ns + 100},
          .payload = true_ns,
          .is_uncertain = is_uncertain,
          .is_synchronized = true};
}

TEST(MergeOrderTest, MeasuresInversionsOfUncertainEvents) {
  const std::vector events{make_event(1000, 1070), make_event(1010, 1040), make_event(1020, 990)};
  const MergeOrder order = check_merge_order(events, 200ns);
  EXPECT_EQ(order.max_inversion, 80ns);
  EXPECT_EQ(order.misordered_count, 0);
}

TEST(MergeOrderTest, DetectsDisjointIntervalsInTheWrongOrder) {
  const std::vector events{make_event(1000, 1400), make_event(1150, 1410), make_event(1300, 1300)};
  EXPECT_EQ(check_merge_order(events, 1ms).misordered_count, 1);
}

TEST(MergeOrderTest, DetectsACertainEventInTheWrongOrder) {
  for (const bool is_first_uncertain : {false, true}) {
    const std::vector events{make_event(1000, 1050, is_first_uncertain),
                             make_event(1010, 1000, !is_first_uncertain)};
    EXPECT_EQ(check_merge_order(events, 200ns).misordered_count, 1);
  }
}

StampedEvent make_estimated_event(std::int64_t time_ns, std::uint64_t true_ns, EstimateKind kind) {
  StampedEvent event = make_event(time_ns, true_ns);
  event.is_synchronized = false;
  event.estimate_kind = kind;
  return event;
}

TEST(MergeOrderTest, MeasuresInversionsOfEstimatesButNotOfEventsWithoutATime) {
  const std::vector events{make_event(1000, 1000, false),
                           make_estimated_event(1000, 1, EstimateKind::kNone),
                           make_estimated_event(1500, 700, EstimateKind::kBackdated)};
  const MergeOrder order = check_merge_order(events, 200ns);
  EXPECT_EQ(order.max_inversion, 300ns);
  EXPECT_EQ(order.misordered_count, 0);
  EXPECT_EQ(order.estimate_count, 1);
  EXPECT_EQ(order.untimed_count, 1);
}

TEST(MergeOrderTest, DetectsAWideIntervalInTheWrongOrder) {
  const std::vector events{make_event(1000, 1000),
                           make_estimated_event(1500, 700, EstimateKind::kProved)};
  EXPECT_EQ(check_merge_order(events, 1ms).misordered_count, 1);
}

TEST(MergeOrderTest, DetectsAnUnderstatedSeparation) {
  const std::vector events{make_event(1000, 1080), make_event(1060, 1000)};
  EXPECT_EQ(check_merge_order(events, 60ns).misordered_count, 0);
  EXPECT_EQ(check_merge_order(events, 59ns).misordered_count, 1);
}

}  // namespace
}  // namespace curlew
