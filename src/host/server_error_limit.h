#pragma once

#include <algorithm>
#include <chrono>
#include <optional>

#include "common/units.h"

namespace curlew {

/// NTP's header has root distances in steps of 2^-16 s, and a server may truncate to zero.
inline constexpr Duration kRootDistanceResolution{15'259};

/// Combines one server's advertised root distance with the operator's `max_error`.
///
/// `max_error` describes a healthy server, so it replaces only the root distance that the server
/// advertises while healthy. Any growth above that, as in holdover, still widens the bound.
class ServerErrorLimit {
 public:
  /// `healthy_distance` is an earlier result of get_healthy_distance() for the same server.
  explicit ServerErrorLimit(std::optional<Duration> healthy_distance = std::nullopt)
      : healthy_distance_(healthy_distance) {}

  /// Records a reply, and returns the largest error of its timestamps if the server is honest.
  [[nodiscard]] Duration limit_error(Duration advertised, bool has_fine_resolution,
                                     std::optional<Duration> max_error, CounterTime now) {
    const Duration distance =
        has_fine_resolution ? advertised : std::max(advertised, kRootDistanceResolution);
    if (!max_error) {
      return distance;
    }
    if (!last_distance_) {
      constant_since_ = now;
    } else if (distance != *last_distance_) {
      constant_since_.reset();
    }
    // A root distance falls only when the server's reference updates it.
    if (distance < 2 * kRootDistanceResolution ||
        (distance < last_distance_ && distance <= kMaxHealthyDistance)) {
      healthy_distance_ = std::min(healthy_distance_.value_or(distance), distance);
    }
    last_distance_ = distance;
    lowest_distance_ = std::min(lowest_distance_, distance);
    if (healthy_distance_) {
      healthy_distance_ = std::min(*healthy_distance_, lowest_distance_);
      return std::min(distance, *max_error + distance - *healthy_distance_);
    }
    const bool is_constant = constant_since_ && now - *constant_since_ >= kMinConstantDuration;
    return is_constant ? std::min(distance, *max_error) : distance;
  }

  [[nodiscard]] std::optional<Duration> get_healthy_distance() const { return healthy_distance_; }

 private:
  /// Twice the minimum that ntpd and NTPsec advertise. Above it, they are still converging.
  static constexpr Duration kMaxHealthyDistance = std::chrono::milliseconds{2};
  /// In holdover, RFC 5905 adds 15 us each second, which shows within this duration.
  static constexpr Duration kMinConstantDuration = std::chrono::milliseconds{2100};

  std::optional<Duration> healthy_distance_;
  std::optional<Duration> last_distance_;
  Duration lowest_distance_ = Duration::max();
  /// Set while every reply has had the same root distance, which then says nothing about health.
  std::optional<CounterTime> constant_since_;
};

}  // namespace curlew
