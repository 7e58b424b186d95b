#include <gtest/gtest.h>

#include "estimator/estimator.h"
#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

TEST(KnownLiarTest, ServersThatHideMoreThanTheRoundTripDoNotWinByPrecision) {
  for (const unsigned seed : {1, 2, 3, 4, 5, 6, 7, 8}) {
    ScriptedNetwork network;
    network.random.seed(seed);
    network.set_on_all_paths(&ScriptedPath::forward_delay, 10us);
    network.set_on_all_paths(&ScriptedPath::reverse_delay, 10us);
    network.set_on_all_paths(&ScriptedPath::root_distance, 45us);
    network.paths[0].server_error = network.paths[1].server_error = 60us;
    network.paths[0].root_distance = network.paths[1].root_distance = 15us;
    const std::unique_ptr<Estimator> estimator = make_feed_forward_estimator({.server_count = 6});
    const auto add_exchange = [&](Exchange exchange) {
      if (exchange.server_index < 2) {
        const Duration hidden_delay{network.random() % 100'000};
        exchange.server_receive -= hidden_delay;
        exchange.server_transmit += hidden_delay;
      }
      estimator->add_exchange(exchange);
    };
    Duration max_error{};
    while (network.elapsed < 5min) {
      network.run_second(add_exchange, [&] {
        const UnixTime time = estimator->update_estimate(network.counter).value().time;
        if (network.elapsed >= 10s) {
          max_error = std::max(max_error, abs(time - network.true_time));
        }
      });
    }
    EXPECT_LT(to_microseconds(max_error), 8) << "seed " << seed;
  }
}

}  // namespace
}  // namespace curlew
