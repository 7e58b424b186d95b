#include "bench/swarm/source_generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <numeric>

namespace curlew {
namespace {

std::vector<std::size_t> list_site_indexes(const sim::Scenario& scenario) {
  std::vector<std::size_t> indexes(scenario.sites.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

void draw_ptp_sources(ParameterSampler& sampler, sim::Scenario& scenario) {
  for (const std::size_t index : sampler.draw_subset(scenario.servers.size())) {
    sim::Server& server = scenario.servers[index];
    server.kind = sampler.draw_choice({sim::ServerKind::kPtp, sim::ServerKind::kPhc});
    server.max_error = std::max(server.error + std::chrono::abs(server.offset), Duration{100}) *
                       sampler.draw_choice({1, 1, 2, 10});
    if (server.client_site_indexes.empty()) {
      server.client_site_indexes = list_site_indexes(scenario);
    }
  }
}

void draw_relays(ParameterSampler& sampler, sim::Scenario& scenario) {
  const std::size_t relay_count = sampler.draw_choice({1, 3, 3, 4, 5, 6, 6, 7});
  const double shared_probability = sampler.draw_choice({0.0, 0.0, 0.3, 0.7});
  std::size_t polled_count = relay_count;
  for (sim::Server& server : scenario.servers) {
    if (polled_count < kMaxServerCount && sampler.draw_bernoulli(shared_probability)) {
      ++polled_count;
    } else {
      server.polled_by = sim::Pollers::kRelays;
    }
  }
  const bool is_spread = sampler.draw_bernoulli(0.5);
  for (std::size_t index = 0; index < relay_count; ++index) {
    scenario.servers.push_back({.name = fmt::format("r{}", index + 1),
                                .site_index = is_spread ? index % scenario.sites.size() : 0,
                                .client_site_indexes = list_site_indexes(scenario),
                                .kind = sim::ServerKind::kRelay});
  }
}

}  // namespace

void draw_near_sources(ParameterSampler& sampler, NearSources sources, sim::Scenario& scenario) {
  if (sources.has_ptp_sources) {
    draw_ptp_sources(sampler, scenario);
  }
  if (sources.has_relays) {
    draw_relays(sampler, scenario);
  }
}

void draw_relay_settings(ParameterSampler& sampler, sim::Scenario& scenario) {
  constexpr std::size_t kRelayDscp = 46;
  // The default interval of a relay takes several times as long to simulate, so it is rare.
  scenario.relays = {
      .poll_interval = scenario.poll_interval,
      .dscp = scenario.dscp,
      .hardware_timestamps = scenario.hardware_timestamps || sampler.draw_bernoulli(0.3)};
  if (sampler.draw_bernoulli(0.05)) {
    scenario.relays.poll_interval =
        sampler.draw_choice({125, 250, 4000}) * std::chrono::milliseconds{1};
  }
  if (sampler.draw_bernoulli(0.3)) {
    scenario.priority_dscp = scenario.relays.dscp = scenario.priority_dscp.value_or(kRelayDscp);
  }
  if (sampler.draw_bernoulli(0.5)) {
    for (sim::Link& link : scenario.links) {
      std::swap(link.relay_min_delay, link.min_delay);
    }
  }
}

void remove_ineffective_selectors(sim::Scenario& scenario) {
  std::vector<sim::Event> events;
  for (sim::Event& event : scenario.events) {
    const std::size_t removed_count = std::erase_if(event.server_indexes, [&](std::size_t index) {
      return !scenario.servers[index].is_subject_to(event);
    });
    if (removed_count == 0 || !event.server_indexes.empty()) {
      events.push_back(std::move(event));
    }
  }
  scenario.events = std::move(events);
}

}  // namespace curlew
