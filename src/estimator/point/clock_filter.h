#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "estimator/point/parameters.h"
#include "estimator/point/sample.h"

namespace curlew::point {

/// The local clock minus the counter, as a quadratic function of counter time.
struct Trajectory {
  double time_s = 0;
  double phase_us = 0;
  double slope_ppm = 0;
  double curvature_ppm_per_s = 0;

  [[nodiscard]] double get_phase_us(double at_time_s) const {
    const double elapsed_s = at_time_s - time_s;
    return phase_us + elapsed_s * (slope_ppm + elapsed_s * curvature_ppm_per_s / 2);
  }
  [[nodiscard]] double get_slope_ppm(double at_time_s) const {
    return slope_ppm + (at_time_s - time_s) * curvature_ppm_per_s;
  }
};

void visit_fields(MaybeConst<Trajectory> auto& trajectory, auto& visitor) {
  visitor(trajectory.time_s, trajectory.phase_us, trajectory.slope_ppm,
          trajectory.curvature_ppm_per_s);
}

/// The likelihood of the corrections of the phase in a short range around `correction_us`, times
/// the width of that range.
struct PhaseWeight {
  double correction_us = 0;
  double weight = 0;
};

/// Returns the prior density of `error_us`, relative to that of zero. It is Student's t with 15
/// degrees of freedom: unlike a Gaussian, it cannot underflow.
[[nodiscard]] inline double get_phase_density(double error_us, double variance_us2) {
  return square(square(square(13 * variance_us2 / (13 * variance_us2 + square(error_us)))));
}

/// Fits a Trajectory over a window whose length adapts: an interacting multiple model filter. Its
/// Kalman filters differ only in how fast the curvature may change, so a steady oscillator is
/// averaged over minutes and a temperature step is followed within seconds.
class ClockFilter {
 public:
  static constexpr std::size_t kModelCount = 3;

  ClockFilter(const Parameters& parameters, const Trajectory& trajectory, double slope_error_ppm);

  /// Advances to `time_s`. Without measurements the slope relaxes to the baseline over hours.
  void advance_time(double time_s, double baseline_slope_ppm);

  /// Returns the trajectory near `time_s`, without advancing.
  [[nodiscard]] Trajectory predict_trajectory(double time_s, double baseline_slope_ppm) const;

  /// Adds a measurement of the phase minus get_trajectory() at `time_s`, which may be in the past.
  /// Each model takes the mean and the variance of its posterior, so an ambiguous `likelihood` can
  /// raise the variance.
  void add_likelihood(double time_s, std::span<const PhaseWeight> likelihood);

  /// Adds the standard error `phase_error_us` to the uncertainty of the phase.
  void add_phase_error(double phase_error_us);

  [[nodiscard]] const Trajectory& get_trajectory() const { return trajectory_; }
  [[nodiscard]] double get_phase_variance_us2() const { return get_variance(0); }
  [[nodiscard]] double get_slope_variance_ppm2() const { return get_variance(1); }

 private:
  using Vector = std::array<double, 3>;

  /// `state` is (phase, slope, curvature) minus `trajectory_`.
  struct Model {
    Vector state{};
    std::array<Vector, 3> covariance{};
    double probability = 0;
  };

  void advance_step(double elapsed_s, double baseline_slope_ppm);
  static void move_probability(Model& source, Model& target, double share);
  void recenter_trajectory();
  [[nodiscard]] double get_variance(std::size_t state_index) const;

  const Parameters* parameters_;
  Trajectory trajectory_;
  /// A steady room, the decay of a thermal transient, and its onset.
  std::array<Model, kModelCount> models_{};
};

}  // namespace curlew::point
