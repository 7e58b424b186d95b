#include "estimator/bound/server_drift_tracker.h"

#include <algorithm>
#include <span>

namespace curlew {
namespace {

/// The blocks double in length up to this, so the samples span at least a minute. Over a longer
/// time, the envelope permits more change of the drift than a path's jitter hides.
constexpr Duration kMaxBlockLength = std::chrono::seconds{6};

/// Over a shorter time, a small change of the route would give a large error of the slope.
constexpr Duration kMinAssumedSpan = std::chrono::seconds{12};

/// Shifts that follow each other within this time leave no span that could narrow the limits.
constexpr Duration kMaxAlternationInterval = std::chrono::seconds{30};

}  // namespace

DriftInterval ServerDriftTracker::get_drift(CounterTime counter,
                                            const DriftIntegrator& integrator) const {
  return drift_ ? drift_->widen_by(
                      integrator.get_max_drift_change(to_seconds(abs(counter - counter_))))
                : integrator.get_nominal_limits();
}

Interval<Duration> ServerDriftTracker::get_elapsed(CounterTime start, CounterTime end,
                                                   const DriftIntegrator& integrator) const {
  const Duration elapsed = end - start;
  const double seconds = to_seconds(elapsed);
  const DriftInterval mean = get_drift(start + elapsed / 2, integrator);
  return Interval<Duration>{elapsed + Duration{static_cast<Duration::rep>(mean.low * seconds)},
                            elapsed + Duration{static_cast<Duration::rep>(mean.high * seconds)}}
      .widen_by(Duration{1});
}

void ServerDriftTracker::add_sample(const Sample& sample, const DriftIntegrator& integrator) {
  if (sample_count_ == 0 || sample.counter > block_end_) {
    if (sample_count_ == kMaxSampleCount) {
      std::shift_left(samples_.begin(), samples_.end(), 1);
      --sample_count_;
    }
    samples_[sample_count_++] = sample;
    block_end_ = sample.counter + std::min(sample.counter - samples_[0].counter, kMaxBlockLength);
  } else if (Sample& newest = samples_[sample_count_ - 1];
             sample.counter > newest.counter &&
             sample.limits.get_width() < newest.limits.get_width()) {
    newest = sample;
  } else {
    return;
  }
  if (sample_count_ > 1) {
    measure_drift(integrator);
  }
}

// Wrong limits cause shifts in one direction. A server that alternates must not be able to widen
// its limits until they hide its steps, so they do not age meanwhile.
void ServerDriftTracker::handle_shift(CounterTime counter, int repeat_count,
                                      const DriftIntegrator& integrator) {
  discard_samples();
  if (!drift_ || !proved_drift_) {
    return;
  }
  const double change = integrator.get_max_drift_change(to_seconds(abs(counter - counter_)));
  proved_drift_ = proved_drift_->widen_by(change);
  drift_ = repeat_count >= 2 ? *proved_drift_ : drift_->widen_by(change);
  if (repeat_count == 0 && counter - shift_counter_ < kMaxAlternationInterval &&
      drift_->overlaps_with(shift_drift_)) {
    drift_ = drift_->intersect_with(shift_drift_);
  }
  shift_drift_ = *drift_;
  counter_ = shift_counter_ = counter;
}

void ServerDriftTracker::measure_drift(const DriftIntegrator& integrator) {
  const Sample newest = samples_[sample_count_ - 1];
  const DriftInterval& nominal = integrator.get_nominal_limits();
  const double change = integrator.get_max_drift_change(to_seconds(abs(newest.counter - counter_)));
  const DriftInterval earlier = proved_drift_.value_or(nominal).widen_by(change);
  DriftInterval proved = earlier.intersect_with(nominal);
  DriftInterval assumed = drift_.value_or(nominal).widen_by(change);
  for (const Sample& sample : std::span(samples_).first(sample_count_ - 1)) {
    const Duration span = newest.counter - sample.counter;
    const double frequency = 1 / to_seconds(span);
    const DriftInterval slopes =
        DriftInterval{to_nanoseconds(newest.limits.low - sample.limits.high - span) * frequency,
                      to_nanoseconds(newest.limits.high - sample.limits.low - span) * frequency}
            .widen_by(integrator.get_max_drift_change(to_seconds(span) / 2));
    proved = proved.intersect_with(slopes);
    if (span >= kMinAssumedSpan) {
      assumed = assumed.intersect_with(slopes.widen_by(
          -to_nanoseconds(std::min(sample.constant_width, newest.constant_width)) * frequency));
    }
  }
  assumed = assumed.intersect_with(proved);
  if (proved.is_empty()) [[unlikely]] {
    // The server has lied without a shift, in the earlier samples or in these.
    proved = earlier.extend_to(std::clamp(proved.low, nominal.low, nominal.high))
                 .extend_to(std::clamp(proved.high, nominal.low, nominal.high));
  }
  if (assumed.is_empty()) [[unlikely]] {
    assumed = proved;
    samples_[0] = newest;
    sample_count_ = 1;
  }
  counter_ = newest.counter;
  proved_drift_ = proved;
  drift_ = assumed;
}

}  // namespace curlew
