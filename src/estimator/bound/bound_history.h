#pragma once

#include <vector>

#include "estimator/bound/drift_integrator.h"

namespace curlew {

/// The voted bounds of the window. True time passed through all of them, which limits the drift.
class BoundHistory {
 public:
  /// `bound` is valid at the integrator's counter value, which never decreases.
  void add_bound(const TimeInterval& bound, const DriftIntegrator& integrator);

  /// Returns the integrator's drift limits, narrowed by the slopes from the earlier bounds to
  /// `bound`, which is valid at its counter value. Empty after a contradiction.
  [[nodiscard]] DriftInterval measure_drift(const TimeInterval& bound,
                                            const DriftIntegrator& integrator);

 private:
  /// One end of a bound.
  struct Point {
    CounterTime counter;
    UnixTime time;
  };

  /// For each end, the convex hull of its points, after bending time by the envelope's largest rate
  /// change. No other point can give the tightest slope to any later bound.
  Interval<std::vector<Point>> hulls_;
  /// For each hull, the point with the last tightest slope. The next search starts there.
  Interval<std::size_t> tangent_indexes_;
};

}  // namespace curlew
