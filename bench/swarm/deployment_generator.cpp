#include "bench/swarm/deployment_generator.h"

#include <algorithm>
#include <chrono>

namespace curlew {
namespace {

using namespace std::chrono_literals;

void draw_interleaved_servers(ParameterSampler& sampler, sim::Scenario& scenario) {
  const double interleaved_probability = sampler.draw_choice({0.0, 0.5, 1.0, 1.0});
  const double latency_probability = sampler.draw_optional(0.4, 0.7);
  for (sim::Server& server : scenario.servers) {
    server.interleaved = sampler.draw_bernoulli(interleaved_probability);
    server.transmit_latency =
        sampler.draw_optional(latency_probability, sampler.draw_magnitude(1us, 50us));
  }
}

/// Makes one server reachable over a second network, which meets some of the first one's events.
void add_second_path(ParameterSampler& sampler, std::size_t server_index, sim::Scenario& scenario) {
  scenario.servers[server_index].group = scenario.servers[server_index].name;
  sim::Server entry = scenario.servers[server_index];
  entry.name += "-second";
  entry.network = "second";
  if (sampler.draw_bernoulli(0.5)) {
    entry.declaration_error = {};
  }
  for (sim::Event& event : scenario.events) {
    if (!event.server_indexes.empty() && event.selects_server(server_index) &&
        sampler.draw_bernoulli(event.is_lie() ? 0.8 : 0.3)) {
      event.server_indexes.push_back(scenario.servers.size());
    }
  }
  scenario.servers.push_back(entry);
}

void draw_second_network(ParameterSampler& sampler, sim::Scenario& scenario) {
  const std::size_t server_count = scenario.servers.size();
  for (sim::Event& event : scenario.events) {
    if (event.is_network_effect() && event.server_indexes.empty() && sampler.draw_bernoulli(0.5)) {
      event.server_indexes = sampler.draw_permutation(server_count);
    }
  }
  for (const std::size_t index : sampler.draw_bernoulli(0.5)
                                     ? sampler.draw_permutation(server_count)
                                     : sampler.draw_subset(server_count)) {
    if (scenario.servers.size() < kMaxServerCount) {
      add_second_path(sampler, index, scenario);
    }
  }
}

sim::NicFault draw_nic_fault(ParameterSampler& sampler) {
  return {
      .step = sampler.draw_optional(0.5, sampler.draw_sign(sampler.draw_magnitude(1us, 37s))),
      .slew_ppm = sampler.draw_optional(0.5, sampler.draw_sign(sampler.draw_magnitude(10, 6e4))),
      .timestamp_loss = sampler.draw_choice({0.0, 0.0, 0.05, 0.5, 1.0}),
      .delay_before_latch = sampler.draw_optional(0.3, sampler.draw_magnitude(1us, 1ms)),
      .delay_after_latch = sampler.draw_optional(0.3, sampler.draw_magnitude(1us, 1ms))};
}

void draw_hardware_timestamps(ParameterSampler& sampler, sim::Scenario& scenario) {
  scenario.hardware_timestamps = true;
  scenario.nic_read_time = sampler.draw_magnitude(300ns, 5us);
  // Without a host latency, every hardware timestamp would fall back to the software one.
  const sim::Latency latency{.delay = {5us, sampler.draw_magnitude(5us, 100us)}, .spread = 0.6};
  std::vector<sim::Event> faults;
  std::ranges::copy_if(scenario.events, std::back_inserter(faults),
                       [](const sim::Event& event) { return !event.is_condition; });
  scenario.events.insert(scenario.events.end() - std::ssize(faults),
                         {.effect = latency, .is_condition = true});
  for (std::size_t count = faults.empty() ? 0 : sampler.draw_index(4); count > 0; --count) {
    // Divides the span of another fault into occurrences, so that steps also fall into exchanges.
    const sim::Event& other = faults[sampler.draw_index(faults.size())];
    const Duration span = other.duration.value_or(scenario.duration - other.at);
    const Duration interval = std::min(span, sampler.draw_magnitude(20ms, 1min));
    constexpr std::size_t kMaxStepCount = 10'000;
    scenario.events.push_back({.effect = draw_nic_fault(sampler),
                               .at = other.at,
                               .duration = interval / sampler.draw_choice({1, 2}),
                               .every = interval,
                               .count = std::min<std::size_t>(span / interval, kMaxStepCount)});
  }
}

}  // namespace

void draw_deployment(ParameterSampler& sampler, sim::Scenario& scenario) {
  draw_interleaved_servers(sampler, scenario);
  if (sampler.draw_bernoulli(0.05)) {
    constexpr std::size_t kExpeditedForwarding = 46;
    scenario.priority_dscp = scenario.dscp = kExpeditedForwarding;
  }
  if (sampler.draw_bernoulli(0.15)) {
    draw_second_network(sampler, scenario);
  }
  if (sampler.draw_bernoulli(0.15)) {
    draw_hardware_timestamps(sampler, scenario);
  }
}

}  // namespace curlew
