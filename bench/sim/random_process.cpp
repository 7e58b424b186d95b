#include "bench/sim/random_process.h"

#include <chrono>
#include <cmath>

namespace curlew::sim {

ColoredNoise::ColoredNoise(Random random, double spectral_exponent, Duration correlation_time) {
  // The mean variance of a linear interpolation between independent values with variance 1.
  constexpr double kInterpolatedVariance = 2.0 / 3;
  double variance = 0;
  for (Duration spacing = std::chrono::seconds{1}; spacing <= correlation_time; spacing *= 2) {
    const double amplitude = std::pow(to_seconds(spacing), (spectral_exponent - 1) / 2);
    octaves_.push_back(
        {random.derive_stream(0), 1 / to_seconds(spacing), random.draw_uniform(), amplitude});
    variance += kInterpolatedVariance * amplitude * amplitude;
  }
  for (Octave& octave : octaves_) {
    octave.amplitude /= std::sqrt(variance);
  }
}

double ColoredNoise::get_value(ScenarioTime time) {
  const double time_s = to_seconds(time);
  double total = 0;
  for (Octave& octave : octaves_) {
    const auto get_knot = [&](std::int64_t index) {
      return octave.amplitude * octave.random.derive_stream(index).draw_gaussian();
    };
    const double position = time_s * octave.knots_per_second + octave.phase;
    const auto index = static_cast<std::int64_t>(position);
    if (index != octave.knot_index) {
      octave.start_value = index == octave.knot_index + 1 ? octave.end_value : get_knot(index);
      octave.end_value = get_knot(index + 1);
      octave.knot_index = index;
    }
    total += octave.start_value +
             (position - static_cast<double>(index)) * (octave.end_value - octave.start_value);
  }
  return total;
}

HostLoad::HostLoad(const Scenario& scenario, std::size_t host_index)
    : changes_(Random(scenario.seed, RandomStream::kHostLoad, host_index), scenario.load_interval),
      busy_parity_(Random(scenario.seed, RandomStream::kHostLoad, host_index, 1).draw_bernoulli(0.5)
                       ? 1
                       : 0) {}

}  // namespace curlew::sim
