#include "bench/sim/oscillator.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace curlew::sim {
namespace {

/// Keeps the phase increasing and invertible however many events overlap.
constexpr double kMaxFrequencyError = 0.1;

double draw_from_range(Random& random, UniformRange range) {
  return random.draw_uniform(range.low, range.high);
}

}  // namespace

Oscillator::Oscillator(const Scenario& scenario, std::size_t host_index)
    : settings_(&scenario.oscillator),
      random_(scenario.seed, RandomStream::kOscillator, host_index),
      base_error_ppm_(draw_from_range(random_, settings_->frequency_error_ppm)),
      drift_ppm_per_day_(draw_from_range(random_, settings_->drift_ppm_per_day)),
      temperature_coefficient_ppm_(
          draw_from_range(random_, settings_->temperature_coefficient_ppm)),
      timeline_(scenario, [&scenario, host_index](const Event& event) {
        return event.has_kind<TemperatureStep, FrequencyStep>() &&
               scenario.is_host_selected(event, host_index);
      }) {
  for (const TemperatureCycle& cycle : settings_->temperature_cycles) {
    const double angle =
        2 * std::numbers::pi * to_seconds(kSegmentLength) / to_seconds(cycle.period);
    cycles_.push_back(
        {cycle.celsius * std::polar(1.0, random_.draw_angle()), std::polar(1.0, angle)});
  }
  if (CrystalNoise::is_enabled(*settings_)) {
    noise_.emplace(scenario, host_index);
  }
  seek_events(end_time_);
  frequency_error_ = draw_frequency_error();
}

ScenarioTime Oscillator::find_time(Duration phase, ScenarioTime now) {
  const Segment& segment = get_segment(now);
  while (to_nanoseconds(phase - (segment.start + kSegmentLength)) >= segment.end_phase_error_ns) {
    get_segment(segment.start + kSegmentLength);
  }
  // Solves the segment's quadratic, in the form that is stable for a small slope. Below
  // kMaxLinearChange, the first-order solution is within 0.05 ns and needs no square root.
  constexpr double kMaxLinearChange = 1e-5;
  const double period = 1 / (1 + segment.frequency_error);
  const double linear_ns =
      std::max(0.0, to_nanoseconds(phase - segment.start) - segment.phase_error_ns) * period;
  const double change = segment.frequency_slope_per_ns * period * linear_ns;
  const double elapsed_ns = std::abs(change) < kMaxLinearChange
                                ? linear_ns * (1 - change / 2)
                                : 2 * linear_ns / (1 + std::sqrt(1 + 2 * change));
  return std::max(now, segment.start + Duration{static_cast<std::int64_t>(elapsed_ns) + 1});
}

void Oscillator::discard_history(ScenarioTime time) {
  const ScenarioTime new_start_time = get_segment(time).start;
  segments_.erase(segments_.begin(),
                  segments_.begin() + (new_start_time - start_time_) / kSegmentLength);
  start_time_ = new_start_time;
}

const Oscillator::Segment& Oscillator::find_segment(ScenarioTime time) {
  while (time >= end_time_) [[unlikely]] {
      append_segment();
    }
  return segments_[static_cast<std::size_t>((time - start_time_).count()) / kSegmentLength.count()];
}

void Oscillator::append_segment() {
  Segment segment{end_time_, phase_error_ns_, frequency_error_, 0};
  end_time_ += kSegmentLength;
  advance_temperature({segment.start, end_time_});
  base_error_ppm_ += settings_->random_walk_ppb * 1e-3 * random_.draw_gaussian();
  frequency_error_ = draw_frequency_error();
  segment.frequency_slope_per_ns =
      (frequency_error_ - segment.frequency_error) / to_nanoseconds(kSegmentLength);
  phase_error_ns_ = segment.end_phase_error_ns = segment.get_phase_error_ns(end_time_);
  segments_.push_back(segment);
}

void Oscillator::advance_temperature(TimeSpan span) {
  for (Cycle& cycle : cycles_) {
    cycle.celsius *= cycle.rotation;
  }
  // Ending the decay here avoids an exp() per segment, and denormal numbers.
  constexpr double kNegligibleCelsius = 1e-9;
  const double time_constant_s = to_seconds(settings_->thermal_time_constant);
  for (ScenarioTime time = span.start; time < span.end;) {
    const ScenarioTime next_time = std::min(span.end, timeline_.get_next_change_time());
    const double difference = lagged_step_celsius_ - ambient_step_celsius_;
    lagged_step_celsius_ = ambient_step_celsius_;
    if (std::abs(difference) > kNegligibleCelsius && time_constant_s > 0) {
      lagged_step_celsius_ +=
          difference * std::exp(-to_seconds(next_time - time) / time_constant_s);
    }
    time = next_time;
    seek_events(time);
  }
}

void Oscillator::seek_events(ScenarioTime time) {
  if (!timeline_.seek_time(time)) {
    return;
  }
  ambient_step_celsius_ = 0;
  frequency_step_ppm_ = 0;
  for (const ActiveEvent& active : timeline_.get_active_events()) {
    if (const auto* step = std::get_if<TemperatureStep>(&active.event->effect)) {
      ambient_step_celsius_ += step->celsius;
    } else {
      frequency_step_ppm_ += std::get<FrequencyStep>(active.event->effect).ppm;
    }
  }
}

double Oscillator::draw_frequency_error() {
  double celsius = lagged_step_celsius_;
  for (const Cycle& cycle : cycles_) {
    celsius += cycle.celsius.imag();
  }
  constexpr double kDaysPerSecond = 1 / to_seconds(std::chrono::days{1});
  const double error_ppm = base_error_ppm_ + frequency_step_ppm_ +
                           drift_ppm_per_day_ * to_seconds(end_time_) * kDaysPerSecond +
                           temperature_coefficient_ppm_ * celsius +
                           (noise_ ? noise_->draw_error_ppm(end_time_) : 0);
  return std::clamp(error_ppm * 1e-6, -kMaxFrequencyError, kMaxFrequencyError);
}

}  // namespace curlew::sim
