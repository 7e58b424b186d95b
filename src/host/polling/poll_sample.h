#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "estimator/estimate.h"
#include "estimator/exchange.h"

namespace curlew {

/// One value for the request's direction, and one for the reply's.
template <typename Value>
using ByDirection = std::array<Value, 2>;
inline constexpr std::array<std::size_t, 2> kDirectionIndexes{0, 1};

/// Leaves room below 50 us for the bound to grow until the next unqueued sample.
inline constexpr double kSufficientBoundUs = 25;

/// One exchange, relative to the time that the host serves. All values are in microseconds.
struct PollSample {
  /// Each direction's delay beyond its declared minimum.
  ByDirection<double> delays_us{};
  double root_distance_us = 0;
  /// The distance from the served time to the end of the bound that each direction limits.
  ByDirection<double> bound_distances_us{};
  /// How fast a limit of each direction widens, for each second.
  ByDirection<double> growth_rates_ppm{};

  [[nodiscard]] double get_round_trip_us() const { return delays_us[0] + delays_us[1]; }
  [[nodiscard]] bool is_bound_sufficient() const {
    return bound_distances_us[0] <= kSufficientBoundUs &&
           bound_distances_us[1] <= kSufficientBoundUs;
  }
};

/// `exchange` is on the time scale of `estimate`. Without an estimate, each direction gets half of
/// the round trip, and the exchange counts as the only source of the bound.
[[nodiscard]] PollSample make_poll_sample(const Exchange& exchange,
                                          const std::optional<Estimate>& estimate);

}  // namespace curlew
