#include "bench/sim/random_process.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <numbers>

namespace curlew::sim {
namespace {

/// A lookup is cheaper than Random::draw_gaussian(), and the sum of the octaves has tails.
const auto gaussian_quantiles = [] {
  std::array<float, 1024> quantiles{};
  for (std::size_t index = 0; index < quantiles.size(); ++index) {
    quantiles[index] = static_cast<float>(
        find_gaussian_threshold((static_cast<double>(index) + 0.5) / quantiles.size()));
  }
  return quantiles;
}();

}  // namespace

double find_gaussian_threshold(double probability) {
  constexpr int kBisectionCount = 16;
  double threshold = 0;
  double step = 4;
  for (int count = 0; count < kBisectionCount; ++count) {
    step /= 2;
    threshold += std::erfc(threshold / std::numbers::sqrt2) / 2 > probability ? step : -step;
  }
  return threshold;
}

ColoredNoise::ColoredNoise(Random random, double spectral_exponent, Duration correlation_time) {
  // The mean variance of a linear interpolation between independent values with variance 1.
  constexpr double kInterpolatedVariance = 2.0 / 3;
  double variance = 0;
  for (Duration spacing = std::chrono::seconds{1}; spacing <= correlation_time; spacing *= 2) {
    const double amplitude = std::pow(to_seconds(spacing), (spectral_exponent - 1) / 2);
    octaves_.push_back(
        {random.derive_stream(0), to_seconds(spacing), random.draw_uniform(), amplitude});
    variance += kInterpolatedVariance * amplitude * amplitude;
  }
  for (Octave& octave : octaves_) {
    octave.amplitude /= std::sqrt(variance);
  }
}

double ColoredNoise::get_value(ScenarioTime time) {
  // Where each sum ends. The later ones rarely change between two packets.
  const std::array<std::size_t, 3> end_indexes{3, 6, octaves_.size()};
  const double time_s = to_seconds(time);
  double total = 0;
  std::span<const Octave> octaves = octaves_;
  for (std::size_t index = 0, start_index = 0; start_index < octaves.size(); ++index) {
    const std::size_t end_index = std::min(end_indexes[index], octaves.size());
    Line& line = lines_[index];
    if (time_s < line.start_s || time_s >= line.end_s) {
      line = sum_lines(octaves.subspan(start_index, end_index - start_index), time_s);
    }
    total += line.get_value(time_s);
    start_index = end_index;
  }
  return total;
}

ColoredNoise::Line ColoredNoise::find_line(const Octave& octave, double time_s) {
  const auto index = static_cast<std::int64_t>(time_s / octave.spacing_s + octave.phase);
  const auto get_knot = [&](std::int64_t knot_index) {
    return octave.amplitude *
           gaussian_quantiles[octave.random.derive_bits(knot_index) % gaussian_quantiles.size()];
  };
  const double start_s = (static_cast<double>(index) - octave.phase) * octave.spacing_s;
  const double start_value = get_knot(index);
  return {start_s, start_s + octave.spacing_s, start_value,
          (get_knot(index + 1) - start_value) / octave.spacing_s};
}

ColoredNoise::Line ColoredNoise::sum_lines(std::span<const Octave> octaves, double time_s) {
  Line sum = find_line(octaves.front(), time_s);
  for (const Octave& octave : octaves.subspan(1)) {
    const Line line = find_line(octave, time_s);
    const double start_s = std::max(sum.start_s, line.start_s);
    sum = {start_s, std::min(sum.end_s, line.end_s),
           sum.get_value(start_s) + line.get_value(start_s), sum.slope + line.slope};
  }
  return sum;
}

HostLoad::HostLoad(const Scenario& scenario, std::size_t host_index)
    : changes_(Random(scenario.seed, RandomStream::kHostLoad, host_index), scenario.load_interval),
      busy_parity_(Random(scenario.seed, RandomStream::kHostLoad, host_index, 1).draw_bernoulli(0.5)
                       ? 1
                       : 0) {}

}  // namespace curlew::sim
