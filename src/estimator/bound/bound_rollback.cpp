#include "estimator/bound/bound_rollback.h"

#include <algorithm>

#include "estimator/bound/drift_integrator.h"

namespace curlew {
namespace {

constexpr Duration kRollbackSpacing = std::chrono::milliseconds{500};
constexpr std::size_t kMaxRollbackBoundCount = 32;
/// CausalBound::widen_limits() widens the drift limits by the total shift over this time.
constexpr double kShiftPerDriftS = 20;

DriftInterval get_drift_limits(const Bound& bound) {
  return {to_drift(bound.max_rate), to_drift(bound.min_rate)};
}

}  // namespace

void BoundRollback::record_bound(const std::optional<Bound>& bound) {
  latest_bound_ = bound;
  if (!bound) {
    bounds_.clear();
  } else if (bounds_.empty() || bound->counter - bounds_.back().counter >= kRollbackSpacing) {
    if (bounds_.size() == kMaxRollbackBoundCount) {
      bounds_.pop_front();
    }
    bounds_.push_back(*bound);
  }
}

std::optional<Interval<Duration>> BoundRollback::roll_back_to(CounterTime counter,
                                                              const OscillatorEnvelope& envelope) {
  std::erase_if(bounds_, [counter](const Bound& bound) { return bound.counter > counter; });
  if (!latest_bound_ || bounds_.empty() ||
      latest_bound_->counter - bounds_.back().counter > kMaxIntegrationStep) {
    return std::nullopt;
  }
  const Bound& earlier = bounds_.back();
  const Bound& latest = *latest_bound_;
  DriftIntegrator integrator(envelope, earlier.counter);
  integrator.reset_drift(get_drift_limits(earlier));
  integrator.advance_to(latest.counter);
  const TimeInterval time =
      TimeInterval{earlier.earliest, earlier.latest}.advance_by(integrator.get_integral());
  const DriftInterval drift = get_drift_limits(latest);
  const double drift_excess = std::max(
      {drift.low - integrator.get_drift().low, integrator.get_drift().high - drift.high, 0.0});
  const Duration margin = round_to_duration(drift_excess * kShiftPerDriftS / 2);
  return Interval<Duration>{std::min(time.low - latest.earliest, -margin),
                            std::max(time.high - latest.latest, margin)};
}

}  // namespace curlew
