#pragma once

#include <algorithm>

#include "history/time_step.h"

namespace curlew {

/// Limits that hold for every answer of a segment, without evaluating it.
struct ServedDistances {
  /// How far a slew keeps the served time below and above the estimate's line, at most.
  double max_lag_ns = 0;
  double max_lead_ns = 0;
  /// The least distance from the served time to each end.
  double min_lower_ns = 0;
  double min_upper_ns = 0;
};

[[nodiscard]] inline ServedDistances find_served_distances(const Segment& segment) {
  constexpr double kRoundingNs = 4;
  const double lead_ns =
      segment.slew_ticks != 0 ? subtract_times(segment.start_time_ns, segment.target_time_ns) : 0;
  ServedDistances distances{std::max(-lead_ns, 0.0) + kRoundingNs,
                            std::max(lead_ns, 0.0) + kRoundingNs};
  if (segment.earliest_slope <= segment.target_slope &&
      segment.target_slope <= segment.latest_slope) {
    distances.min_lower_ns =
        subtract_times(segment.target_time_ns, segment.earliest_ns) - distances.max_lag_ns;
    distances.min_upper_ns =
        subtract_times(segment.latest_ns, segment.target_time_ns) - distances.max_lead_ns;
  }
  return distances;
}

}  // namespace curlew
