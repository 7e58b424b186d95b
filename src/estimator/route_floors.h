#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/units.h"

namespace curlew {

enum class RouteFloorsMode : std::uint8_t { kOff, kCarried, kQuietDirection };

/// The values of `route_floors` and of --route-floors, in the order of RouteFloorsMode.
inline constexpr std::array<std::string_view, 3> kRouteFloorsNames = {"false", "true",
                                                                      "quiet_direction"};

inline constexpr Duration kMinQuietMargin = std::chrono::microseconds{1};
inline constexpr Duration kDefaultQuietMargin = std::chrono::microseconds{300};
inline constexpr Duration kMaxQuietMargin = std::chrono::microseconds{800};

/// Selects a bound that keeps the answers through a long detour or a standing queue.
struct RouteFloors {
  /// It is off because each such bound is wrong if the delays move in a way that has the timestamps
  /// of drift, which no host can detect. Turn it on only for a network that meets the assumption in
  /// docs/reference/detours.md; see journal/quiet-direction-bound.md.
  RouteFloorsMode mode = RouteFloorsMode::kOff;
  /// The margin in the assumption of kQuietDirection.
  Duration quiet_margin = kDefaultQuietMargin;

  [[nodiscard]] bool is_enabled() const { return mode != RouteFloorsMode::kOff; }

  bool operator==(const RouteFloors&) const = default;
};

inline constexpr RouteFloors kCarriedRouteFloors{.mode = RouteFloorsMode::kCarried};
inline constexpr RouteFloors kQuietRouteFloors{.mode = RouteFloorsMode::kQuietDirection};

/// Returns the meaning of a boolean `route_floors`.
[[nodiscard]] constexpr RouteFloors make_route_floors(bool is_enabled) {
  return is_enabled ? kCarriedRouteFloors : RouteFloors{};
}

}  // namespace curlew
