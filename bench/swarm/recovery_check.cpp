#include "bench/swarm/recovery_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

namespace curlew {
namespace {

struct ProbeRecorder : SimulationObserver {
  void handle_probe(const Probe& probe, const Reading& /*reading*/) override {
    probes.push_back(probe);
  }

  std::vector<Probe> probes;
};

std::vector<ProbeRecorder> record_probes(const sim::Scenario& scenario, SimulationOptions options) {
  std::vector<ProbeRecorder> hosts(scenario.get_host_count());
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    options.observers[index] = &hosts[index];
  }
  static_cast<void>(score_simulation(scenario, options));
  return hosts;
}

}  // namespace

std::optional<std::string> check_recovery(const sim::Scenario& scenario,
                                          const SimulationOptions& options) {
  sim::ScenarioTime fault_end{};
  for (const sim::Event& event : scenario.events) {
    if (!event.is_condition) {
      const sim::TimeSpan last = event.get_occurrence(event.count - 1);
      fault_end = std::max(fault_end, event.is_instantaneous() ? last.start : last.end);
    }
  }
  if (fault_end > scenario.duration - kRecoveryTime - scenario.probe_interval) {
    return std::nullopt;
  }
  sim::Scenario variant = scenario;
  variant.warmup = fault_end + kRecoveryTime;
  const std::vector<ProbeRecorder> hosts = record_probes(variant, options);
  std::erase_if(variant.events, [](const sim::Event& event) { return !event.is_condition; });
  const std::vector<ProbeRecorder> control_hosts = record_probes(variant, options);

  std::optional<std::string> violation;
  Duration max_difference = kMaxRecoveryDifference;
  for (std::size_t host_index = 0; host_index < hosts.size(); ++host_index) {
    // No host is down, so both runs have the same probe times.
    for (std::size_t index = 0; index < hosts[host_index].probes.size(); ++index) {
      const Probe& probe = hosts[host_index].probes[index];
      const std::optional<ProbeAnswer>& expected =
          control_hosts[host_index].probes.at(index).answer;
      if (!expected) {
        continue;
      }
      const Duration difference =
          probe.answer ? std::chrono::abs(probe.answer->time - expected->time) : Duration::max();
      if (difference > max_difference) {
        max_difference = difference;
        violation = fmt::format(
            "at {:.0f} s, {:.0f} s after the last fault, host {} {} (without faults: {:.1f} us)",
            to_seconds(probe.scenario_time), to_seconds(probe.scenario_time - fault_end),
            host_index,
            probe.answer ? fmt::format("has an error of {:.1f} us",
                                       to_microseconds(probe.answer->time - probe.true_time))
                         : "is unsynchronized",
            to_microseconds(expected->time - probe.true_time));
      }
    }
  }
  return violation;
}

}  // namespace curlew
