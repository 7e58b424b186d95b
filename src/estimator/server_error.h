#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

#include "common/units.h"
#include "estimator/exchange.h"

namespace curlew {

/// The operator's declaration of what a server advertises while its `max_error` holds.
struct HealthyState {
  /// The highest root distance between two updates from the reference.
  Duration root_distance{};
  std::uint8_t stratum = 0;
  Duration max_reference_age{};
  /// If unset, any reference but the server's own clock is healthy.
  std::optional<std::uint32_t> reference_id;

  [[nodiscard]] bool has_source_of(const AdvertisedError& reply) const {
    return reply.stratum == stratum &&
           (reference_id ? reply.reference_id == *reference_id : !reply.is_local_reference);
  }

  [[nodiscard]] bool has_reference_age_of(const AdvertisedError& reply) const {
    return reply.reference_age_s &&
           std::chrono::seconds{*reply.reference_age_s} <= max_reference_age;
  }

  bool operator==(const HealthyState&) const = default;
};

/// Returns the largest error of the timestamps in an honest server's `reply`. With `max_error`, a
/// server outside `healthy_state` counts as silent and the result is std::nullopt, because an
/// orphan advertises zero. See journal/declared-healthy-state.md.
[[nodiscard]] inline std::optional<Duration> get_server_error(const AdvertisedError& reply,
                                                              std::optional<Duration> max_error,
                                                              const HealthyState& healthy_state) {
  if (!max_error || reply.is_relay) {
    return reply.root_distance;
  }
  if (!healthy_state.has_source_of(reply) || !healthy_state.has_reference_age_of(reply)) {
    return std::nullopt;
  }
  const Duration replaced_distance =
      reply.is_fed_by_curlew ? Duration{} : healthy_state.root_distance;
  return std::min(*max_error + std::max(reply.root_distance - replaced_distance, Duration{}),
                  kRootDistanceLimit - Duration{1});
}

}  // namespace curlew
