#include "apps/curlewctl/survey/health_proposal.h"

#include <algorithm>

#include "daemon/healthy_state_config.h"

namespace curlew {
namespace {

bool is_updated(const AdvertisedError& earlier, const AdvertisedError& later) {
  return later.reference_age_s < earlier.reference_age_s;
}

/// Returns the replies since the first update from the reference, because the earlier ones may be
/// the end of a holdover of any length.
std::span<const AdvertisedError> skip_to_first_update(std::span<const AdvertisedError> replies) {
  if (replies.front().reference_age_s == 0) {
    return replies;
  }
  const auto previous = std::ranges::adjacent_find(replies, is_updated);
  return {previous == replies.end() ? previous : previous + 1, replies.end()};
}

/// Returns the lowest root distance just before an update from the reference, because a higher one
/// may be the end of a holdover. Returns std::nullopt if no reply shows an update.
std::optional<Duration> find_lowest_peak(std::span<const AdvertisedError> replies) {
  std::optional<Duration> lowest_peak;
  for (std::size_t index = 1; index < replies.size(); ++index) {
    if (is_updated(replies[index - 1], replies[index])) {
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
  for (const AdvertisedError& reply : replies) {
    if (reply.is_relay) {
      return make_failure("it is a relay, to which max_error never applies; remove that key");
    }
    if (reply.is_fed_by_curlew || reply.is_local_reference) {
      return make_failure("it has no reference but its own clock or a Curlew host");
    }
    if (!state.has_source_of(reply)) {
      return make_failure("its stratum or its reference changed during the survey");
    }
    if (!reply.reference_age_s) {
      return make_failure("it sends no reference timestamp, so a holdover would not show");
    }
  }
  const std::span<const AdvertisedError> healthy_replies = skip_to_first_update(replies);
  std::int32_t max_age_s = 0;
  for (const AdvertisedError& reply : healthy_replies) {
    max_age_s = std::max(max_age_s, reply.reference_age_s.value_or(0));
  }
  // A server that is updated each second always has the age 0.
  const std::optional<Duration> peak =
      max_age_s == 0 && 2 * healthy_replies.size() > replies.size()
          ? std::ranges::max(healthy_replies, {}, &AdvertisedError::root_distance).root_distance
          : find_lowest_peak(healthy_replies);
  if (!peak) {
    return make_failure(
        "its reference did not update it twice during the survey; it is in holdover, or --duration "
        "must be longer than two of its poll intervals");
  }
  state.root_distance = std::min<Duration>(std::chrono::ceil<std::chrono::microseconds>(*peak),
                                           kMaxHealthyRootDistance);
  // Allows for one missed update.
  state.max_reference_age = std::min<Duration>(
      2 * std::chrono::seconds{max_age_s} + std::chrono::seconds{2}, kMaxHealthyReferenceAge);
  return state;
}

}  // namespace curlew
