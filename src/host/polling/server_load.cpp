#include "host/polling/server_load.h"

#include <algorithm>
#include <cmath>

namespace curlew {
namespace {

/// The rate of requests that wait less than one service time is highest at this load.
constexpr double kMaxLoad = 0.6;

/// Of one exchange in a moving average.
constexpr double kShareWeight = 1.0 / 16;
/// A busy server has steady residence times. An idle one usually has to wake up first.
constexpr double kServiceTimesPerWakeup = 1.25;
constexpr double kMinIdleWakeupShare = 0.5;

/// Two delays match within a quarter of the service time, but at least within this jitter.
constexpr double kJitterNs = 2e3;
/// Up to a load of 0.85, most waits are below this many service times. A round trip that exceeds
/// the lowest by more than that and than kMinLateExcessNs is late: it met a queue in the network.
constexpr double kServiceTimesPerLateExcess = 6;
constexpr double kMinLateExcessNs = 150e3;
/// Above this share of late round trips, the network's queue hides the server's.
constexpr double kMaxLateShare = 0.3;
/// A fast server's queue is much shorter than the network's, so even a light one in the network
/// would pass for load. After kSettledSampleCount samples, only a quiet path adds more.
constexpr double kMaxFastServerLateShare = 0.05;
constexpr int kSettledSampleCount = 1024;
/// The lowest round trip rises by this much for each exchange, to follow a longer route.
constexpr double kRoundTripRiseNs = 250;

/// Enough to tell a load of 2/3 from none.
constexpr int kMinSampleCount = 96;
constexpr int kMinReverseMatchCount = 48;
/// The counts are halved here.
constexpr int kMaxSampleCount = 4096;
constexpr int kSamplesPerUpdate = 32;
/// For each update: 0.1 an hour. Network queues resemble load for minutes, and a fleet grows
/// slowly.
constexpr double kMaxLoadIncrease = 0.001;
/// Jitter hides too much of this server's queue to deny extra polls, and its waits stay short near
/// saturation. RequestLimiter finds its capacity.
constexpr double kFastServiceTimeNs = 6e3;

/// If the network's queues prevent a measurement, capacity is assumed up to this service time,
/// which suffices for thousands of hosts.
constexpr double kMaxUnmeasuredServiceTimeNs = 60e3;
constexpr int kMeasurementTimeoutCount = 512;
/// A host that starts behind a queue waits only until the start-up burst of a fleet has drained, if
/// its bound is wide. With a narrower one it has too little to gain to risk an overload.
constexpr double kWideBoundUs = 250;
constexpr double kMinQueuedLateShare = 0.6;
constexpr int kBurstExchangeCount = 24;
/// Neither applies if the few samples so far suggest load.
constexpr int kMinEarlySampleCount = 16;
constexpr double kMinIdleMatchRatio = 0.8;

int to_poll_count(double load) {
  constexpr double kMinLoad = 1e-6;
  return static_cast<int>(kMaxLoad / std::clamp(load, kMinLoad, kMaxLoad));
}

}  // namespace

void ServerLoadEstimator::add_exchange(const Exchange& exchange, Rate rate, bool is_polled_faster) {
  const double residence_ns = to_nanoseconds(exchange.server_transmit - exchange.server_receive);
  service_time_ns_ = std::clamp(residence_ns, 0.0, service_time_ns_);
  const bool has_woken = residence_ns > kServiceTimesPerWakeup * service_time_ns_;
  wakeup_share_ += kShareWeight * ((has_woken ? 1 : 0) - wakeup_share_);

  const auto [forward_change_ns, reverse_change_ns] =
      compute_delay_change(previous_, exchange, rate);
  previous_ = ExchangeTimes(exchange);

  // The selection uses only earlier exchanges, so it does not bias the counts.
  const double max_late_share =
      sample_count_ >= kSettledSampleCount && service_time_ns_ <= kFastServiceTimeNs
          ? kMaxFastServerLateShare
          : kMaxLateShare;
  const bool is_sample =
      late_share_ <= max_late_share && !(is_polled_faster && is_measured_ && max_poll_count_ > 1);
  update_late_share(to_nanoseconds(exchange.counter_receive - exchange.counter_send) -
                    residence_ns);

  if (is_sample) {
    const double tolerance_ns = std::max(service_time_ns_ / 4, kJitterNs);
    forward_match_count_ += forward_change_ns <= tolerance_ns ? 1 : 0;
    reverse_match_count_ += reverse_change_ns <= tolerance_ns ? 1 : 0;
    if (++sample_count_ % kSamplesPerUpdate == 0) {
      update_measured_limit();
    }
  }
  if (!is_measured_) {
    update_assumed_limit();
  }
}

void ServerLoadEstimator::record_bound(double bound_us) {
  has_had_wide_bound_ |= exchange_count_ >= kBurstExchangeCount && bound_us > kWideBoundUs;
}

int ServerLoadEstimator::get_max_poll_count() const {
  return is_slow_and_steady() ? max_poll_count_ : to_poll_count(0);
}

std::optional<Duration> ServerLoadEstimator::find_slow_service_time() const {
  return is_slow_and_steady() && std::isfinite(service_time_ns_)
             ? std::optional{round_to_duration(service_time_ns_)}
             : std::nullopt;
}

bool ServerLoadEstimator::is_slow_and_steady() const {
  return service_time_ns_ > kFastServiceTimeNs && wakeup_share_ < kMinIdleWakeupShare;
}

bool ServerLoadEstimator::is_load_suspected() const {
  return wakeup_share_ < kMinIdleWakeupShare && sample_count_ >= kMinEarlySampleCount &&
         forward_match_count_ < kMinIdleMatchRatio * reverse_match_count_;
}

void ServerLoadEstimator::update_late_share(double round_trip_ns) {
  const double late_excess_ns =
      std::max(kServiceTimesPerLateExcess * service_time_ns_, kMinLateExcessNs);
  const double excess_ns = round_trip_ns - lowest_round_trip_ns_;
  lowest_round_trip_ns_ = std::min(lowest_round_trip_ns_ + kRoundTripRiseNs, round_trip_ns);
  late_share_ += kShareWeight * ((excess_ns > late_excess_ns ? 1 : 0) - late_share_);
  if (excess_ns < -late_excess_ns && to_poll_count(load_) == 1) {
    // What seemed to be load was a standing queue in the network.
    sample_count_ = forward_match_count_ = reverse_match_count_ = 0;
    is_measured_ = false;
  }
}

void ServerLoadEstimator::update_measured_limit() {
  if (sample_count_ >= kMinSampleCount && reverse_match_count_ >= kMinReverseMatchCount) {
    is_measured_ = true;
    // One standard error keeps noise from limiting the polls of an idle server. A slow server gets
    // two on the other side, because a few hosts that underestimate its load lengthen every wait.
    const double error_factor = service_time_ns_ <= kMaxUnmeasuredServiceTimeNs ? 1 : -2;
    const double relative_error =
        std::sqrt(2 * std::max(1.0 / reverse_match_count_ - 1.0 / sample_count_, 0.0));
    const double match_ratio =
        (1 + error_factor * relative_error) * forward_match_count_ / reverse_match_count_;
    // Short waits match too, which raises the ratio from (1 - load)^2 to nearly 1 - load. Jitter
    // hides the shortest ones.
    const double jitter_factor = 1 + 2 * kJitterNs / service_time_ns_;
    load_ = std::clamp(jitter_factor * (1 - match_ratio), 0.0, load_ + kMaxLoadIncrease);
    max_poll_count_ = to_poll_count(load_);
  }
  if (sample_count_ == kMaxSampleCount) {
    sample_count_ /= 2;
    forward_match_count_ /= 2;
    reverse_match_count_ /= 2;
  }
}

void ServerLoadEstimator::update_assumed_limit() {
  exchange_count_ = std::min(exchange_count_ + 1, kMeasurementTimeoutCount);
  const bool is_unmeasurable = exchange_count_ == kMeasurementTimeoutCount ||
                               (has_had_wide_bound_ && late_share_ >= kMinQueuedLateShare);
  const bool has_capacity =
      is_unmeasurable && !is_load_suspected() && service_time_ns_ <= kMaxUnmeasuredServiceTimeNs;
  max_poll_count_ = has_capacity ? to_poll_count(0) : 1;
}

}  // namespace curlew
