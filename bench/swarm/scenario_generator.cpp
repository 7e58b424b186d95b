#include "bench/swarm/scenario_generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <numbers>

#include "bench/swarm/event_generator.h"
#include "estimator/estimator.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSiteCount = 4;

void draw_schedule(ParameterSampler& sampler, sim::Scenario& scenario) {
  // The long runs reach stale disks and the full length of the baseline.
  const Duration duration = sampler.draw_bernoulli(0.03) ? sampler.draw_magnitude(2h, 8h)
                                                         : sampler.draw_magnitude(20min, 90min);
  scenario.duration = std::chrono::round<std::chrono::minutes>(duration);
  // A false leap flag matters only at the end of a month.
  constexpr UnixTime kMonthEnd = std::chrono::sys_days{2027y / 7 / 1};
  constexpr UnixTime kEraRollover = std::chrono::sys_days{2036y / 2 / 7} + 6h + 28min + 16s;
  const auto offset =
      std::chrono::floor<std::chrono::seconds>(sampler.draw_duration(scenario.duration));
  scenario.start_time =
      sampler.draw_choice({scenario.start_time, kMonthEnd - offset, kEraRollover - offset});
}

void draw_sites(ParameterSampler& sampler, std::size_t host_count, sim::Scenario& scenario) {
  const std::size_t site_count = 1 + sampler.draw_index(std::min(kMaxSiteCount, host_count));
  const std::size_t background_count = sampler.draw_choice({0, 200, 1000});
  for (std::size_t index = 0; index < site_count; ++index) {
    scenario.sites.push_back({std::string(1, static_cast<char>('a' + index)), 1, background_count});
  }
  for (std::size_t count = site_count; count < host_count; ++count) {
    ++scenario.sites[sampler.draw_index(site_count)].host_count;
  }
}

void draw_servers(ParameterSampler& sampler, sim::Scenario& scenario) {
  const std::size_t server_count = sampler.draw_bernoulli(0.1)
                                       ? 1 + sampler.draw_index(kMaxServerCount)
                                       : sampler.draw_choice({3, 4, 5, 6, 6, 6, 6, 7, 9});
  const bool is_evenly_spread = sampler.draw_bernoulli(0.6);
  const double private_probability = sampler.draw_optional(0.2, 0.4);
  const bool has_default_error = sampler.draw_bernoulli(0.5);
  for (std::size_t index = 0; index < server_count; ++index) {
    sim::Server& server = scenario.servers.emplace_back();
    server.name = fmt::format("s{}", index + 1);
    server.site_index = (is_evenly_spread ? index : sampler.draw_bits()) % scenario.sites.size();
    // The first server is public, so that every site has one.
    if (index > 0 && sampler.draw_bernoulli(private_probability)) {
      server.client_site_indexes = {server.site_index};
    }
    if (!has_default_error) {
      server.error = sampler.draw_optional(0.9, sampler.draw_magnitude(100ns, 60us));
      server.service_time = sampler.draw_magnitude(1us, 30us);
    }
  }
}

sim::Link draw_link(ParameterSampler& sampler, std::size_t site_index,
                    std::size_t other_site_index) {
  return {.site_indexes = {site_index, other_site_index},
          .delay = site_index == other_site_index ? sampler.draw_magnitude(3us, 100us)
                                                  : sampler.draw_magnitude(50us, 900us),
          .asymmetry = sampler.draw_choice({0.0, 0.05, 0.05, 0.05, 0.2, 0.45}),
          .asymmetry_bias =
              sampler.draw_optional(0.2, sampler.draw_sign(sampler.draw_magnitude(0.02, 0.5))),
          .jitter = sampler.draw_optional(0.97, sampler.draw_magnitude(200ns, 20us)),
          .utilization = sampler.draw_choice({0.0, 0.1, 0.3, 0.3, 0.5, 0.5, 0.8, 1.0}),
          .queue_mean = sampler.draw_magnitude(3us, 200us),
          .loss = sampler.draw_choice({0.0, 0.001, 0.001, 0.001, 0.02, 0.2})};
}

/// Draws an oscillator, and then fits it into the envelope under the scenario's temperature steps.
void draw_oscillator(ParameterSampler& sampler, sim::Scenario& scenario) {
  sim::OscillatorSettings& oscillator = scenario.oscillator;
  const double error_ppm = sampler.draw_choice({50, 50, 200, 480});
  const double drift_ppm_per_day = sampler.draw_choice({0.05, 1.0});
  oscillator.frequency_error_ppm = {-error_ppm, error_ppm};
  oscillator.drift_ppm_per_day = {-drift_ppm_per_day, drift_ppm_per_day};
  oscillator.random_walk_ppb = sampler.draw_choice({0.0, 0.5, 0.5, 2.0});
  oscillator.temperature_cycles[1] = {sampler.draw_magnitude(0.1, 2),
                                      sampler.draw_magnitude(5min, 1h)};

  double step_celsius = 0;
  for (const sim::Event& event : scenario.events) {
    if (const auto* step = std::get_if<sim::TemperatureStep>(&event.effect)) {
      step_celsius += std::abs(step->celsius);
    }
  }
  const double duration_s = to_seconds(scenario.duration);
  double range_celsius = step_celsius;
  double cycle_celsius_per_s = 0;
  for (const sim::TemperatureCycle& cycle : oscillator.temperature_cycles) {
    const double slope = 2 * std::numbers::pi * cycle.celsius / to_seconds(cycle.period);
    cycle_celsius_per_s += slope;
    range_celsius += std::min(2 * cycle.celsius, slope * duration_s);
  }

  // The random walk gets this many standard deviations, and rounding a share of each limit.
  constexpr double kWalkDeviationCount = 7;
  constexpr double kUsableShare = 0.98;
  const OscillatorEnvelope envelope;
  const double walk_ppb = kWalkDeviationCount * oscillator.random_walk_ppb;
  const double range_ppb = kUsableShare * envelope.max_baseline_deviation.ppb -
                           walk_ppb * std::sqrt(duration_s) -
                           1e3 * drift_ppm_per_day * duration_s / to_seconds(24h);
  const double coefficient_ppb =
      std::floor(std::min(sampler.draw_choice({300.0, 1000.0}), range_ppb / range_celsius));
  const double slope_ppb_per_s = kUsableShare * envelope.rate_change_limit_ppb_per_s - walk_ppb -
                                 coefficient_ppb * cycle_celsius_per_s;
  const std::chrono::seconds min_time_constant{
      std::lround(coefficient_ppb * step_celsius / slope_ppb_per_s) + 1};
  oscillator.temperature_coefficient_ppm = {-coefficient_ppb / 1e3, coefficient_ppb / 1e3};
  oscillator.thermal_time_constant =
      std::max(sampler.draw_choice({1s, 120s, 120s, 400s}), min_time_constant);
}

void declare_true_delays(double share, sim::Scenario& scenario) {
  Duration shortening{};
  for (const sim::Event& event : scenario.events) {
    if (const auto* change = std::get_if<sim::RouteChange>(&event.effect)) {
      shortening -= std::min({change->forward, change->reverse, Duration{}});
    }
  }
  scenario = sim::declare_min_delays(scenario, share);
  for (sim::Link& link : scenario.links) {
    link.min_delay = std::min(*link.min_delay, link.get_lowest_delay() - shortening);
  }
}

}  // namespace

sim::Scenario generate_scenario(std::uint64_t seed, std::size_t scenario_index,
                                std::size_t host_count, std::optional<double> declared_share) {
  ParameterSampler sampler(seed, sim::RandomStream::kSwarm, scenario_index);
  sim::Scenario scenario{.name = fmt::format("swarm-{}-{}", seed, scenario_index),
                         .seed = sampler.draw_index(INT32_MAX)};
  draw_schedule(sampler, scenario);
  draw_sites(sampler, host_count, scenario);
  draw_servers(sampler, scenario);
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    for (std::size_t other_index = index; other_index < scenario.sites.size(); ++other_index) {
      scenario.links.push_back(draw_link(sampler, index, other_index));
    }
  }
  scenario.events = generate_events(sampler, scenario);
  draw_oscillator(sampler, scenario);
  if (declared_share) {
    declare_true_delays(*declared_share, scenario);
  }
  return scenario;
}

}  // namespace curlew
