#include <cmath>
#include <utility>

#include "bench/reference/estimator_base.h"
#include "bench/reference/reference_estimators.h"

namespace curlew {
namespace reference {
namespace {

// Time constant of the weights. The mean age equals that of chrony's 64 samples at one a second.
constexpr double kAveragingTimeNs = 32e9;
// With a smaller standard deviation of sample times, the slope is mostly noise.
constexpr double kMinTimeSpreadNs = 1e9;

/// Exponentially weighted least squares of offset against counter, by Welford's method.
class MeanEstimator final : public EstimatorBase {
 public:
  using EstimatorBase::EstimatorBase;

  void add_exchange(const Exchange& exchange) override {
    const Sample sample = make_sample(exchange);
    if (!fit_) {
      fit_ = Fit{.origin = {sample.counter, sample.time}, .latest_counter = sample.counter};
    }
    Fit& fit = *fit_;
    if (sample.counter > fit.latest_counter) {
      fit.total_weight *=
          std::exp(to_nanoseconds(fit.latest_counter - sample.counter) / kAveragingTimeNs);
      fit.latest_counter = sample.counter;
    }
    const double gain = 1 / (fit.total_weight += 1);
    const double time_residual = fit.get_time_residual(sample.counter);
    const double offset_residual = fit.origin.get_offset_ns(sample) - fit.mean_offset;
    const double distance = sample.round_trip_ns / 2 + to_nanoseconds(exchange.root_distance);
    fit.mean_time += gain * time_residual;
    fit.mean_offset += gain * offset_residual;
    fit.mean_distance += gain * (distance - fit.mean_distance);
    fit.time_variance = (1 - gain) * (fit.time_variance + gain * time_residual * time_residual);
    fit.covariance = (1 - gain) * (fit.covariance + gain * time_residual * offset_residual);
  }

 private:
  /// Moments are in nanoseconds, relative to `origin`.
  struct Fit {
    LinearClock origin;
    CounterTime latest_counter;
    double total_weight = 0;
    double mean_time = 0;
    double mean_offset = 0;
    double mean_distance = 0;
    double time_variance = 0;
    double covariance = 0;

    [[nodiscard]] double get_time_residual(CounterTime counter) const {
      return to_nanoseconds(counter - origin.counter) - mean_time;
    }
  };

  std::optional<Solution> update_solution(CounterTime /*now*/) override {
    if (!fit_) {
      return std::nullopt;
    }
    const Fit& fit = *fit_;
    const bool has_slope = std::sqrt(fit.time_variance) >= kMinTimeSpreadNs;
    const double drift =
        has_slope ? std::clamp(fit.covariance / fit.time_variance, -kMaxDrift, kMaxDrift) : 0;
    LinearClock clock = fit.origin;
    clock.apply_correction(fit.latest_counter,
                           fit.mean_offset + drift * fit.get_time_residual(fit.latest_counter),
                           drift);
    return Solution{clock, -fit.mean_distance, fit.mean_distance,
                    has_slope ? kDriftTolerance : kMaxDrift};
  }

  void discard_samples() override { fit_.reset(); }

  std::optional<Fit> fit_;
};

}  // namespace
}  // namespace reference

std::unique_ptr<Estimator> make_mean_estimator(const EstimatorSettings& settings) {
  return std::make_unique<reference::MeanEstimator>(settings);
}

}  // namespace curlew
