#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <limits>

#include "common/field_codec.h"
#include "common/min_max.h"

namespace curlew::point {

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// Two numbers in one vector register. Each operation has the results of two scalar ones.
using Lanes [[gnu::vector_size(2 * sizeof(double))]] = double;

[[nodiscard]] constexpr double square(double value) { return value * value; }
[[nodiscard]] inline Lanes square(Lanes values) { return values * values; }

/// Unlike std::clamp, it returns `low` for a NaN, which a forged calibration can cause.
[[nodiscard]] constexpr double clamp_number(double value, double low, double high) {
  return value > low ? std::min(value, high) : low;
}

/// A value with its standard error, in one unit.
struct UncertainValue {
  double value = 0;
  double error = kInfinity;

  [[nodiscard]] bool is_known() const { return error != kInfinity; }
};

void visit_fields(MaybeConst<UncertainValue> auto& value, auto& visitor) {
  visitor(value.value, value.error);
}

/// The three lowest values of a series.
struct LowestValues {
  double first = kInfinity;
  double second = kInfinity;
  double third = kInfinity;

  void add_value(double value) {
    third = select_min(third, select_max(second, value));
    second = select_min(second, select_max(first, value));
    first = select_min(first, value);
  }
};

/// Indexes of the arrays that hold one value for each direction of a path.
inline constexpr std::size_t kForward = 0;
inline constexpr std::size_t kReverse = 1;
inline constexpr std::array kDirections{kForward, kReverse};

/// A clock that is behind by x makes each delay look longer by its sign times x.
inline constexpr std::array<double, 2> kDirectionSigns{1, -1};

/// One element for each end of an interval, by the direction that proves it: true time is at most
/// [kForward] ahead of some clock, and at most [kReverse] behind.
using OffsetLimits = std::array<double, 2>;

/// An exchange, as seen by some clock.
struct Sample {
  /// Counter time halfway through the exchange, from an arbitrary origin.
  double time_s = 0;
  /// Apparent one-way delays, which include the clock's offset.
  std::array<double, 2> delays_us{};
  /// The clock minus the counter at `time_s`.
  double phase_us = 0;
  /// The server's maximum error.
  double root_distance_us = 0;

  [[nodiscard]] double get_round_trip_us() const {
    return delays_us[kForward] + delays_us[kReverse];
  }
};

}  // namespace curlew::point
