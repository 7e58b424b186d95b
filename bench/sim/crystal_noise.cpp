#include "bench/sim/crystal_noise.h"

#include <chrono>
#include <cmath>
#include <numbers>

namespace curlew::sim {
namespace {

/// The random walk dominates on longer time scales.
constexpr Duration kFlickerCorrelationTime = std::chrono::hours{2};

}  // namespace

bool CrystalNoise::is_enabled(const OscillatorSettings& settings) {
  return settings.flicker_ppb > 0 || settings.jump_ppm > 0 || settings.dip_ppm > 0 ||
         settings.load_step_ppm.low != 0 || settings.load_step_ppm.high != 0;
}

CrystalNoise::CrystalNoise(const Scenario& scenario, std::size_t host_index)
    : settings_(&scenario.oscillator),
      random_(scenario.seed, RandomStream::kCrystalNoise, host_index),
      flicker_(Random(scenario.seed, RandomStream::kCrystalNoise, host_index, 1), 1,
               kFlickerCorrelationTime),
      jumps_(Random(scenario.seed, RandomStream::kCrystalNoise, host_index, 2),
             settings_->jump_interval),
      dips_(Random(scenario.seed, RandomStream::kCrystalNoise, host_index, 3),
            settings_->dip_interval),
      dip_depths_(scenario.seed, RandomStream::kCrystalNoise, host_index, 4),
      load_(scenario, host_index),
      next_jump_index_(jumps_.find_next_index({})),
      load_step_ppm_(
          random_.draw_uniform(settings_->load_step_ppm.low, settings_->load_step_ppm.high)),
      load_gain_(-std::expm1(-1 / to_seconds(settings_->load_time_constant))) {}

double CrystalNoise::draw_error_ppm(ScenarioTime time) {
  // At most one jump a second, so that jump_ppm limits the frequency's slope.
  if (time >= jumps_.get_change_time(next_jump_index_)) {
    ++next_jump_index_;
    jump_total_ppm_ += random_.draw_uniform(-settings_->jump_ppm, settings_->jump_ppm);
  }
  lagged_load_ += load_gain_ * ((load_.is_busy(time) ? 1 : 0) - lagged_load_);
  return 1e-3 * settings_->flicker_ppb * flicker_.get_value(time) + jump_total_ppm_ +
         compute_dips_ppm(time) + load_step_ppm_ * lagged_load_;
}

double CrystalNoise::compute_dips_ppm(ScenarioTime time) const {
  double total_ppm = 0;
  // dip_duration is at most dip_interval, so only the last two dips can be in progress.
  const std::int64_t next_index = dips_.find_next_index(time);
  for (const std::int64_t index : {next_index - 2, next_index - 1}) {
    const double progress =
        to_seconds(time - dips_.get_change_time(index)) / to_seconds(settings_->dip_duration);
    if (progress < 1) {
      total_ppm +=
          dip_depths_.derive_stream(index).draw_uniform(-settings_->dip_ppm, settings_->dip_ppm) *
          std::pow(std::sin(std::numbers::pi * progress), 2);
    }
  }
  return total_ppm;
}

}  // namespace curlew::sim
