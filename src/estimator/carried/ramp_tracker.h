#pragma once

#include <array>

#include "estimator/carried/change_filter.h"

namespace curlew::point::carried {

/// Measures the movement of a path's delays toward one end while their counted levels are
/// unreliable.
///
/// A jump can offset drift, so the distance from the counted level understates it. Only
/// the movement from block to block then limits the drift, until the delays are steady again.
/// Nothing is saved: the initial state is that after a jump.
class RampTracker {
 public:
  /// Adds a block with replies, and returns the slope toward the end that it permits, or 0 if the
  /// levels were reliable. `own` is the direction that proves the end.
  double add_block(const DelayMovement& own, const DelayMovement& opposite, double elapsed_s,
                   double max_slope_ppm);

  /// Whether the counted levels can rule out movement in the next block.
  [[nodiscard]] bool has_reliable_levels() const { return has_reliable_levels_; }

 private:
  bool has_reliable_levels_ = false;
  /// Of the latest two blocks, the newest first. A movement within the noise counts as 0.
  std::array<double, 2> slopes_ppm_{};
};

}  // namespace curlew::point::carried
