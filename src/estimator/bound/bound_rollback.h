#pragma once

#include <deque>
#include <optional>

#include "estimator/bound/interval.h"
#include "estimator/estimator.h"

namespace curlew {

/// Keeps recent bounds, so that the effect of an exchange that turns out to be false can be undone.
/// Widening one end by the exchange's error would not do: beside liars, a false limit can exclude
/// the part of the bound that holds true time, and so move the other end too.
class BoundRollback {
 public:
  /// Call it with each result of BoundEstimator::update_bound().
  void record_bound(const std::optional<Bound>& bound);

  /// Forgets the bounds after `counter`. Returns the shifts with which the latest bound and its
  /// rate limits include all that an earlier one permits, or std::nullopt if none is stored.
  [[nodiscard]] std::optional<Interval<Duration>> roll_back_to(CounterTime counter,
                                                               const OscillatorEnvelope& envelope);

 private:
  std::optional<Bound> latest_bound_;
  /// The oldest first.
  std::deque<Bound> bounds_;
};

}  // namespace curlew
