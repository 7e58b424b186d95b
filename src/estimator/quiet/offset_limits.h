#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "estimator/point/sample.h"

// The *offset* is true time minus the counter, in microseconds from an arbitrary origin. The index
// kForward stands for the requests and for the late end, which they prove. The index kReverse
// stands for the replies and the early end, and its values are negated, so that every limit is an
// upper one.
namespace curlew::quiet {

using point::kDirections;
using point::kDirectionSigns;
using point::kForward;
using point::kReverse;

/// By direction or by end.
using Pair = std::array<double, 2>;

/// It is finite because saved numbers must be.
inline constexpr double kNoLimit = 1e30;
inline constexpr Pair kUnlimited{kNoLimit, kNoLimit};

/// Limits on the offset's slope at `time_s`.
struct SlopeLimits {
  double time_s = 0;
  Pair limits_ppm = kUnlimited;
  double max_curvature_ppm_per_s = 0;

  [[nodiscard]] double get_limit_ppm(std::size_t end, double at_time_s) const {
    return limits_ppm[end] + max_curvature_ppm_per_s * std::abs(at_time_s - time_s);
  }

  /// Returns how far a limit of `from_s` must move to hold at `to_s`, which may be earlier.
  [[nodiscard]] double get_growth_us(std::size_t end, double from_s, double to_s) const {
    const auto integrate_age = [&](double at_time_s) {
      return (at_time_s - time_s) * std::abs(at_time_s - time_s) / 2;
    };
    return limits_ppm[to_s > from_s ? end : 1 - end] * std::abs(to_s - from_s) +
           max_curvature_ppm_per_s * std::abs(integrate_age(to_s) - integrate_age(from_s));
  }
};

/// Limits on the offset and on its slope, both at `slopes.time_s`.
struct OffsetLimits {
  Pair limits_us = kUnlimited;
  SlopeLimits slopes;

  [[nodiscard]] double get_limit_us(std::size_t end, double time_s) const {
    return limits_us[end] + slopes.get_growth_us(end, slopes.time_s, time_s);
  }
};

}  // namespace curlew::quiet
