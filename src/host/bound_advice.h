#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "estimator/exchange.h"
#include "host/host_status.h"

namespace curlew {

/// The bound that the service aims for.
inline constexpr Duration kTargetBound = std::chrono::microseconds{50};

/// What is known of one configured server.
struct PathSummary {
  std::string name;
  /// Unset if it was not measured.
  std::optional<Duration> min_round_trip;
  std::optional<Duration> root_distance;
  MinDelays min_delays;
  /// Limits `root_distance`. Unset if that already includes it.
  std::optional<Duration> max_error;
};

/// Returns one sentence on what would bring a host with `paths` within kTargetBound, or an empty
/// string if they suffice while their queues are empty.
[[nodiscard]] std::string advise_on_bound(std::span<const PathSummary> paths,
                                          std::size_t tolerated_liar_count);

/// Returns HostStatus::advice for the other fields of `status`.
[[nodiscard]] std::string advise_on_status(const HostStatus& status);

}  // namespace curlew
