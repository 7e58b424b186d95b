#pragma once

#include <algorithm>
#include <string>

#include "estimator/server_error.h"
#include "ntp/client_association.h"
#include "ntp/local_reference.h"
#include "ntp/relay_identity.h"

namespace curlew {

/// NTP's header has root distances in steps of 2^-16 s, and a server may truncate to zero.
inline constexpr Duration kRootDistanceResolution{15'259};

[[nodiscard]] inline AdvertisedError get_advertised_error(const Measurement& measurement) {
  const std::optional<RelayIdentity> relay =
      decode_relay_identity(measurement.stratum, measurement.reference_id);
  return {.root_distance = measurement.has_fine_root_distance
                               ? measurement.root_distance
                               : std::max(measurement.root_distance, kRootDistanceResolution),
          .reference_age_s = measurement.has_reference_timestamp
                                 ? std::optional{measurement.reference_age_s}
                                 : std::nullopt,
          .reference_id = measurement.reference_id,
          .stratum = measurement.stratum,
          .is_local_reference = is_local_reference(measurement.stratum, measurement.reference_id),
          .is_fed_by_curlew = measurement.is_fed_by_curlew,
          .is_relay = relay.has_value(),
          .rests_on_declaration =
              measurement.rests_on_declaration || (relay && relay->rests_on_declaration)};
}

/// Returns which declared value `reply` fails, if get_server_error() has no result for it.
[[nodiscard]] std::string describe_unhealthy_reply(const AdvertisedError& reply,
                                                   const HealthyState& healthy_state);

}  // namespace curlew
