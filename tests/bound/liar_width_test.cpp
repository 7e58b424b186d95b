#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "estimator/estimator.h"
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

}  // namespace
}  // namespace curlew
