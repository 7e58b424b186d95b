#pragma once

#include <chrono>
#include <cstdint>
#include <random>
#include <vector>

#include "bench/score/host_scorer.h"

namespace curlew {

using namespace std::chrono_literals;

inline constexpr Rate kTrueRate{.ppb = 20'000};

/// Four hosts in two sites, scored for an hour.
inline RunDescription make_example_run() {
  return {.scenario_name = "example",
          .scenario_text = "name = \"example\"\n",
          .mode = "simulate",
          .estimator = "curlew",
          .seed = 7,
          .duration = 1h,
          .sites = {{"a", 3}, {"b", 1}},
          .servers = {{"a1", 5us}, {"b1", 5us}},
          .faults = {{"route_change", "forward 3ms", 10s, 30s}}};
}

inline Probe make_unanswered_probe(Duration scenario_time) {
  return {.scenario_time = scenario_time,
          .true_time = UnixTime{1'800'000'000s} + scenario_time,
          .true_rate = kTrueRate};
}

inline Probe make_probe(Duration scenario_time, Duration error = 0us, Duration bound = 200us) {
  Probe probe = make_unanswered_probe(scenario_time);
  const UnixTime time = probe.true_time + error;
  probe.answer = {time, time - bound, time + bound, kTrueRate, 1000};
  return probe;
}

/// Returns an unanswered probe with an estimate, and a wide interval around it if `bound` is set.
inline Probe make_recorded_probe(Duration scenario_time, Duration error,
                                 std::optional<Duration> bound) {
  Probe probe = make_unanswered_probe(scenario_time);
  const UnixTime time = probe.true_time + error;
  probe.estimate = ProbeEstimate{time};
  if (bound) {
    probe.estimate->wide_interval = {time - *bound, time + *bound};
  }
  return probe;
}

/// Returns one second of observations that keep every promise. They depend on the arguments only.
inline Tally make_example_tally(const RunDescription& run, ShardDescription shard,
                                std::uint32_t second_index) {
  const Duration time = run.warmup + std::chrono::seconds{second_index};
  Tally tally(run);
  for (std::uint32_t offset = 0; offset < shard.host_count; ++offset) {
    const std::uint32_t host_index = shard.first_host_index + offset;
    std::mt19937_64 generator(std::uint64_t{second_index} << 32 | host_index);
    const Duration error = Duration(generator() % 120'000) - 60us;
    Probe probe = make_probe(time, error, 100us + Duration(generator() % 300'000));
    probe.answer->rate.ppb += static_cast<double>(generator() % 500);
    HostScorer(run, host_index).record_probe(probe, tally);
    tally.record_queue_wait(host_index % 2, time, Duration(generator() % 9000));
    tally.record_traffic({.request_count = 2, .exchange_count = 1, .path_count = 2, .elapsed = 1s});
    tally.record_metric("max_lag_ns", error.count(), MetricMerge::kMax);
  }
  return tally;
}

}  // namespace curlew
