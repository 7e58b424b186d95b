#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "bench/sim/random.h"
#include "bench/sim/scenario.h"

// Random functions of time. Each value depends only on the constructor's arguments and the time, so
// copies in different paths, threads and machines agree without sharing state. Times must not be
// negative.

namespace curlew::sim {

/// Returns the value that a standard Gaussian variable exceeds with `probability`, within +-4.
[[nodiscard]] double find_gaussian_threshold(double probability);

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
    double spacing_s;
    double phase;
    double amplitude;
  };

  /// A linear function of time, valid from `start_s` until `end_s`.
  struct Line {
    double start_s = 0;
    double end_s = 0;
    double start_value = 0;
    double slope = 0;

    [[nodiscard]] double get_value(double time_s) const {
      return start_value + slope * (time_s - start_s);
    }
  };

  [[nodiscard]] static Line find_line(const Octave& octave, double time_s);
  [[nodiscard]] static Line sum_lines(std::span<const Octave> octaves, double time_s);

  /// The fastest comes first.
  std::vector<Octave> octaves_;
  /// The sums of the fast, the medium and the slow octaves around the last time.
  std::array<Line, 3> lines_;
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
    if (!last_span_.contains_time(time)) {
      last_index_ = (time + phase_) / mean_interval_;
      last_index_ += time >= get_change_time(last_index_) ? 1 : 0;
      last_span_ = {get_change_time(last_index_ - 1), get_change_time(last_index_)};
    }
    return last_index_;
  }

  [[nodiscard]] ScenarioTime get_change_time(std::int64_t index) const {
    return mean_interval_ * index - phase_ +
           random_.derive_stream(index).draw_duration(mean_interval_);
  }

 private:
  Duration phase_;
  Random random_;
  Duration mean_interval_;
  /// The last result of find_next_index(), and the times for which it holds.
  mutable std::int64_t last_index_ = 0;
  mutable TimeSpan last_span_;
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
