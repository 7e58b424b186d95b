#include "apps/curlewctl/survey/health_proposal.h"

#include <algorithm>

#include "daemon/healthy_state_config.h"

namespace curlew {
namespace {

/// Returns the lowest root distance just before an update from the reference, because a higher one
/// may be the end of a holdover. Returns std::nullopt if no reply shows an update.
std::optional<Duration> find_lowest_peak(std::span<const AdvertisedError> replies) {
  std::optional<Duration> lowest_peak;
  for (std::size_t index = 1; index < replies.size(); ++index) {
    if (replies[index].reference_age_s < replies[index - 1].reference_age_s) {
      lowest_peak =
          std::min(lowest_peak.value_or(Duration::max()), replies[index - 1].root_distance);
    }
  }
  return lowest_peak;
}

}  // namespace

Result<HealthyState> propose_healthy_state(std::span<const AdvertisedError> replies) {
  if (replies.empty()) {
    return make_failure("it sent no valid reply");
  }
  const AdvertisedError& first = replies.front();
  // Above stratum 1, the ID names an upstream server, which a healthy server may change.
  HealthyState state{
      .stratum = first.stratum,
      .reference_id = first.stratum == 1 ? std::optional{first.reference_id} : std::nullopt};
  std::int32_t max_age_s = 0;
  for (const AdvertisedError& reply : replies) {
    if (reply.is_fed_by_curlew || (reply.is_local_reference && reply.stratum > 1)) {
      return make_failure("it has no reference but its own clock or a Curlew host");
    }
    if (!state.has_source_of(reply)) {
      return make_failure("its stratum or its reference changed during the survey");
    }
    if (!reply.reference_age_s) {
      return make_failure("it sends no reference timestamp, so a holdover would not show");
    }
    max_age_s = std::max(max_age_s, *reply.reference_age_s);
  }
  // A server that is updated each second always has the age 0.
  const std::optional<Duration> peak =
      max_age_s == 0 ? std::ranges::max(replies, {}, &AdvertisedError::root_distance).root_distance
                     : find_lowest_peak(replies);
  if (!peak) {
    return make_failure(
        "its reference did not update it during the survey; it is in holdover, or --duration must "
        "be longer than its poll interval");
  }
  state.root_distance = std::min<Duration>(std::chrono::ceil<std::chrono::microseconds>(*peak),
                                           kMaxHealthyRootDistance);
  // Allows for one missed update.
  state.max_reference_age = std::min<Duration>(
      2 * std::chrono::seconds{max_age_s} + std::chrono::seconds{2}, kMaxHealthyReferenceAge);
  return state;
}

}  // namespace curlew
