#include "host/advertised_error.h"

#include <fmt/core.h>

#include "common/duration_text.h"
#include "ntp/reference_id_text.h"

namespace curlew {
namespace {

std::string describe_difference(const AdvertisedError& reply, const HealthyState& healthy_state) {
  if (reply.stratum != healthy_state.stratum) {
    return fmt::format("its stratum is {}, and healthy_stratum is {}", reply.stratum,
                       healthy_state.stratum);
  }
  if (!healthy_state.has_source_of(reply)) {
    return fmt::format(
        "its reference is {}, {}", format_reference_id(reply.reference_id),
        healthy_state.reference_id
            ? "and healthy_reference_id is " + format_reference_id(*healthy_state.reference_id)
            : "its own clock");
  }
  if (!reply.reference_age_s) {
    return "it sends no reference timestamp";
  }
  return fmt::format("its last update is {} old, and max_reference_age is {}",
                     format_duration(std::chrono::seconds{*reply.reference_age_s}),
                     format_duration(healthy_state.max_reference_age));
}

}  // namespace

std::string describe_unhealthy_reply(const AdvertisedError& reply,
                                     const HealthyState& healthy_state) {
  return "its max_error does not hold: " + describe_difference(reply, healthy_state);
}

}  // namespace curlew
