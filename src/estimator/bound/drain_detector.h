#pragma once

#include <algorithm>

#include "estimator/bound/parameters.h"

namespace curlew {

/// Finds a fall of one direction's delay from its own edge, which then drops faster than drift is
/// likely to explain. Unlike the round trip, this does not depend on the opposite direction. It is
/// a cumulative sum (CUSUM) test, and a false alarm costs only width.
class DrainDetector {
 public:
  /// A hit was `drop_ns` inside the edge, after the integrals had widened by `widening_ns`.
  /// `step_ns` is EdgeNoise::step_ns.
  void add_hit(double drop_ns, double widening_ns, double step_ns) {
    const double excess_ns = drop_ns - bound::kDriftDropPerWidening * widening_ns;
    // Without the upper limit, a large step down would count as a drain for many minutes.
    excess_sum_ns_ = std::clamp(excess_sum_ns_ + excess_ns, 0.0, step_ns);
    if (excess_sum_ns_ == 0) {
      *this = {};
      return;
    }
    fall_ns_ += std::max(drop_ns, 0.0);
    likely_fall_ns_ = std::max(likely_fall_ns_ + drop_ns - widening_ns / 2, 0.0);
    falling_run_length_ = excess_ns > 0 ? falling_run_length_ + 1 : 0;
    falling_hit_count_ = std::clamp(falling_hit_count_ + (excess_ns > 0 ? 1 : -0.5), 0.0,
                                    2 * bound::kMinDrainHitCount);
    is_draining_ = falling_hit_count_ >= bound::kMinDrainHitCount && excess_sum_ns_ > step_ns / 2;
  }

  /// A sample was outside the edge.
  void add_miss() { falling_run_length_ = 0; }

  /// Records that `amount_ns` of the fall has left the floor.
  void subtract_fall(double amount_ns) {
    fall_ns_ = std::max(fall_ns_ - amount_ns, 0.0);
    likely_fall_ns_ = std::max(likely_fall_ns_ - amount_ns, 0.0);
  }

  /// Returns the sum of all drops since the edge began to fall, or 0 if it has recovered.
  [[nodiscard]] double get_fall_ns() const { return fall_ns_; }

  /// Returns the fall in that time if the drift is in the middle of its limits.
  [[nodiscard]] double get_likely_fall_ns() const { return likely_fall_ns_; }

  /// Returns the delay to withhold from the floor while the fall lasts.
  [[nodiscard]] double get_withheld_ns() const { return add_margin(fall_ns_); }

  /// Returns the delay to withhold afterwards too. A fall within the least step is noise.
  [[nodiscard]] double get_margin_ns() const {
    return add_margin(likely_fall_ns_) - bound::kMinStepNs;
  }

  /// Whether the fall has too many hits to be a few fast packets.
  [[nodiscard]] bool is_draining() const { return is_draining_; }

  /// Whether every recent sample fell, which a fluctuating queue rarely does.
  [[nodiscard]] bool is_steady() const { return falling_run_length_ >= bound::kMinDrainHitCount; }

 private:
  [[nodiscard]] static double add_margin(double fall_ns) {
    return fall_ns + std::min(bound::kMarginPerFall * fall_ns, bound::kMaxFallMarginNs);
  }

  double excess_sum_ns_ = 0;
  double fall_ns_ = 0;
  double likely_fall_ns_ = 0;
  /// Hits with an excess, less half of the others.
  double falling_hit_count_ = 0;
  int falling_run_length_ = 0;
  bool is_draining_ = false;
};

}  // namespace curlew
