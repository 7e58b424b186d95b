#pragma once

#include <algorithm>
#include <chrono>

#include "estimator/estimate.h"

namespace curlew {

/// Keeps the first answers after a restart at the saved rate. A host can wait long for them, and
/// the few exchanges of that time can fake any rate.
class ResumedRate {
 public:
  ResumedRate(Rate saved_rate, CounterTime start) : saved_rate_(saved_rate), start_(start) {}

  /// Returns the rate nearest to that of `estimate` which the oscillator can have reached since the
  /// start, unless the bound excludes it.
  [[nodiscard]] Rate limit_rate(const Estimate& estimate) const {
    const Bound& bound = estimate.bound;
    const double max_change_ppb =
        bound.rate_change_limit_ppb_per_s * to_seconds(bound.counter - start_);
    const double min_ppb = std::min(saved_rate_.ppb - max_change_ppb, bound.max_rate.ppb);
    const double max_ppb = std::max(saved_rate_.ppb + max_change_ppb, bound.min_rate.ppb);
    return {std::clamp(estimate.rate.ppb, min_ppb, max_ppb)};
  }

  void record_lasting_answer(CounterTime now) { end_ = std::min(end_, now + kDuration); }

  [[nodiscard]] bool has_expired(CounterTime now) const { return now >= end_; }

 private:
  /// Short, because a new boot may have calibrated the counter differently.
  static constexpr Duration kDuration = std::chrono::seconds{2};

  Rate saved_rate_;
  CounterTime start_;
  CounterTime end_ = CounterTime::max();
};

}  // namespace curlew
