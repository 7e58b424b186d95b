#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>

#include "curlew/curlew.h"

constexpr bool operator==(const curlew_stamp& left, const curlew_stamp& right) noexcept {
  return left.time_ns == right.time_ns && left.earliest_ns == right.earliest_ns &&
         left.latest_ns == right.latest_ns;
}

namespace curlew {

/// The largest distance from a served time to an end of its interval.
inline constexpr std::int64_t kMaxBoundNs = 1'000'000;

using Stamp = curlew_stamp;

/// Returns `later_ns - earlier_ns` modulo 2^64, which is exact if they are in that order.
[[nodiscard]] constexpr std::uint64_t get_distance_ns(std::int64_t earlier_ns,
                                                      std::int64_t later_ns) noexcept {
  return static_cast<std::uint64_t>(later_ns) - static_cast<std::uint64_t>(earlier_ns);
}

enum class ClockStatus : std::uint8_t {
  kSynchronized = CURLEW_SYNCHRONIZED,
  kHoldover = CURLEW_HOLDOVER,
  kUnsynchronized = CURLEW_UNSYNCHRONIZED,
  kTooOld = CURLEW_TOO_OLD,   ///< Only for the conversion of a past counter value.
  kUnknown = CURLEW_UNKNOWN,  ///< Only for the conversion of a system time, and for restamp.
};

[[nodiscard]] constexpr std::string_view get_status_name(ClockStatus status) noexcept {
  constexpr std::string_view kNames[] = {"synchronized", "holdover", "unsynchronized", "too_old",
                                         "unknown"};
  return kNames[static_cast<std::uint8_t>(status)];
}

/// The answer for one counter value. Unless has_time(), the fields after `status` are 0.
struct Reading {
  std::uint64_t counter = 0;
  ClockStatus status = ClockStatus::kUnsynchronized;
  std::int64_t time_ns = 0;
  std::int64_t earliest_ns = 0;
  std::int64_t latest_ns = 0;
  double rate_ppb = 0;  ///< Positive when the counter runs fast.
  double rate_bound_ppb = 0;
  bool route_compensated = false;  ///< An end is carried through a detour, not proved.

  [[nodiscard]] constexpr bool has_time() const noexcept {
    return status < ClockStatus::kUnsynchronized;
  }

  /// Returns the larger distance from the time to an end of its interval.
  [[nodiscard]] constexpr std::int64_t get_bound_ns() const noexcept {
    return std::max(latest_ns - time_ns, time_ns - earliest_ns);
  }

  [[nodiscard]] constexpr std::optional<Stamp> get_stamp() const noexcept {
    return has_time() ? std::optional{Stamp{time_ns, earliest_ns, latest_ns}} : std::nullopt;
  }

  bool operator==(const Reading&) const = default;
};

}  // namespace curlew
