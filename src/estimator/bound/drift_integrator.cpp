#include "estimator/bound/drift_integrator.h"

namespace curlew {
namespace {

/// Returns the largest change of drift for each ppb of change of rate.
double get_max_drift_per_ppb(const OscillatorEnvelope& envelope) {
  const double min_frequency_ratio = 1 - envelope.max_nominal_error.ppb * 1e-9;
  return 1 / (min_frequency_ratio * min_frequency_ratio);
}

}  // namespace

DriftIntegrator::DriftIntegrator(const OscillatorEnvelope& envelope, CounterTime counter)
    : counter_(counter),
      nominal_drift_(get_nominal_drift(envelope)),
      drift_(nominal_drift_),
      baseline_(nominal_drift_),
      change_limit_(envelope.rate_change_limit_ppb_per_s * get_max_drift_per_ppb(envelope)),
      max_baseline_deviation_(envelope.max_baseline_deviation.ppb *
                              get_max_drift_per_ppb(envelope)) {}

void DriftIntegrator::advance_to(CounterTime now) {
  integral_ = get_integral(now);
  drift_ = drift_.widen_by(get_max_drift_change(to_seconds(now - counter_)))
               .intersect_with(baseline_.widen_by(max_baseline_deviation_))
               .intersect_with(nominal_drift_);
  counter_ = now;
}

bool DriftIntegrator::narrow_drift(const DriftInterval& measured) {
  if (!drift_.overlaps_with(measured)) {
    return false;
  }
  drift_ = drift_.intersect_with(measured);
  baseline_ = baseline_.intersect_with(drift_.widen_by(max_baseline_deviation_));
  return true;
}

void DriftIntegrator::reset_drift(const DriftInterval& drift) {
  drift_ = drift;
  baseline_ = drift.widen_by(max_baseline_deviation_);
}

}  // namespace curlew
