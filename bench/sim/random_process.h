#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bench/sim/random.h"
#include "bench/sim/scenario.h"

// Random functions of time. Each value depends only on the constructor's arguments and the time, so
// copies in different paths, threads and machines agree without sharing state. Times must not be
// negative.

namespace curlew::sim {

/// Noise with mean 0 and variance 1 that is close to Gaussian. Its power spectrum is
/// 1 / f^`spectral_exponent` on time scales from one second to `correlation_time`.
class ColoredNoise {
 public:
  ColoredNoise(Random random, double spectral_exponent, Duration correlation_time);

  double get_value(ScenarioTime time);

 private:
  /// Interpolates linearly between independent Gaussian values at evenly spaced knots.
  struct Octave {
    Random random;
    double knots_per_second;
    double phase;
    double amplitude;
    std::int64_t knot_index = -2;
    double start_value = 0;
    double end_value = 0;
  };

  std::vector<Octave> octaves_;
};

/// Changes once in each `mean_interval`, at a uniform instant, so intervals vary from zero to twice
/// the mean.
class ChangeProcess {
 public:
  ChangeProcess(Random random, Duration mean_interval)
      : phase_(random.draw_duration(mean_interval)),
        random_(random),
        mean_interval_(mean_interval) {}

  /// Returns the index of the first change after `time`.
  [[nodiscard]] std::int64_t find_next_index(ScenarioTime time) const {
    const std::int64_t index = (time + phase_) / mean_interval_;
    return index + (time >= get_change_time(index) ? 1 : 0);
  }

  [[nodiscard]] ScenarioTime get_change_time(std::int64_t index) const {
    return mean_interval_ * index - phase_ +
           random_.derive_stream(index).draw_duration(mean_interval_);
  }

 private:
  Duration phase_;
  Random random_;
  Duration mean_interval_;
};

/// Alternates a host between idle and busy. Its paths and its crystal see the same state.
class HostLoad {
 public:
  HostLoad(const Scenario& scenario, std::size_t host_index);

  [[nodiscard]] bool is_busy(ScenarioTime time) const {
    return changes_.find_next_index(time) % 2 == busy_parity_;
  }

 private:
  ChangeProcess changes_;
  std::int64_t busy_parity_;
};

}  // namespace curlew::sim
