#pragma once

#include <algorithm>
#include <cmath>

#include "estimator/bound/interval.h"
#include "estimator/estimator.h"

namespace curlew {

[[nodiscard]] constexpr double to_drift(Rate rate) { return -rate.ppb / (1 + rate.ppb * 1e-9); }

/// The conversion is its own inverse.
[[nodiscard]] constexpr Rate to_rate(double drift) { return Rate{to_drift(Rate{drift})}; }

/// Returns the drift limits that hold before any measurement.
[[nodiscard]] constexpr DriftInterval get_nominal_drift(const OscillatorEnvelope& envelope) {
  return {to_drift(envelope.max_nominal_error), to_drift(Rate{-envelope.max_nominal_error.ppb})};
}

/// Largest supported distance from DriftIntegrator::get_counter(). It rules out overflow, and a
/// bound of this age is seconds wide.
inline constexpr Duration kMaxIntegrationStep = std::chrono::hours{24};

/// Holds the drift limits, widens them by the oscillator envelope, and integrates them into limits
/// on the true time that has elapsed since construction.
///
/// An upper limit on true time, minus the upper integral at the same counter value, is a
/// *normalized* limit; lower limits mirror this. Adding the integral at a later counter value gives
/// the limit that is valid then. Normalized limits of any age therefore compare directly, and need
/// no update as time passes.
class DriftIntegrator {
 public:
  DriftIntegrator(const OscillatorEnvelope& envelope, CounterTime counter);

  /// Moves the reference counter value forward to `now`, by at most kMaxIntegrationStep.
  void advance_to(CounterTime now);

  /// Intersects the drift limits with `measured`, which is valid at get_counter(). Returns false,
  /// and changes nothing, if they are disjoint.
  bool narrow_drift(const DriftInterval& measured);

  /// Replaces the drift limits and discards what earlier limits implied about the baseline.
  void reset_drift(const DriftInterval& drift);

  /// Returns the lower and upper integrals at `counter`, which may precede get_counter().
  [[nodiscard]] Interval<Duration> get_integral(CounterTime counter) const {
    return integral_.advance_by(get_increment(counter));
  }

  /// Returns the integrals at get_counter().
  [[nodiscard]] const Interval<Duration>& get_integral() const { return integral_; }

  /// Returns the change of the integrals from get_counter() to `counter`, rounded outward.
  [[nodiscard, gnu::always_inline]] Interval<Duration> get_increment(CounterTime counter) const {
    const Duration elapsed = counter - counter_;
    const double seconds = to_seconds(elapsed);
    const DriftInterval mean = drift_.widen_by(get_max_drift_change(std::abs(seconds) / 2));
    return Interval<Duration>{elapsed + Duration{static_cast<Duration::rep>(mean.low * seconds)},
                              elapsed + Duration{static_cast<Duration::rep>(mean.high * seconds)}}
        .widen_by(Duration{1});
  }

  /// Returns limits on the true time from `start` to `end`, which is not earlier.
  [[nodiscard]] Interval<Duration> get_elapsed(CounterTime start, CounterTime end) const {
    return get_elapsed(get_increment(start), get_increment(end));
  }

  /// The same, from the results of get_increment() for both counter values.
  [[nodiscard]] static Interval<Duration> get_elapsed(const Interval<Duration>& before,
                                                      const Interval<Duration>& after) {
    return Interval<Duration>{after.low - before.low, after.high - before.high}.widen_by(
        Duration{1});
  }

  [[nodiscard]] CounterTime get_counter() const { return counter_; }
  [[nodiscard]] const DriftInterval& get_drift() const { return drift_; }

  [[nodiscard]] const DriftInterval& get_nominal_limits() const { return nominal_drift_; }

  [[nodiscard]] double get_max_drift_change(double seconds) const {
    return select_min(change_limit_ * seconds, max_drift_change_);
  }

 private:
  CounterTime counter_;
  Interval<Duration> integral_;
  DriftInterval nominal_drift_;
  DriftInterval drift_;
  /// The baselines that are within max_baseline_deviation_ of every drift interval so far.
  DriftInterval baseline_;
  double change_limit_;
  double max_baseline_deviation_;
  double max_drift_change_ = 2 * max_baseline_deviation_;
};

}  // namespace curlew
