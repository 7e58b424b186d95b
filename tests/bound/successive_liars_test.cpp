// Rules that count suspicious servers, to which the tolerated liars can add.

#include <gtest/gtest.h>

#include "bound/bound_driver.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

TEST(SuccessiveLiarsTest, LiarsAndOneChangedRouteDoNotWidenTheBound) {
  const auto measure_error = [](bool are_liars_silent) {
    BoundDriver network({.server_count = 6});
    network.set_on_all_paths(&ScriptedPath::queue_mean, 1us);
    network.paths[0].is_reachable = network.paths[1].is_reachable = !are_liars_silent;
    network.paths[2].forward_delay = network.paths[3].forward_delay = 20us;
    network.paths[4].forward_delay = 50us;
    network.paths[4].reverse_delay = 750us;
    network.paths[5].forward_delay = 400us;
    network.run_for(1min);
    network.paths[0].server_error = network.paths[1].server_error = 1s;
    network.run_for(10s);
    network.paths[4].forward_delay = network.paths[4].reverse_delay = 400us;
    network.run_for(3s);
    return network.get_max_error();
  };
  const Duration error = measure_error(false);
  // The honest servers' current exchanges support 400 us, plus their root distance and the drift.
  EXPECT_LT(error, 450us);
  EXPECT_KNOWN_FAILURE(error <= measure_error(true) + 5us, "journal/bug-liars-discard-prior.md");
}

// The check for a clock that follows a queue spans 400 s, so it can count both pairs.
TEST(SuccessiveLiarsTest, LiarsThatImitateARateErrorDoNotMoveTheEstimate) {
  BoundDriver network({.server_count = 6});
  network.add_delay_to_all_paths(300us, 300us);
  network.run_for(20min);
  for (int second = 0; second < 900; ++second) {
    network.paths[0].server_error = network.paths[1].server_error = second < 150 ? 700us : 0us;
    network.paths[2].server_error = network.paths[3].server_error = second > 335 ? -700us : 0us;
    ASSERT_EQ(network.run_for(1s), 0) << second;
    const UnixTime time = network.estimator->update_estimate(network.counter).value().time;
    ASSERT_LT(std::chrono::abs(time - network.true_time), 10us) << second;
  }
}

}  // namespace
}  // namespace curlew
