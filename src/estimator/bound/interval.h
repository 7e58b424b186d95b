#pragma once

#include <algorithm>

#include "common/min_max.h"
#include "common/units.h"

namespace curlew {

/// The closed interval from `low` to `high`. It is empty if `low` > `high`.
template <typename Value>
struct Interval {
  Value low{};
  Value high{};

  [[nodiscard]] constexpr bool is_empty() const { return low > high; }
  [[nodiscard]] constexpr auto get_width() const { return high - low; }
  [[nodiscard]] constexpr bool contains(Value value) const { return low <= value && value <= high; }

  [[nodiscard]] constexpr Interval intersect_with(const Interval& other) const {
    return {select_max(low, other.low), select_min(high, other.high)};
  }

  [[nodiscard]] constexpr bool overlaps_with(const Interval& other) const {
    return !intersect_with(other).is_empty();
  }

  [[nodiscard]] constexpr Interval extend_to(Value value) const {
    return {select_min(low, value), select_max(high, value)};
  }

  [[nodiscard]] constexpr Interval extend_to(const Interval& other) const {
    return {select_min(low, other.low), select_max(high, other.high)};
  }

  template <typename Margin>
  [[nodiscard]] constexpr Interval widen_by(Margin margin) const {
    return {low - margin, high + margin};
  }

  /// Returns the sums of a point of this interval and a point of `change`.
  template <typename Change>
  [[nodiscard]] constexpr Interval advance_by(const Interval<Change>& change) const {
    return {low + change.low, high + change.high};
  }

  bool operator==(const Interval&) const = default;
};

using TimeInterval = Interval<UnixTime>;

/// Limits on drift: the nanoseconds that true time gains on the counter in one counter second.
/// Drift is close to -Rate::ppb, and unlike Rate it is linear in true time.
using DriftInterval = Interval<double>;

}  // namespace curlew
