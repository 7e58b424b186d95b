#include "estimator/carried/served_bound.h"

#include <algorithm>
#include <cmath>
#include <optional>

namespace curlew::point::carried {
namespace {

/// A purpose for which an unproved end is served.
struct BoundTarget {
  /// The bound must stay below this until the next update.
  double max_error_us;
  /// The end is served at this distance if it can be. The rest lets it outlast a daemon's restart.
  double served_error_us;
  /// The margin for an unresolved ramp is at most this share of the computed distance.
  double max_margin_share;
};

/// Applies to a host with declared delays.
constexpr BoundTarget kDeclaredTarget{50, 50, 2};
constexpr BoundTarget kAnswerTarget{1000, 850, 0.15};
/// The next update usually comes within this time.
constexpr double kUpdateIntervalS = 1.2;
/// A step can hide a ramp from the computed distance for about this long.
constexpr double kHiddenRampS = 20;

std::optional<Bound> meet_target(const BoundTarget& target, const Estimate& estimate,
                                 const CarriedLimits& carried) {
  Bound bound = estimate.bound;
  const double causal_margin_ppm = 1e-3 * std::max(estimate.rate.ppb - bound.min_rate.ppb,
                                                   bound.max_rate.ppb - estimate.rate.ppb);
  // A larger error of the rate would have carried true time across the whole served interval.
  const double margin_ppm =
      std::max(std::sqrt(4e-3 * target.max_error_us * bound.rate_change_limit_ppb_per_s),
               2 * carried.slope_error_ppm);
  const double max_error_us =
      target.max_error_us - kUpdateIntervalS * std::min(margin_ppm, causal_margin_ppm);
  for (const std::size_t end : kDirections) {
    UnixTime& limit = end == kForward ? bound.latest : bound.earliest;
    if (to_microseconds(abs(limit - estimate.time)) <=
        std::min(max_error_us, 0.95 * target.max_error_us)) {
      continue;
    }
    const double error_us =
        carried.limits_us[end] +
        std::min(target.max_margin_share * std::max(carried.limits_us[end], 0.0),
                 kHiddenRampS * carried.ramp_slopes_ppm[end]);
    if (!(error_us <= max_error_us)) {
      return std::nullopt;
    }
    const Duration error =
        std::min(abs(limit - estimate.time),
                 round_to_duration(
                     1e3 * std::max(error_us, std::min(max_error_us, target.served_error_us))));
    limit = end == kForward ? estimate.time + error : estimate.time - error;
    bound.route_compensated = true;
  }
  if (bound.route_compensated) {
    bound.min_rate.ppb = std::max(bound.min_rate.ppb, estimate.rate.ppb - 1e3 * margin_ppm);
    bound.max_rate.ppb = std::min(bound.max_rate.ppb, estimate.rate.ppb + 1e3 * margin_ppm);
  }
  return bound;
}

}  // namespace

Bound select_served_bound(const Estimate& estimate, const CarriedLimits& carried,
                          bool is_declared) {
  // An estimate that a proved end has pushed is wrong by an unknown amount, and needs the wide
  // margin.
  const bool is_clamped =
      estimate.time == estimate.bound.earliest || estimate.time == estimate.bound.latest;
  if (is_declared && !is_clamped) {
    if (const auto bound = meet_target(kDeclaredTarget, estimate, carried)) {
      return *bound;
    }
  }
  return meet_target(kAnswerTarget, estimate, carried).value_or(estimate.bound);
}

}  // namespace curlew::point::carried
