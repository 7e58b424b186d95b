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
/// No server is this close to a reference through another server.
constexpr Duration kMaxOrphanDistance = std::chrono::microseconds{4};

/// Returns the error at `time` of a server that has had no reference since `reply`.
Duration extrapolate_error(const ReferencedReply& reply, Duration max_error, UnixTime time) {
  return reply.get_error(max_error) +
         round_to_duration(to_seconds(abs(time - reply.time)) * kDispersionRate.ppb);
}

std::uint64_t get_source(const Measurement& measurement) {
  return std::uint64_t{measurement.stratum} << 32 | measurement.reference_id;
}

std::size_t get_resolution_index(const Measurement& measurement) {
  return measurement.has_fine_root_distance ? 1 : 0;
}

}  // namespace

ServerErrorLimit::ServerErrorLimit(std::optional<Duration> healthy_distance,
                                   const HoldoverEvidence& evidence)
    : healthy_distance_(healthy_distance), evidence_(evidence) {
  // A calibration before version 4 shows that the server had a reference, but not when.
  if (healthy_distance && !evidence.referenced_reply) {
    evidence_.referenced_reply = kUnknownReferencedReply;
  }
  // Without the usual age, a reference timestamp that may have been overdue is so until its update.
  if (!healthy_distance && !evidence.baseline && evidence.referenced_reply &&
      evidence.referenced_reply->excess_distance > Duration{}) {
    evidence_.baseline.emplace().max_reference_ages_s.front() = 0;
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
  HeaderBaseline& baseline =
      evidence_.baseline ? *evidence_.baseline : evidence_.baseline.emplace();
  baseline.time = measurement.server_receive;
  record_variation(measurement, distance, has_reference, baseline);
  // An overtaken reply is no decrease. The counter orders the replies after a step of the server.
  if (measurement.server_receive >= recorded_reply_.server_receive ||
      measurement.counter_send > recorded_reply_.counter_receive) {
    recorded_reply_ = {measurement.server_receive, measurement.counter_receive};
    record_distance(measurement, distance, has_reference, baseline);
  }
  const FirstReply first = first_reply_.value_or(FirstReply{now, measurement.server_receive});
  first_reply_ = first;
  // A pause of the host lengthens the first duration, and a step of the server the second.
  const Duration observed_duration =
      std::min(now - first.counter, abs(measurement.server_receive - first.server_receive));

  // `max_error` replaces the root distance at which the server has shown that it is healthy.
  Duration replaced_distance{};
  if (healthy_distance_ && has_reference && get_source(measurement) == baseline.source) {
    replaced_distance = get_healthy_peak();
  } else if (!healthy_distance_ && !evidence_.has_varied &&
             observed_duration >= kMinConstantDuration) {
    replaced_distance = distance;
  }
  // A root distance can stay constant in holdover, so the reference timestamp counts in every case.
  const Duration excess =
      std::max(distance - replaced_distance, record_reference(measurement, baseline));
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

void ServerErrorLimit::record_variation(const Measurement& measurement, Duration distance,
                                        bool has_reference, HeaderBaseline& baseline) {
  std::optional<Duration>& first_distance =
      baseline.first_distances[get_resolution_index(measurement)];
  const bool is_first_distance = !first_distance;
  has_new_evidence_ |= is_first_distance;
  first_distance = first_distance.value_or(distance);
  const Duration other_resolution_distance =
      baseline.first_distances[1 - get_resolution_index(measurement)].value_or(distance);
  bool has_varied = distance != first_distance ||
                    abs(distance - other_resolution_distance) > 2 * kRootDistanceResolution;
  // An appliance with a constant root distance may show a holdover only by naming another source.
  if (has_reference) {
    baseline.source = baseline.source != 0 ? baseline.source : get_source(measurement);
    has_varied |= baseline.source != get_source(measurement);
  }
  // The last reply may be older than `baseline`.
  if (const std::optional<ReferencedReply>& last_reply = evidence_.referenced_reply;
      last_reply && is_first_distance) {
    has_varied |= measurement.stratum != last_reply->stratum ||
                  abs(distance - last_reply->root_distance) > 2 * kRootDistanceResolution;
  }
  has_new_evidence_ |= has_varied && !std::exchange(evidence_.has_varied, true);
}

Duration ServerErrorLimit::record_reference(const Measurement& measurement,
                                            HeaderBaseline& baseline) {
  if (!measurement.has_reference_timestamp) {
    return kRootDistanceLimit;
  }
  // Ages are whole seconds, so one reference timestamp gives times that differ by less than this.
  constexpr Duration kMinUpdateInterval = std::chrono::milliseconds{1500};
  const UnixTime time =
      measurement.server_receive - std::chrono::seconds{measurement.reference_age_s};
  if (!reference_time_ || time < *reference_time_ - kMinUpdateInterval) {
    reference_time_ = time;
  } else if (time >= *reference_time_ + kMinUpdateInterval) {
    const Duration age = measurement.server_receive - *std::exchange(reference_time_, time);
    const auto max_age_s = static_cast<std::uint8_t>(
        std::min<double>(std::ceil(2 * to_seconds(age)), kMaxHealthyReferenceAgeS));
    // A smaller decrease is jitter, which the next save records.
    has_new_evidence_ |= 2 * max_age_s <= baseline.get_max_reference_age_s();
    auto& ages_s = baseline.max_reference_ages_s;
    *std::shift_left(ages_s.begin(), ages_s.end(), 1) = max_age_s;
    accounted_age_s_ = 0;
    finish_reference_interval(series_[get_resolution_index(measurement)]);
  }
  const std::int32_t overdue_s =
      measurement.reference_age_s -
      std::min<std::int32_t>(accounted_age_s_ + baseline.get_max_reference_age_s(),
                             kMaxHealthyReferenceAgeS);
  has_new_evidence_ |= overdue_s > 0 && !is_reference_overdue_;
  is_reference_overdue_ = overdue_s > 0;
  return round_to_duration(std::max(overdue_s, 0) * kDispersionRate.ppb);
}

void ServerErrorLimit::finish_reference_interval(Series& series) {
  if (series.range && series.range->get_width() <= kRootDistanceResolution) {
    constant_update_count_ = update_count_;
  }
  if (series.last_distance) {
    series.range = {*series.last_distance, *series.last_distance};
  }
}

void ServerErrorLimit::record_distance(const Measurement& measurement, Duration distance,
                                       bool has_reference, HeaderBaseline& baseline) {
  Series& series = series_[get_resolution_index(measurement)];
  const Duration last_distance = std::exchange(series.last_distance, distance).value_or(distance);
  if (series.range) {
    series.range = {std::min(series.range->low, distance), std::max(series.range->high, distance)};
  }
  if (distance < last_distance) {
    accounted_age_s_ = 0;
  } else if (distance > last_distance && !is_reference_overdue_) {
    accounted_age_s_ =
        std::min<std::int32_t>(measurement.reference_age_s, kMaxHealthyReferenceAgeS);
  }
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
  has_new_evidence_ |= distance < baseline.lowest_distance - kRootDistanceResolution;
  baseline.lowest_distance = std::min(baseline.lowest_distance, distance);
  const bool is_healthy = is_update || distance < 2 * kRootDistanceResolution;
  if (is_healthy) {
    has_new_evidence_ |=
        std::exchange(baseline.source, get_source(measurement)) != get_source(measurement);
  }
  if (is_healthy || healthy_distance_) {
    healthy_distance_ = std::min(healthy_distance_.value_or(distance), baseline.lowest_distance);
  }
}

Duration ServerErrorLimit::get_healthy_peak() const {
  // One peak may be the end of a holdover, so the lowest of several counts.
  if (update_count_ < 2) {
    return *healthy_distance_;
  }
  const std::size_t count = std::min(update_count_, kPeakCount);
  const Duration min_fall = std::ranges::min(std::span(falls_).first(count));
  // If the root distance is constant between updates, a fall beyond its rounding ends a holdover.
  if (constant_update_count_ && update_count_ - *constant_update_count_ < kPeakCount &&
      min_fall > 2 * kRootDistanceResolution) {
    return *healthy_distance_;
  }
  // Growth that no update takes back, as on a more distant source, is an error of the server.
  const Duration max_growth = std::min(min_fall + kRootDistanceResolution, kMaxHealthyGrowth);
  return std::clamp(std::ranges::min(std::span(peaks_).first(count)), *healthy_distance_,
                    *healthy_distance_ + max_growth);
}

}  // namespace curlew
