#include "bench/swarm/scenario_generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <numbers>

#include "bench/sim/delay_recording.h"
#include "bench/swarm/condition_generator.h"
#include "bench/swarm/deployment_generator.h"
#include "bench/swarm/event_generator.h"
#include "bench/swarm/recovery_check.h"
#include "estimator/estimator.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSiteCount = 4;
constexpr std::size_t kSimpleSiteCount = 3;

/// Gaussian terms of the frequency must fit into the envelope with this many standard deviations.
constexpr double kDeviationCount = 7;

void draw_schedule(ParameterSampler& sampler, int length_divisor, sim::Scenario& scenario) {
  // The long runs reach stale disks and the full length of the baseline.
  const Duration duration = sampler.draw_bernoulli(0.03) ? sampler.draw_magnitude(2h, 8h)
                                                         : sampler.draw_magnitude(20min, 90min);
  scenario.duration = std::chrono::round<std::chrono::minutes>(duration / length_divisor);
  // A false leap flag matters only at the end of a month.
  constexpr UnixTime kMonthEnd = std::chrono::sys_days{2027y / 7 / 1};
  constexpr UnixTime kEraRollover = std::chrono::sys_days{2036y / 2 / 7} + 6h + 28min + 16s;
  const auto offset =
      std::chrono::floor<std::chrono::seconds>(sampler.draw_duration(scenario.duration));
  scenario.start_time =
      sampler.draw_choice({scenario.start_time, kMonthEnd - offset, kEraRollover - offset});
}

void draw_sites(ParameterSampler& sampler, std::size_t site_count, std::size_t host_count,
                sim::Scenario& scenario) {
  const std::size_t background_count = sampler.draw_choice({0, 200, 1000});
  for (std::size_t index = 0; index < site_count; ++index) {
    scenario.sites.push_back({std::string(1, static_cast<char>('a' + index)),
                              index < host_count ? 1U : 0U, background_count});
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
      server.offset =
          sampler.draw_optional(0.3, sampler.draw_sign(sampler.draw_magnitude(1us, 300us)));
      server.min_dispersion = sampler.draw_optional(0.1, sampler.draw_magnitude(20us, 1ms));
      server.fine_root_distance = sampler.draw_bernoulli(0.5);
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

/// The part of the oscillator envelope that some terms of the frequency need.
struct EnvelopeUsage {
  double range_ppb = 0;
  double slope_ppb_per_s = 0;
};

/// Divides a fixed slope among a random subset of the four terms.
EnvelopeUsage draw_crystal_noise(ParameterSampler& sampler, sim::Scenario& scenario) {
  constexpr double kSlopePpbPerSecond = 36;
  sim::OscillatorSettings& oscillator = scenario.oscillator;
  const std::vector<std::size_t> term_indexes = sampler.draw_subset(4);
  const auto get_slope_ppb_per_s = [&](std::size_t term_index) {
    return sim::selects_index(term_indexes, term_index)
               ? kSlopePpbPerSecond / static_cast<double>(term_indexes.size())
               : 0;
  };
  // In one second, flicker noise changes by less than half of its standard deviation, as an RMS.
  oscillator.flicker_ppb = std::floor(2 * get_slope_ppb_per_s(0) / kDeviationCount);
  oscillator.jump_ppm = get_slope_ppb_per_s(1) / 1e3;
  // Two dips can overlap.
  oscillator.dip_duration = 90s;
  oscillator.dip_ppm = std::floor(get_slope_ppb_per_s(2) * to_seconds(oscillator.dip_duration) /
                                  (2 * std::numbers::pi)) /
                       1e3;
  oscillator.load_time_constant = sampler.draw_choice({15s, 60s});
  const double load_step_ppm =
      get_slope_ppb_per_s(3) * to_seconds(oscillator.load_time_constant) / 1e3;
  oscillator.load_step_ppm = {0 - load_step_ppm, load_step_ppm};
  const double jump_count =
      2 + to_seconds(scenario.duration) / to_seconds(oscillator.jump_interval);
  return {2 * kDeviationCount * oscillator.flicker_ppb +
              1e3 * (kDeviationCount * oscillator.jump_ppm * std::sqrt(jump_count / 3) +
                     4 * oscillator.dip_ppm + load_step_ppm),
          kSlopePpbPerSecond};
}

/// Draws an oscillator, and then fits it into the envelope under the scenario's temperature steps.
void draw_oscillator(ParameterSampler& sampler, bool has_noise, sim::Scenario& scenario) {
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

  const EnvelopeUsage noise = has_noise ? draw_crystal_noise(sampler, scenario) : EnvelopeUsage{};
  // The rest of each limit is left for rounding.
  constexpr double kUsableShare = 0.98;
  const OscillatorEnvelope envelope;
  const double walk_ppb = kDeviationCount * oscillator.random_walk_ppb;
  const double range_ppb = kUsableShare * envelope.max_baseline_deviation.ppb - noise.range_ppb -
                           walk_ppb * std::sqrt(duration_s) -
                           1e3 * drift_ppm_per_day * duration_s / to_seconds(24h);
  const double coefficient_ppb =
      std::floor(std::min(sampler.draw_choice({300.0, 1000.0}), range_ppb / range_celsius));
  const double slope_ppb_per_s = kUsableShare * envelope.rate_change_limit_ppb_per_s -
                                 noise.slope_ppb_per_s - walk_ppb -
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

void draw_host_settings(ParameterSampler& sampler, sim::Scenario& scenario) {
  if (sampler.draw_bernoulli(0.15)) {
    scenario.poll_interval = sampler.draw_choice<Duration>({250ms, 2s, 4s, 16s});
  }
  if (sampler.draw_bernoulli(0.15)) {
    scenario.min_poll_interval = sampler.draw_choice<Duration>({100ms, scenario.poll_interval});
  }
  if (sampler.draw_bernoulli(0.15)) {
    std::size_t liar_limit = kMaxServerCount;
    for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
      liar_limit = std::min(liar_limit, scenario.get_liar_limit(index));
    }
    scenario.tolerated_liars = sampler.draw_index(liar_limit + 1);
  }
  scenario.load_interval = sampler.draw_magnitude(20s, 20min);
}

/// Returns the servers whose declarations may now be too large.
std::vector<std::size_t> draw_false_declarations(ParameterSampler& sampler,
                                                 sim::Scenario& scenario) {
  std::vector<std::size_t> liars = draw_liars(sampler, scenario);
  liars.resize(sampler.draw_index(liars.size() + 1));
  // With a negative error in the other direction, no round trip disproves the declaration.
  const Duration excess = sampler.draw_magnitude(3us, 1ms);
  MinDelays error{excess, excess * sampler.draw_choice({-1, -1, 0, 1})};
  if (sampler.draw_bernoulli(0.5)) {
    std::swap(error.forward, error.reverse);
  }
  for (const std::size_t index : liars) {
    scenario.servers[index].declaration_error = error;
  }
  return liars;
}

void draw_general_scenario(ParameterSampler& sampler, bool is_declared, NearSources sources,
                           GeneratedScenario& generated) {
  sim::Scenario& scenario = generated.scenario;
  // Each relay costs as much as a host.
  draw_schedule(sampler, sources.has_relays ? 2 : 1, scenario);
  draw_servers(sampler, scenario);
  draw_near_sources(sampler, sources, scenario);
  draw_host_settings(sampler, scenario);
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    for (std::size_t other_index = index; other_index < scenario.sites.size(); ++other_index) {
      scenario.links.push_back(draw_link(sampler, index, other_index));
    }
  }
  if (sampler.draw_bernoulli(0.08)) {
    sim::Link& link = scenario.links[sampler.draw_index(scenario.links.size())];
    link.recorded_delays = scenario.name + "-delays.csv";
    generated.recorded_delays = generate_delay_recording(sampler, link);
    CsvReader reader =
        CsvReader::open_text(link.recorded_delays, generated.recorded_delays).value();
    link.recording =
        std::make_shared<sim::DelayRecording>(sim::DelayRecording::read_rows(reader).value());
  }
  if (sampler.draw_bernoulli(0.5)) {
    scenario.events = generate_conditions(sampler);
  }
  FaultLimits limits{.end_time = scenario.duration};
  if (is_declared && sampler.draw_bernoulli(0.5)) {
    limits.permanent_liars = draw_false_declarations(sampler, scenario);
  }
  std::ranges::copy(generate_events(sampler, scenario, limits),
                    std::back_inserter(scenario.events));
  draw_oscillator(sampler, sampler.draw_bernoulli(0.4), scenario);
}

/// Gives each site two servers, and joins the sites with links like those of the shipped scenarios.
void draw_simple_network(ParameterSampler& sampler, sim::Scenario& scenario) {
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    for (const char* suffix : {"1", "2"}) {
      scenario.servers.push_back(
          {.name = scenario.sites[index].name + suffix, .site_index = index});
    }
    scenario.links.push_back({.site_indexes = {index, index}, .delay = 20us, .queue_mean = 10us});
    for (std::size_t other_index = 0; other_index < index; ++other_index) {
      scenario.links.push_back({.site_indexes = {other_index, index},
                                .delay = sampler.draw_magnitude(150us, 350us),
                                .utilization = 0.5,
                                .queue_mean = 50us});
    }
  }
}

void draw_recovery_scenario(ParameterSampler& sampler, sim::Scenario& scenario) {
  draw_simple_network(sampler, scenario);
  // A short span puts all faults into the first start.
  const Duration fault_span = std::chrono::round<std::chrono::seconds>(
      sampler.draw_magnitude(sampler.draw_choice({5s, 600s}), 1h));
  scenario.duration = fault_span + 2 * kRecoveryTime;
  scenario.events = generate_events(sampler, scenario, {.end_time = fault_span});
  draw_oscillator(sampler, false, scenario);
}

void draw_opposite_ramps_scenario(ParameterSampler& sampler, sim::Scenario& scenario) {
  draw_simple_network(sampler, scenario);
  const Duration standing = sampler.draw_magnitude(100us, 450us);
  const Duration ramp = sampler.draw_magnitude(30s, 15min);
  const sim::ScenarioTime step_time = sampler.draw_magnitude(2min, 10min);
  const Duration hold_time = sampler.draw_magnitude(20s, 10min);
  const auto directions = sampler.draw_permutation(2);
  scenario.duration = step_time + hold_time + ramp + 5min;
  scenario.events = {
      {.effect = sim::Congestion{.direction = static_cast<sim::Direction>(directions[0]),
                                 .standing = standing,
                                 .drain = ramp},
       .at = step_time,
       .duration = hold_time + ramp},
      {.effect = sim::Congestion{.direction = static_cast<sim::Direction>(directions[1]),
                                 .standing = standing,
                                 .fill = ramp},
       .at = step_time + hold_time}};
}

}  // namespace

GeneratedScenario generate_scenario(std::uint64_t seed, std::size_t scenario_index,
                                    std::size_t host_count, std::optional<double> declared_share,
                                    NearSources sources) {
  ParameterSampler sampler(seed, sim::RandomStream::kSwarm, scenario_index);
  GeneratedScenario generated{.scenario = {.name = fmt::format("swarm-{}-{}", seed, scenario_index),
                                           .seed = sampler.draw_index(INT32_MAX)}};
  sim::Scenario& scenario = generated.scenario;
  if (const double share = sampler.draw_optional(0.25, sampler.draw_choice({0.5, 0.94, 1.0}));
      !declared_share && share > 0) {
    declared_share = share;
  }
  const bool has_only_ntp = sources == NearSources{};
  if (has_only_ntp && sampler.draw_bernoulli(0.15)) {
    generated.family = ScenarioFamily::kRecovery;
    draw_sites(sampler, kSimpleSiteCount, host_count, scenario);
    draw_recovery_scenario(sampler, scenario);
  } else if (has_only_ntp && sampler.draw_bernoulli(0.02) && !declared_share) {
    generated.family = ScenarioFamily::kOppositeRamps;
    draw_sites(sampler, kSimpleSiteCount, host_count, scenario);
    draw_opposite_ramps_scenario(sampler, scenario);
  } else {
    draw_sites(sampler, 1 + sampler.draw_index(std::min(kMaxSiteCount, host_count)), host_count,
               scenario);
    draw_general_scenario(sampler, declared_share.has_value(), sources, generated);
  }
  draw_deployment(sampler, scenario);
  if (declared_share) {
    declare_true_delays(*declared_share, scenario);
  }
  if (sources.has_relays) {
    draw_relay_settings(sampler, scenario);
  }
  remove_ineffective_selectors(scenario);
  return generated;
}

}  // namespace curlew
