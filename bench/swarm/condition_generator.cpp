#include "bench/swarm/condition_generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <chrono>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using namespace sim;

constexpr std::size_t kMaxDelayConditionCount = 5;

DelayPlacement draw_placement(ParameterSampler& sampler) {
  return {.direction =
              sampler.draw_choice({Direction::kBoth, sampler.draw_enumerator(Direction::kEither)}),
          .scope = sampler.draw_optional(0.7, sampler.draw_enumerator(DelayScope::kPath)),
          .load = sampler.draw_optional(0.5, sampler.draw_enumerator(LoadSelector::kIdle))};
}

DurationRange draw_range(ParameterSampler& sampler, Duration min_high, Duration max_high) {
  const Duration high = sampler.draw_magnitude(min_high, max_high);
  return {high / sampler.draw_choice({1, 5, 20}), high};
}

Multipath draw_multipath(ParameterSampler& sampler) {
  Multipath multipath{.placement = draw_placement(sampler),
                      .extra_delay = draw_range(sampler, 3us, 500us),
                      .member_count = sampler.draw_choice<std::size_t>({2, 4, 16}),
                      .balancing = sampler.draw_enumerator(Balancing::kPacket)};
  if (multipath.balancing == Balancing::kFlow && sampler.draw_bernoulli(0.8)) {
    multipath.rehash_interval = sampler.draw_magnitude(10s, 30min);
  }
  return multipath;
}

Latency draw_latency(ParameterSampler& sampler) {
  Latency latency{.placement = draw_placement(sampler),
                  .delay = draw_range(sampler, 5us, 300us),
                  .distribution = sampler.draw_enumerator(LatencyDistribution::kTimer),
                  .spread = sampler.draw_choice({0.02, 0.1, 0.25, 0.6, 1.2}),
                  .probability = sampler.draw_choice({0.3, 0.9, 0.98, 1.0, 1.0})};
  if (sampler.draw_bernoulli(0.15)) {
    latency.decay_time = sampler.draw_magnitude(30s, 30min);
    latency.buffer = 5 * latency.delay.high;
  }
  return latency;
}

}  // namespace

Effect draw_delay_effect(ParameterSampler& sampler) {
  return sampler.draw_choice<Effect>(
      {CorrelatedQueue{.placement = draw_placement(sampler),
                       .scale = draw_range(sampler, 5us, 400us),
                       .utilization = sampler.draw_choice({0.2, 0.5, 0.5, 0.85, 0.97}),
                       .spectral_exponent = sampler.draw_choice({0.5, 0.8, 1.3, 1.8, 2.0}),
                       .correlation_time = sampler.draw_magnitude(30s, 2h),
                       .spread = sampler.draw_choice({0.1, 0.25, 0.5})},
       TcpFlow{.placement = draw_placement(sampler),
               .buffer = draw_range(sampler, 50us, 3ms),
               .period = draw_range(sampler, 50ms, 2min),
               .min_fill = sampler.draw_choice({0.0, 0.2, 0.5})},
       draw_multipath(sampler), draw_latency(sampler)});
}

std::vector<Event> generate_conditions(ParameterSampler& sampler) {
  std::vector<Event> conditions;
  for (std::size_t count = 1 + sampler.draw_index(kMaxDelayConditionCount); count > 0; --count) {
    conditions.push_back(
        {.effect = draw_delay_effect(sampler),
         .links = sampler.draw_optional(0.4, sampler.draw_enumerator(LinkSelector::kRemote)),
         .is_condition = true});
  }
  if (sampler.draw_bernoulli(0.4)) {
    const double rate_ppm = sampler.draw_choice({0.1, 1.0, 1.0, 15.0});
    conditions.push_back(
        {.effect = ServerHoldover{rate_ppm, sampler.draw_choice({0.1, std::min(rate_ppm, 1.0)}),
                                  sampler.draw_magnitude(1s, 64s)},
         .is_condition = true});
  }
  return conditions;
}

std::string generate_delay_recording(ParameterSampler& sampler, const Link& link) {
  constexpr std::size_t kSeriesCount = 3;
  constexpr double kRowsPerSecond = 12;
  struct Buffer {
    bool is_filling = false;
    double fill = 0;
  };
  std::array<Buffer, 2> buffers;
  const double buffer_us = sampler.draw_magnitude(50, 3000);
  const double switch_probability = sampler.draw_magnitude(0.001, 0.2);
  const double fill_step = sampler.draw_magnitude(0.02, 1);
  const std::size_t row_count = 1000 + sampler.draw_index(10'000);
  std::string text = "send_time_s,server_index,forward_us,reverse_us";
  for (std::size_t index = 0; index < row_count; ++index) {
    text += fmt::format("\n{:.3f},{}", static_cast<double>(index) / kRowsPerSecond,
                        index % kSeriesCount);
    for (Buffer& buffer : buffers) {
      buffer.is_filling ^= sampler.draw_bernoulli(switch_probability);
      buffer.fill = std::max(
          0.0, buffer.fill + sampler.draw_uniform(0, buffer.is_filling ? fill_step : -fill_step));
      text += ',';
      if (buffer.fill > 1) {
        // The packet is lost, and the senders halve their windows.
        buffer.fill /= 2;
      } else {
        text +=
            fmt::format("{:.3f}", to_microseconds(link.delay) + buffer.fill * buffer_us +
                                      to_microseconds(link.jitter) * sampler.draw_exponential());
      }
    }
  }
  return text + '\n';
}

}  // namespace curlew
