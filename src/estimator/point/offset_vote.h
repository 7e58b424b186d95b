#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "estimator/point/clock_origin.h"
#include "estimator/point/offset_window.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// One path's offsets of true time from the local clock.
struct PathOffset {
  WindowOffset current_us;
  /// Whether the server is silent, or has moved against the majority or its own exchanges.
  bool is_distrusted = false;
  /// The mean of its accepted offsets, and the drift variance when the last one was added.
  std::optional<UncertainValue> accepted_us;
  double accepted_drift_variance_us2 = 0;
  double accepted_duration_s = 0;
  bool is_outlier = false;
  /// See PointEstimator::set_known_liar().
  bool is_known_liar = false;
};

void visit_fields(MaybeConst<PathOffset> auto& offset, auto& visitor) {
  visitor(offset.accepted_us, offset.accepted_drift_variance_us2, offset.accepted_duration_s);
}

/// Returns the offset that the paths agree on, which is unknown if none has one. Adds those that
/// agree with it to their `accepted_us`, with the weight of `elapsed_s`, and marks the others.
[[nodiscard]] UncertainValue vote_on_offset(std::span<PathOffset> paths, const VoteMap& votes,
                                            OffsetRange range, double drift_variance_us2,
                                            double elapsed_s, const Parameters& parameters);

}  // namespace curlew::point
