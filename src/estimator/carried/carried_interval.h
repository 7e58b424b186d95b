#pragma once

#include <span>
#include <vector>

#include "estimator/carried/carried_path.h"
#include "estimator/vote_map.h"

namespace curlew::point::carried {

/// Limits on true time that rest on the path assumption.
struct CarriedLimits {
  OffsetLimits limits_us{kInfinity, kInfinity};
  double slope_error_ppm = kInfinity;
  /// By end, the slope of a ramp toward it that is still unresolved.
  std::array<double, 2> ramp_slopes_ppm{};
};

/// Carries the tightest proved limits on true time along with the local clock, and widens them by
/// the movement that the paths permit. docs/reference/carried-interval.md has the invariant.
class CarriedInterval {
 public:
  /// Only the causal bound limits the error of the clock's first slope.
  CarriedInterval(const VoteMap& votes, double max_curvature_ppm_per_s, double time_s = 0);

  /// Adds a causal bound of the open block's time, relative to the local clock.
  void add_proof(double time_s, const OffsetLimits& limits_us);

  /// Reads the open blocks, which end at `time_s` and include the clock's `advance_us`. The causal
  /// bound limits the error of `slope_ppm` to `max_slope_error_ppm`.
  void add_blocks(std::span<const PathHistory> histories, std::span<const MinDelays> min_delays,
                  double time_s, double advance_us, UncertainValue slope_ppm,
                  double max_slope_error_ppm);

  /// Returns the limits at `time_s`, relative to the local clock.
  [[nodiscard]] CarriedLimits get_limits(double time_s) const;

  /// Applies other settings. get_paths() must then get an element for each server.
  void set_assumptions(const VoteMap& votes, double max_curvature_ppm_per_s) {
    const CarriedInterval other(votes, max_curvature_ppm_per_s);
    votes_ = other.votes_;
    max_curvature_ppm_per_s_ = other.max_curvature_ppm_per_s_;
  }

  /// Allows for errors of `margins_us` in every earlier proof.
  void widen_limits(const OffsetLimits& margins_us) {
    for (const std::size_t end : kDirections) {
      proofs_us_[end] += margins_us[end];
      limits_[end].voted_us += margins_us[end];
      limits_[end].proved_us += margins_us[end];
    }
    for (CarriedPath& path : paths_) {
      path.widen_limits(margins_us);
    }
  }

  /// Allows for errors of `margins_us` in the proofs from `time_s` on. No limit moves further than
  /// those proofs have narrowed it.
  void retract_proofs(double time_s, const OffsetLimits& margins_us);

  /// A path that is replaced with a new one starts from the voted limits.
  [[nodiscard]] std::vector<CarriedPath>& get_paths() { return paths_; }

  template <typename Visitor>
  friend void visit_fields(MaybeConst<CarriedInterval> auto& interval, Visitor& visitor) {
    visitor(interval.paths_, interval.time_s_, interval.proof_time_s_, interval.slope_error_ppm_,
            interval.constant_error_ppm_);
    visitor(interval.proofs_us_[kForward], interval.proofs_us_[kReverse]);
    if constexpr (kDecodesVersion3<Visitor>) {
      double discarded = 0;
      visitor(discarded, discarded, discarded, discarded);
    }
    for (auto& limit : interval.limits_) {
      visitor(limit.voted_us, limit.proved_us);
    }
  }

 private:
  struct Limit {
    double voted_us = kInfinity;
    /// The proof from which it has been carried.
    double proved_us = kInfinity;
  };

  /// What the proofs of one block did to the limits.
  struct Narrowing {
    double last_proof_time_s = kInfinity;
    OffsetLimits amounts_us{kInfinity, kInfinity};
    OffsetLimits previous_proofs_us{kInfinity, kInfinity};
  };

  void vote_on_limit(std::span<const PathHistory> histories, std::size_t end, double proof_us);

  VoteMap votes_;
  double max_curvature_ppm_per_s_;
  std::vector<CarriedPath> paths_;
  double time_s_;
  double proof_time_s_ = 0;
  /// The votes on the two parts of SlopeErrors.
  double slope_error_ppm_ = 0;
  double constant_error_ppm_ = kInfinity;
  /// The tightest causal limits of the open block, at `proof_time_s_`.
  OffsetLimits proofs_us_{kInfinity, kInfinity};
  std::array<Limit, 2> limits_;
  /// Of the latest blocks, the newest first. A default value stands for an unknown block, because
  /// they are not saved.
  std::array<Narrowing, 4> narrowings_;
};

}  // namespace curlew::point::carried
