#include <benchmark/benchmark.h>

#include <utility>
#include <vector>

#include "estimator/bound/bound_estimator.h"
#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Times an hour of exchanges with six servers and one update a second. The argument is the length
/// in microseconds of a detour that starts after five minutes. Route tracking is not timed.
void add_exchanges(benchmark::State& state) {
  ScriptedNetwork network;
  std::vector<RouteTracker> trackers(network.paths.size());
  std::vector<std::pair<Exchange, RouteChange>> inputs;
  const auto record_exchange = [&](const Exchange& exchange) {
    inputs.emplace_back(
        exchange, trackers[exchange.server_index].add_exchange(exchange, network.rate, Rate{500}));
  };
  while (network.elapsed < 1h) {
    if (network.elapsed == 5min) {
      network.add_delay_to_all_paths(state.range(0) * 1us, 0us);
    }
    network.run_second(record_exchange, [] {});
  }
  for ([[maybe_unused]] const auto iteration : state) {
    BoundEstimator estimator({.server_count = trackers.size()});
    for (const auto& [exchange, change] : inputs) {
      estimator.add_exchange(exchange, change);
      if (exchange.server_index == 0 && estimator.update_bound(exchange.counter_receive)) {
        benchmark::DoNotOptimize(estimator.select_served_bound(exchange.server_transmit + 150us));
      }
    }
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(inputs));
}

BENCHMARK(add_exchanges)->Arg(0)->Arg(3000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace curlew
