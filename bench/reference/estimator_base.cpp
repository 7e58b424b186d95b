#include "bench/reference/estimator_base.h"

namespace curlew::reference {
namespace {

// Four of RADclock's update intervals. It affects only the status of an answer.
constexpr std::chrono::seconds kFreshDuration{64};

Rate to_rate(double drift) { return {-drift / (1 + drift) * 1e9}; }

}  // namespace

std::optional<Estimate> EstimatorBase::update_estimate(CounterTime now) {
  if (const std::optional<Solution> new_solution = update_solution(now)) {
    solution_ = new_solution;
  }
  if (!solution_) {
    return std::nullopt;
  }
  const auto& [clock, min_offset_ns, max_offset_ns, max_drift_error] = *solution_;
  const UnixTime time = clock.get_time(now);
  const double growth_ns = max_drift_error * to_nanoseconds(now - clock.counter);
  const Bound bound{.counter = now,
                    .earliest = time + round_to_duration(min_offset_ns - growth_ns),
                    .latest = time + round_to_duration(max_offset_ns + growth_ns),
                    .min_rate = to_rate(clock.drift + max_drift_error),
                    .max_rate = to_rate(clock.drift - max_drift_error),
                    .fresh_until = clock.counter + kFreshDuration};
  return Estimate{std::clamp(time, bound.earliest, bound.latest), to_rate(clock.drift), bound};
}

void EstimatorBase::handle_counter_discontinuity() {
  solution_.reset();
  discard_samples();
}

EstimatorDiagnostics EstimatorBase::get_diagnostics(CounterTime /*now*/) const {
  EstimatorDiagnostics diagnostics{.sources = std::vector<SourceDiagnostics>(server_count_)};
  if (solution_) {
    diagnostics.acquisition_state = AcquisitionState::kAcquired;
    diagnostics.local_rate = to_rate(solution_->clock.drift);
  }
  return diagnostics;
}

}  // namespace curlew::reference
