#include "host/server_error_limit.h"

#include <cmath>
#include <span>
#include <utility>

#include "estimator/exchange.h"
#include "ntp/local_reference.h"

namespace curlew {
namespace {

/// Twice the minimum that ntpd and NTPsec advertise. Above it, they are still converging.
constexpr Duration kMaxHealthyDistance = std::chrono::milliseconds{2};
/// The growth of the root dispersion between updates in RFC 5905.
constexpr Rate kDispersionRate{15'000};
/// In holdover, that growth shows within this duration.
constexpr Duration kMinConstantDuration = std::chrono::milliseconds{2100};
/// That growth in the 64 s for which ntpd polls a reference clock by default.
constexpr Duration kMaxHealthyGrowth = std::chrono::milliseconds{1};
/// Twice the default interval of that reference clock, and of chronyd's `local` reference.
constexpr std::int32_t kMaxHealthyReferenceAgeS = 128;
/// No server is this close to a reference through another server.
constexpr Duration kMaxOrphanDistance = std::chrono::microseconds{4};

/// Returns the error at `time` of a server that has had no reference since `reply`.
Duration extrapolate_error(const ReferencedReply& reply, Duration max_error, UnixTime time) {
  return reply.get_error(max_error) +
         round_to_duration(to_seconds(abs(time - reply.time)) * kDispersionRate.ppb);
}

}  // namespace

ServerErrorLimit::ServerErrorLimit(std::optional<Duration> healthy_distance,
                                   const HoldoverEvidence& evidence)
    : healthy_distance_(healthy_distance), evidence_(evidence) {
  // A calibration before version 4 shows that the server had a reference, but not when.
  if (healthy_distance && !evidence.referenced_reply) {
    evidence_.referenced_reply = kUnknownReferencedReply;
  }
}

Duration ServerErrorLimit::apply_max_error(const Measurement& measurement, Duration distance,
                                           Duration max_error, CounterTime now) {
  std::optional<ReferencedReply>& referenced_reply = evidence_.referenced_reply;
  const bool has_reference =
      !is_local_reference(measurement.stratum, measurement.reference_id) &&
      !(referenced_reply && measurement.stratum > referenced_reply->stratum &&
        measurement.root_distance < kMaxOrphanDistance);
  if (!has_reference && referenced_reply) {
    // An orphan advertises no dispersion, although it is in holdover.
    return std::min(std::max(distance, extrapolate_error(*referenced_reply, max_error,
                                                         measurement.server_receive)),
                    kRootDistanceLimit - Duration{1});
  }
  Series& series = series_[measurement.has_fine_root_distance ? 1 : 0];
  // An appliance with a constant root distance may show a holdover only by naming another source.
  const std::uint64_t source = std::uint64_t{measurement.stratum} << 32 | measurement.reference_id;
  const std::uint64_t last_source = has_reference ? std::exchange(source_, source) : 0;
  if (distance != series.last_distance.value_or(distance) ||
      (last_source != 0 && last_source != source)) {
    has_new_evidence_ |= !std::exchange(evidence_.has_varied, true);
  }
  // An overtaken reply is no decrease. The counter orders the replies after a step of the server.
  if (measurement.server_receive >= recorded_reply_.server_receive ||
      measurement.counter_send > recorded_reply_.counter_receive) {
    recorded_reply_ = {measurement.server_receive, measurement.counter_receive};
    record_distance(distance, series, has_reference);
  }
  first_counter_ = first_counter_.value_or(now);

  // A root distance can stay constant in holdover, but the reference timestamp then ages.
  record_reference(measurement);
  const auto get_overdue_growth = [&measurement](std::int32_t max_age_s) {
    return round_to_duration(std::max(measurement.reference_age_s - max_age_s, 0) *
                             kDispersionRate.ppb);
  };
  Duration excess = distance;
  if (healthy_distance_ && has_reference) {
    excess = std::max(distance - get_healthy_peak(), get_overdue_growth(kMaxHealthyReferenceAgeS));
  } else if (!healthy_distance_ && !evidence_.has_varied && measurement.has_reference_timestamp &&
             now - *first_counter_ >= kMinConstantDuration) {
    excess = get_overdue_growth(get_max_reference_age_s());
  }
  const ReferencedReply reply{measurement.server_receive, distance, measurement.stratum,
                              std::min(excess, distance)};
  const Duration error = reply.get_error(max_error);
  if (has_reference) {
    has_new_evidence_ |= !referenced_reply || *referenced_reply == kUnknownReferencedReply ||
                         reply.stratum < referenced_reply->stratum ||
                         error > extrapolate_error(*referenced_reply, max_error, reply.time);
    referenced_reply = reply;
  }
  return error;
}

void ServerErrorLimit::record_reference(const Measurement& measurement) {
  // Ages are whole seconds, so one reference timestamp gives times that differ by less than this.
  constexpr Duration kMinUpdateInterval = std::chrono::milliseconds{1500};
  const UnixTime time =
      measurement.server_receive - std::chrono::seconds{measurement.reference_age_s};
  if (!reference_time_ || time < *reference_time_ - kMinUpdateInterval) {
    reference_time_ = time;
  } else if (time >= *reference_time_ + kMinUpdateInterval) {
    reference_ages_[reference_update_count_++ % kPeakCount] =
        measurement.server_receive - *std::exchange(reference_time_, time);
  }
}

std::int32_t ServerErrorLimit::get_max_reference_age_s() const {
  if (reference_update_count_ == 0) {
    return kMaxHealthyReferenceAgeS;
  }
  // One age may be the end of a holdover, so the lowest of several counts.
  const Duration age = std::ranges::min(
      std::span(reference_ages_).first(std::min(reference_update_count_, kPeakCount)));
  return static_cast<std::int32_t>(
      std::min<double>(std::ceil(2 * to_seconds(age)), kMaxHealthyReferenceAgeS));
}

void ServerErrorLimit::record_distance(Duration distance, Series& series, bool has_reference) {
  const Duration last_distance = std::exchange(series.last_distance, distance).value_or(distance);
  if (!has_reference) {
    return;
  }
  // A root distance falls only when the server's reference updates it.
  const bool is_update = distance < last_distance && distance <= kMaxHealthyDistance;
  if (is_update) {
    // The distance kept growing between the last reply and the update.
    const std::size_t index = update_count_++ % kPeakCount;
    peaks_[index] = last_distance + std::min(series.last_increase, 2 * kRootDistanceResolution);
    falls_[index] = peaks_[index] - distance;
  }
  series.last_increase = std::max(distance - last_distance, Duration{});
  lowest_distance_ = std::min(lowest_distance_, distance);
  if (healthy_distance_ || is_update || distance < 2 * kRootDistanceResolution) {
    healthy_distance_ = std::min(healthy_distance_.value_or(distance), lowest_distance_);
  }
}

Duration ServerErrorLimit::get_healthy_peak() const {
  // One peak may be the end of a holdover, so the lowest of several counts.
  if (update_count_ < 2) {
    return *healthy_distance_;
  }
  const std::size_t count = std::min(update_count_, kPeakCount);
  // Growth that no update takes back, as on a more distant source, is an error of the server.
  const Duration max_growth =
      std::min(std::ranges::min(std::span(falls_).first(count)) + kRootDistanceResolution,
               kMaxHealthyGrowth);
  return std::clamp(std::ranges::min(std::span(peaks_).first(count)), *healthy_distance_,
                    *healthy_distance_ + max_growth);
}

}  // namespace curlew
