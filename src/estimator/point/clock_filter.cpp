#include "estimator/point/clock_filter.h"

#include <algorithm>
#include <cmath>

namespace curlew::point {
namespace {

using ModelValues = std::array<double, ClockFilter::kModelCount>;

/// A host often starts while it is still warming up.
constexpr ModelValues kInitialProbabilities{0.8, 0.15, 0.05};
constexpr double kInitialCurvatureErrorPpmPerS = 0.003;
/// A gap is crossed in steps that are short against the time constants and the transition rates.
constexpr double kMaxStepS = 11;
constexpr double kMaxStepCount = 256;
/// These keep each model usable if the likelihood is too coarse for it, or excludes it.
constexpr double kMinVarianceUs2 = 1e-4;
constexpr double kMinVarianceRatio = 1e-3;
constexpr double kMinProbability = 1e-100;

/// Returns the share of a quantity that decays in `ratio` time constants, to first order.
double get_decayed_share(double ratio) { return ratio / (1 + ratio); }

double compute_dot_product(const std::array<double, 3>& left, const std::array<double, 3>& right) {
  return left[0] * right[0] + left[1] * right[1] + left[2] * right[2];
}

}  // namespace

ClockFilter::ClockFilter(const Parameters& parameters, const Trajectory& trajectory,
                         double slope_error_ppm)
    : parameters_(&parameters), trajectory_(trajectory) {
  for (std::size_t index = 0; index < kModelCount; ++index) {
    models_[index].covariance[0][0] = square(parameters.min_noise_us);
    models_[index].covariance[1][1] = square(slope_error_ppm);
    models_[index].covariance[2][2] = square(kInitialCurvatureErrorPpmPerS);
    models_[index].probability = kInitialProbabilities[index];
  }
}

void ClockFilter::advance_time(double time_s, double baseline_slope_ppm) {
  const double elapsed_s = time_s - trajectory_.time_s;
  const int step_count =
      static_cast<int>(std::clamp(std::ceil(elapsed_s / kMaxStepS), 0.0, kMaxStepCount));
  for (int step = 0; step < step_count; ++step) {
    advance_step(elapsed_s / step_count, baseline_slope_ppm);
  }
}

Trajectory ClockFilter::predict_trajectory(double time_s, double baseline_slope_ppm) const {
  // The decay of the curvature is negligible for a few steps.
  if (time_s - trajectory_.time_s < 2 * kMaxStepS) {
    return trajectory_;
  }
  ClockFilter advanced = *this;
  advanced.advance_time(time_s, baseline_slope_ppm);
  return advanced.trajectory_;
}

void ClockFilter::advance_step(double elapsed_s, double baseline_slope_ppm) {
  const Parameters& parameters = *parameters_;
  auto& [steady, decay, onset] = models_;
  const double transient_share = get_decayed_share(parameters.transient_rate_per_s * elapsed_s);
  move_probability(steady, onset, transient_share);
  move_probability(decay, onset, transient_share);
  move_probability(decay, steady, transient_share);
  move_probability(onset, decay, get_decayed_share(parameters.onset_end_rate_per_s * elapsed_s));

  const double retention = 1 - get_decayed_share(elapsed_s / parameters.curvature_decay_s);
  const auto propagate = [&](double& phase, double& slope, double& curvature) {
    curvature *= retention;
    phase += elapsed_s * (slope + elapsed_s * curvature / 2);
    slope += elapsed_s * curvature;
  };
  trajectory_.time_s += elapsed_s;
  propagate(trajectory_.phase_us, trajectory_.slope_ppm, trajectory_.curvature_ppm_per_s);
  trajectory_.slope_ppm += (baseline_slope_ppm - trajectory_.slope_ppm) *
                           get_decayed_share(elapsed_s / parameters.slope_decay_s);

  const ModelValues curvature_walks{parameters.steady_curvature_walk,
                                    parameters.decay_curvature_walk,
                                    parameters.onset_curvature_walk};
  for (std::size_t index = 0; index < kModelCount; ++index) {
    auto& [state, covariance, probability] = models_[index];
    propagate(state[0], state[1], state[2]);
    for (Vector& row : covariance) {
      propagate(row[0], row[1], row[2]);
    }
    for (std::size_t column = 0; column < 3; ++column) {
      propagate(covariance[0][column], covariance[1][column], covariance[2][column]);
    }
    covariance[2][2] += square(curvature_walks[index]) * elapsed_s;
  }
}

void ClockFilter::move_probability(Model& source, Model& target, double share) {
  const double moved = source.probability * share;
  source.probability -= moved;
  target.probability += moved;
  const double target_share = moved / target.probability;
  Vector difference{};
  for (std::size_t row = 0; row < 3; ++row) {
    difference[row] = source.state[row] - target.state[row];
    target.state[row] += target_share * difference[row];
    for (std::size_t column = 0; column <= row; ++column) {
      double& entry = target.covariance[row][column];
      entry += target_share * (source.covariance[row][column] - entry +
                               (1 - target_share) * difference[row] * difference[column]);
      target.covariance[column][row] = entry;
    }
  }
}

void ClockFilter::add_likelihood(double time_s, std::span<const PhaseWeight> likelihood) {
  const double elapsed_s = time_s - trajectory_.time_s;
  const Vector sensitivity{1, elapsed_s, square(elapsed_s) / 2};
  for (auto& [state, covariance, probability] : models_) {
    const Vector cross_covariance{compute_dot_product(covariance[0], sensitivity),
                                  compute_dot_product(covariance[1], sensitivity),
                                  compute_dot_product(covariance[2], sensitivity)};
    const double variance_us2 =
        select_max(compute_dot_product(cross_covariance, sensitivity), kMinVarianceUs2);
    const double mean_us = compute_dot_product(state, sensitivity);
    // The moments of the posterior about the prior's mean.
    Vector moments{kMinProbability, 0, 0};
    for (const auto [correction_us, weight] : likelihood) {
      const double error_us = correction_us - mean_us;
      const double mass = weight * get_phase_density(error_us, variance_us2);
      moments = {moments[0] + mass, moments[1] + mass * error_us,
                 moments[2] + mass * square(error_us)};
    }
    const double shift_us = moments[1] / moments[0];
    const double variance_ratio =
        select_max((moments[2] / moments[0] - square(shift_us)) / variance_us2, kMinVarianceRatio);
    for (std::size_t row = 0; row < 3; ++row) {
      const double gain = cross_covariance[row] / variance_us2;
      state[row] += gain * shift_us;
      for (std::size_t column = 0; column < 3; ++column) {
        covariance[row][column] -= gain * cross_covariance[column] * (1 - variance_ratio);
      }
    }
    probability = probability * moments[0] / std::sqrt(variance_us2) + kMinProbability;
  }
  recenter_trajectory();
}

void ClockFilter::recenter_trajectory() {
  double probability_sum = 0;
  for (const Model& model : models_) {
    probability_sum += model.probability;
  }
  Vector mean{};
  for (Model& model : models_) {
    model.probability /= probability_sum;
    for (std::size_t row = 0; row < 3; ++row) {
      mean[row] += model.probability * model.state[row];
    }
  }
  for (Model& model : models_) {
    for (std::size_t row = 0; row < 3; ++row) {
      model.state[row] -= mean[row];
    }
  }
  trajectory_.phase_us += mean[0];
  trajectory_.slope_ppm += mean[1];
  trajectory_.curvature_ppm_per_s += mean[2];
}

void ClockFilter::add_phase_error(double phase_error_us) {
  for (Model& model : models_) {
    model.covariance[0][0] += square(phase_error_us);
  }
}

double ClockFilter::get_variance(std::size_t state_index) const {
  double variance = 0;
  for (const Model& model : models_) {
    variance += model.probability *
                (model.covariance[state_index][state_index] + square(model.state[state_index]));
  }
  return variance;
}

}  // namespace curlew::point
