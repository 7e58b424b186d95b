#include "estimator/route/route_tracker.h"

#include <gtest/gtest.h>

#include <vector>

#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class RouteTrackerTest : public testing::Test {
 protected:
  /// Returns the changes that have a step. The rate that the tracker gets is 300 ppb wrong.
  std::vector<RouteChange> collect_changes(int exchange_count) {
    std::vector<RouteChange> changes;
    for (int index = 0; index < exchange_count; ++index) {
      network.advance_time(1s);
      const RouteChange change =
          tracker.add_exchange(*network.make_exchange(0), {network.rate.ppb + 300}, {500});
      if (change.forward || change.reverse) {
        changes.push_back(change);
      }
    }
    return changes;
  }

  ScriptedNetwork network{1};
  RouteTracker tracker;
};

TEST_F(RouteTrackerTest, ReportsADetourAfterFourExchangesAndItsEndAtOnce) {
  collect_changes(100);
  network.add_delay_to_all_paths(0us, 3ms);
  const CounterTime expected_start = network.counter + 1s;
  const std::vector<RouteChange> changes = collect_changes(4);
  ASSERT_EQ(changes.size(), 1U);
  EXPECT_FALSE(changes[0].forward);
  EXPECT_NEAR(to_microseconds(changes[0].reverse->size), 3000, 25);
  EXPECT_NEAR(to_seconds(changes[0].reverse->start - expected_start), 0, 0.01);

  EXPECT_TRUE(collect_changes(100).empty());
  network.add_delay_to_all_paths(0us, -3ms);
  EXPECT_NEAR(to_microseconds(collect_changes(1).at(0).reverse.value().size), -3000, 25);
}

TEST_F(RouteTrackerTest, RarelyMistakesQueueingForAStep) {
  network.paths[0].queue_mean = 500us;
  collect_changes(300);
  EXPECT_LE(collect_changes(20'000).size(), 20U);
}

}  // namespace
}  // namespace curlew
