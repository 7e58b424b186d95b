#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "bound/bound_driver.h"
#include "estimator/estimator.h"
#include "support/open_bug.h"
#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

// Both estimators get the same honest exchanges, so the comparison needs no statistical slack.
TEST(LiarWidthTest, BoundIsNoWiderThanWithTheLiarsSilent) {
  constexpr std::size_t kLiarCount = 2;
  constexpr EstimatorSettings kSettings{.server_count = 6};
  double max_excess_us = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    ScriptedNetwork network;
    std::mt19937& random = network.random;
    random.seed(seed);
    for (ScriptedPath& path : network.paths) {
      path.forward_delay = path.reverse_delay = 10us * static_cast<int>(1 + random() % 30);
      path.queue_mean = 1us * static_cast<int>(1 + random() % 100);
    }
    const auto with_liars = make_feed_forward_estimator(kSettings);
    const auto without_liars = make_feed_forward_estimator(kSettings);
    const auto add_exchange = [&](const Exchange& exchange) {
      with_liars->add_exchange(exchange);
      if (exchange.server_index >= kLiarCount) {
        without_liars->add_exchange(exchange);
      }
    };
    const auto compare_widths = [&] {
      const Bound bound = with_liars->update_estimate(network.counter).value().bound;
      const Bound honest = without_liars->update_estimate(network.counter).value().bound;
      const double width_us = to_microseconds(bound.latest - bound.earliest);
      const double honest_width_us = to_microseconds(honest.latest - honest.earliest);
      max_excess_us = std::max(max_excess_us, width_us - honest_width_us);
    };
    const auto lie_duration_s = 1 + random() % 60;
    const Duration max_lie = seed % 4 == 0 ? 200ms : 400us;
    for (unsigned second = 0; second < 900; ++second) {
      for (std::size_t index = 0; index < kLiarCount && second % lie_duration_s == 0; ++index) {
        const double share = std::uniform_real_distribution<double>(-1, 1)(random);
        network.paths[index].server_error = round_to_duration(share * to_nanoseconds(max_lie));
      }
      network.run_second(add_exchange, compare_widths);
    }
  }
  // Each update rounds the ends outward by a nanosecond.
  EXPECT_LE(max_excess_us, 0.01);
}

/// Two near liars give true time, which narrows the rate limits. They stop replying
/// when `swap` of an honest path's delay changes its direction, after a gap in that path's replies.
/// Returns by how much the bound is at most wider than with the liars silent.
double measure_excess_width_us(Duration swap) {
  constexpr std::size_t kLiarCount = 2;
  constexpr EstimatorSettings kSettings{.server_count = 6};
  ScriptedNetwork network;
  network.set_on_all_paths(&ScriptedPath::queue_mean, 0us);
  network.paths[2].forward_delay = network.paths[2].reverse_delay = 10us;
  network.paths[3].forward_delay = 10us + swap;
  network.paths[3].reverse_delay = 10us;
  network.paths[4].forward_delay = 10us;
  network.paths[4].reverse_delay = 900us;
  network.paths[5].forward_delay = network.paths[5].reverse_delay = 900us;
  for (std::size_t index = 0; index < kLiarCount; ++index) {
    network.paths[index].forward_delay = network.paths[index].reverse_delay = 10us;
  }
  const auto with_liars = make_feed_forward_estimator(kSettings);
  const auto without_liars = make_feed_forward_estimator(kSettings);
  const auto add_exchange = [&](const Exchange& exchange) {
    with_liars->add_exchange(exchange);
    if (exchange.server_index >= kLiarCount) {
      without_liars->add_exchange(exchange);
    }
  };
  double max_excess_us = 0;
  const auto compare_widths = [&] {
    const Bound bound = with_liars->update_estimate(network.counter).value().bound;
    const Bound honest = without_liars->update_estimate(network.counter).value().bound;
    EXPECT_LE(bound.earliest, network.true_time);
    EXPECT_GE(bound.latest, network.true_time);
    max_excess_us = std::max(max_excess_us, to_microseconds((bound.latest - bound.earliest) -
                                                            (honest.latest - honest.earliest)));
  };
  for (int second = 0; second < 600; ++second) {
    network.paths[3].is_reachable = second < 200 || second >= 208;
    if (second == 208) {
      std::swap(network.paths[3].forward_delay, network.paths[3].reverse_delay);
      network.paths[0].is_reachable = network.paths[1].is_reachable = false;
    }
    network.run_second(add_exchange, compare_widths);
  }
  return max_excess_us;
}

TEST(LiarWidthTest, LiarsDoNotRevealASwapOfAnHonestPath) {
  for (Duration swap = 20us; swap <= 400us; swap += 20us) {
    EXPECT_LE(measure_excess_width_us(swap), 0.01) << swap.count();
  }
}

/// Returns the width after two honest paths have swapped 200 us, and two distant liars have
/// stepped.
double measure_width_after_swaps_us(bool do_liars_reply) {
  BoundDriver network({.server_count = 6});
  network.set_on_all_paths(&ScriptedPath::queue_mean, 0us);
  network.add_delay_to_all_paths(-130us, -130us);
  network.paths[5].is_reachable = false;
  for (const std::size_t index : {0, 1}) {
    network.paths[index].forward_delay = network.paths[index].reverse_delay = 400us;
    network.paths[index].is_reachable = do_liars_reply;
    network.paths[index + 2].forward_delay = 220us;
  }
  network.run_for(5min);
  for (const std::size_t index : {0, 1}) {
    network.paths[index].server_error = 100us;
    std::swap(network.paths[index + 2].forward_delay, network.paths[index + 2].reverse_delay);
  }
  network.run_for(2s);
  return to_microseconds(network.bound.value().latest - network.bound.value().earliest);
}

TEST(LiarWidthTest, LiarsThatCompleteACommonShiftWidenTheBoundByAtMostThatShift) {
  EXPECT_OPEN_BUG(measure_width_after_swaps_us(true) - measure_width_after_swaps_us(false),
                  testing::Le(0.01), testing::Le(205), "journal/bug-liars-widen-bound-briefly.md");
}

}  // namespace
}  // namespace curlew
