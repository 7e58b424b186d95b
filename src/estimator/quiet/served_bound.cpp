#include "estimator/quiet/served_bound.h"

#include "estimator/point/clock_origin.h"

namespace curlew::quiet {
namespace {

/// The next update usually comes within this time.
constexpr double kUpdateIntervalS = 1.2;
constexpr double kMaxErrorUs = 1000;
/// A farther proved end would make select_served_time() move the time off the estimate.
constexpr double kMaxProvedErrorUs = 950;
/// An end is served at least this many margins away, up to kMaxPaddedErrorUs, because the
/// difference covers a violation of the assumption. The rest of 1 ms outlasts a daemon's restart.
constexpr double kPaddedMarginCount = 3;
constexpr double kMaxPaddedErrorUs = 850;

double get_next_growth_us(const Estimate& estimate, const Bound& bound) {
  return kUpdateIntervalS * 1e-3 *
         std::max(estimate.rate.ppb - bound.min_rate.ppb, bound.max_rate.ppb - estimate.rate.ppb);
}

}  // namespace

std::optional<Bound> select_served_bound(const Estimate& estimate, const OffsetLimits& limits,
                                         double margin_us) {
  const Bound& proved = estimate.proved_bound;
  const Pair proved_errors_us{to_microseconds(proved.latest - estimate.time),
                              to_microseconds(estimate.time - proved.earliest)};
  const double max_proved_error_us =
      std::min(kMaxProvedErrorUs, kMaxErrorUs - get_next_growth_us(estimate, proved));
  if (std::ranges::max(proved_errors_us) <= max_proved_error_us) {
    return proved;
  }
  Bound bound = proved;
  const double min_error_us = std::min(kPaddedMarginCount * margin_us, kMaxPaddedErrorUs);
  // These are the rate limits that so large a margin would give.
  const double min_error_ppb =
      1e3 * std::sqrt(2 * min_error_us * limits.slopes.max_curvature_ppm_per_s);
  bound.min_rate.ppb =
      std::max(proved.min_rate.ppb, std::min(point::to_rate(limits.slopes.limits_ppm[kForward]).ppb,
                                             estimate.rate.ppb - min_error_ppb));
  bound.max_rate.ppb = std::min(proved.max_rate.ppb,
                                std::max(point::to_rate(-limits.slopes.limits_ppm[kReverse]).ppb,
                                         estimate.rate.ppb + min_error_ppb));
  for (const std::size_t end : kDirections) {
    const double error_us = std::max(limits.limits_us[end], min_error_us);
    if (!(std::min(error_us, proved_errors_us[end]) < kMaxErrorUs)) {
      return std::nullopt;
    }
    if (error_us < proved_errors_us[end]) {
      (end == kForward ? bound.latest : bound.earliest) =
          estimate.time + round_to_duration(1e3 * kDirectionSigns[end] * error_us);
      bound.route_compensated = true;
    }
  }
  return bound.route_compensated ? bound : proved;
}

}  // namespace curlew::quiet
