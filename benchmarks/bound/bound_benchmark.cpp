#include <benchmark/benchmark.h>

#include <vector>

#include "estimator/estimator.h"
#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Times an hour of exchanges with six servers and one update a second. The argument is the length
/// in microseconds of a detour that starts after five minutes.
void add_exchanges(benchmark::State& state) {
  ScriptedNetwork network;
  std::vector<Exchange> inputs;
  const auto record_exchange = [&](const Exchange& exchange) { inputs.push_back(exchange); };
  while (network.elapsed < 1h) {
    if (network.elapsed == 5min) {
      network.add_delay_to_all_paths(state.range(0) * 1us, 0us);
    }
    network.run_second(record_exchange, [] {});
  }
  for ([[maybe_unused]] const auto iteration : state) {
    const auto estimator = make_feed_forward_estimator({.server_count = network.paths.size()});
    for (const Exchange& exchange : inputs) {
      estimator->add_exchange(exchange);
      if (exchange.server_index == 0) {
        benchmark::DoNotOptimize(estimator->update_estimate(exchange.counter_receive));
      }
    }
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(inputs));
}

BENCHMARK(add_exchanges)->Arg(0)->Arg(3000)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace curlew
