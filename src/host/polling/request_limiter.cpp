#include "host/polling/request_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/min_max.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// A limit that the host does not use says nothing about the server's capacity. It decays by this
/// share in each poll interval.
constexpr double kIdleDecay = 0.01;
/// The queue at the moment that a fleet exceeds the capacity is proportional to the increase. Extra
/// requests are not urgent, so they rise by this share in place of kRateIncrease.
constexpr double kExtraRateIncrease = 0.02;
/// Frequent replies show a queue sooner, so each counts for at least this share of a poll interval.
constexpr double kMinIncreaseShare = 0.25;

/// The growth of the round trip that counts, for requests that are 1 s apart. It scales with that
/// gap to the power of 1.5, so each halving of the rate makes jitter less likely to cause another.
constexpr double kGrowthThresholdS = 5e-3;
constexpr double kMinGrowthThresholdS = 1e-3;
/// For a server that was measured idle: above the jitter of a congested link. A higher value
/// lengthens the first queue of a fleet that exceeds the capacity only with extra polls.
constexpr double kIdleGrowthThresholdS = 10e-3;
/// Requests that are closer leave time to wait for a second late reply.
constexpr double kMaxConfirmationGapS = 0.3;
/// A later reply met a queue, so it ends a burst.
constexpr double kMaxPromptDelayS = 5e-3;
/// A constant round trip may be that of a long route, up to this value.
constexpr double kMaxRouteDelayS = 0.5;

/// A shorter residence time is no queue: the server may have had to wake up.
constexpr int kMinReportedQueueLength = 32;
constexpr Duration kMinReportedWait = 250us;
/// A host that starts while the buffer is full never sees the service time itself.
constexpr Duration kMaxServiceTime = 1ms;
/// A full buffer gives this many waits in a row that differ by at most this fraction.
constexpr int kStandingWaitCount = 4;
constexpr int kSteadyWaitDivisor = 16;
/// How long a reported wait and a full buffer count. Clients that shed load keep the buffer from
/// filling again, so they must remember that it did.
constexpr Duration kServerMemory = 30min;
/// A reported queue counts as full for this many replies after a loss. The clients of a full buffer
/// then shed more than the excess, so that it drains.
constexpr int kLossMemoryReplyCount = 4;

/// Clients that react at once remove only the excess load, and leave the server nearly saturated.
/// Each request then waits for several service times, which is harmless up to this one. The clients
/// of a slower server wait until all of them have seen its queue, and then keep half the rate for
/// kHoldFactor times as long.
constexpr Duration kNegligibleServiceTime = 5us;
constexpr int kReactionDelayFactor = 200'000;
constexpr Duration kMaxReactionDelay = 4s;
constexpr int kMaxReactionIntervalCount = 4;
constexpr int kHoldFactor = 64;
/// That wait lets the queue grow far beyond the threshold. Jitter that just passes it starts no
/// hold.
constexpr double kMinHoldGrowth = 3;
constexpr double kMinHoldDelayS = 10e-3;

/// The four short rounds of a burst. A fleet that starts at once is then answered, if the server
/// has the capacity for its regular polls, and the fifth round finds no queue.
constexpr Duration kBurstTimeout = 600ms;
/// The share of a gap that the jitter of the schedule leaves.
constexpr double kMinGapShare = 0.9;
/// A queue that is longer than the time between requests grows for several requests before a reply
/// shows it. With requests this many round trips apart, it drains at any load.
constexpr double kMinGapRoundTripCount = 2;

/// The less likely the server is to be busy, the more likely a small growth is the network's.
double compute_growth_threshold_s(double gap_s, bool has_load_evidence, ServerLoad server_load) {
  const double first_threshold_s =
      server_load == ServerLoad::kIdle ? kIdleGrowthThresholdS : kGrowthThresholdS;
  return select_max(kGrowthThresholdS * gap_s * std::sqrt(gap_s),
                    has_load_evidence ? kMinGrowthThresholdS : first_threshold_s);
}

}  // namespace

void RequestLimiter::record_request(CounterTime now) {
  last_request_time_ = now;
  update_resume_time();
}

void RequestLimiter::record_burst_request(CounterTime now, Duration poll_interval) {
  pause_end_time_ = now + std::min(kBurstTimeout, poll_interval / 5 * 3);
  update_resume_time();
}

void RequestLimiter::record_reply(const ReplyTiming& reply, double demand, Duration poll_interval) {
  update_rate(reply, demand, poll_interval);
  update_resume_time();
}

Duration RequestLimiter::get_min_request_gap() const {
  if (last_delay_s_ <= kMaxRouteDelayS) [[likely]] {
    return {};
  }
  return round_to_duration(1e9 * std::min(kMinGapRoundTripCount * last_delay_s_,
                                          kMinGapShare * to_seconds(kMaxRequestInterval)));
}

void RequestLimiter::update_resume_time() {
  const Duration gap = get_min_request_gap();
  limit_.resume_time = gap > Duration::zero() ? std::max(pause_end_time_, last_request_time_ + gap)
                                              : pause_end_time_;
}

void RequestLimiter::update_rate(const ReplyTiming& reply, double demand, Duration poll_interval) {
  const double delay_s = to_seconds(reply.receive_time - reply.send_time);
  const Duration gap = reply.send_time - std::exchange(last_send_time_, reply.send_time);
  const double gap_s = reply_count_ == 0 ? 0 : std::abs(to_seconds(gap));
  const bool is_queue_reported = detect_reported_queue(reply.residence_time);
  lossy_reply_count_ =
      reply.follows_loss ? kLossMemoryReplyCount : std::max(lossy_reply_count_ - 1, 0);
  if (gap < Duration::zero() && -gap > kMaxRequestInterval) [[unlikely]] {
    // The counter has jumped backward.
    halving_time_.reset();
    last_halving_time_ = saturation_end_time_ = jitter_end_time_ = hold_end_time_ =
        pause_end_time_ = CounterTime::min();
  }
  const bool has_load_evidence =
      overloaded_reply_count_ > 0 || reply.server_load == ServerLoad::kBusy;
  const bool has_dropped = is_queue_reported && lossy_reply_count_ > 0;
  const bool may_be_jitter = detect_jitter(reply, has_dropped);
  // Otherwise a queue that the server reports is its load, and its buffer may be short.
  const double growth = measure_delay_growth(delay_s, gap_s) /
                        (is_queue_reported && !may_be_jitter
                             ? kMinGrowthThresholdS
                             : compute_growth_threshold_s(
                                   gap_s, has_load_evidence && !may_be_jitter, reply.server_load));
  const bool has_grown_before = std::exchange(has_grown_, growth > 1);
  const bool is_overloaded =
      may_be_jitter ? has_grown_ && has_grown_before : has_grown_ || has_dropped;
  // A request from before the last halving shows the load that caused it.
  if (is_overloaded && reply.send_time >= last_halving_time_) [[unlikely]] {
    halving_time_ = halving_time_.value_or(reply.send_time + get_reaction_delay(poll_interval));
    is_hold_due_ |= growth > kMinHoldGrowth && delay_s > kMinHoldDelayS;
  }
  if (halving_time_) [[unlikely]] {
    // The halving takes effect with the next request.
    if (to_seconds(*halving_time_ - reply.receive_time) * std::min(limit_.rate, demand) <=
        to_seconds(poll_interval)) {
      halve_rate(reply, poll_interval);
    }
    return;
  }
  if (delay_s < kMaxPromptDelayS) {
    pause_end_time_ = CounterTime::min();
  }
  const double interval_share = select_min(gap_s / to_seconds(poll_interval), 1.0);
  const double old_rate = limit_.rate;
  limit_.rate = select_max(kHeadroom * demand, old_rate * (1 - kIdleDecay * interval_share));
  if (old_rate < 1 && reply.server_load == ServerLoad::kIdle && delay_s < kMaxPromptDelayS &&
      !is_queue_reported) [[unlikely]] {
    limit_.rate = std::min(old_rate * (1 + kIdleRateIncrease), 1.0);
  } else if (reply.receive_time < hold_end_time_) [[unlikely]] {
    limit_.rate = std::min(limit_.rate, old_rate);
  } else if (has_load_evidence) {
    overloaded_reply_count_ = std::max(overloaded_reply_count_ - 1, 0);
    const double increase = old_rate < kHeadroom ? kRateIncrease : kExtraRateIncrease;
    limit_.rate = select_min(
        limit_.rate, old_rate * (1 + increase * select_max(interval_share, kMinIncreaseShare)));
  }
}

bool RequestLimiter::detect_jitter(const ReplyTiming& reply, bool has_dropped) {
  if (has_dropped && steady_wait_count_ == kStandingWaitCount) [[unlikely]] {
    saturation_end_time_ = reply.receive_time + kServerMemory;
  }
  if (reply.residence_time > service_time_ + kMinReportedWait) [[unlikely]] {
    jitter_end_time_ = reply.receive_time + kServerMemory;
  }
  // An interleaved reply reports the previous request's wait, so this goes by the server, not by
  // the reply.
  return reply.receive_time < jitter_end_time_ && reply.receive_time >= saturation_end_time_;
}

Duration RequestLimiter::get_reaction_delay(Duration poll_interval) const {
  return std::clamp(kReactionDelayFactor * (service_time_ - kNegligibleServiceTime), Duration{},
                    std::min(kMaxReactionDelay, kMaxReactionIntervalCount * poll_interval));
}

void RequestLimiter::halve_rate(const ReplyTiming& reply, Duration poll_interval) {
  halving_time_.reset();
  overloaded_reply_count_ = kOverloadMemoryReplyCount;
  double& rate = limit_.rate;
  // No request comes earlier than at the old rate, so the next one cannot lengthen the queue.
  pause_end_time_ = std::max(
      pause_end_time_,
      reply.send_time + round_to_duration(kMinGapShare * to_nanoseconds(poll_interval) / rate));
  const double min_rate =
      rate > kHeadroom ? 1 : to_seconds(poll_interval) / to_seconds(kMaxRequestInterval);
  rate = std::max(rate / 2, std::min(min_rate, 1.0));
  // The extra polls of the current interval keep their times.
  last_halving_time_ = std::max(
      reply.receive_time,
      reply.send_time +
          round_to_duration(kMinGapShare * to_nanoseconds(poll_interval) / std::max(rate, 1.0)));
  if (std::exchange(is_hold_due_, false)) {
    hold_end_time_ = reply.receive_time + kHoldFactor * get_reaction_delay(poll_interval);
  }
}

double RequestLimiter::measure_delay_growth(double delay_s, double gap_s) {
  const double previous_delay_s = std::exchange(last_delay_s_, delay_s);
  if (reply_count_++ == 0) [[unlikely]] {
    recent_delays_s_.fill(static_cast<float>(delay_s));
    return delay_s > kMaxRouteDelayS ? delay_s : 0;
  }
  float& oldest_delay_s = recent_delays_s_[reply_count_ % recent_delays_s_.size()];
  const double earlier_max_s = std::ranges::max(recent_delays_s_);
  const double growth_s = gap_s < kMaxConfirmationGapS
                              ? select_min(delay_s, previous_delay_s) - earlier_max_s
                              : delay_s - select_max(previous_delay_s, earlier_max_s);
  oldest_delay_s = static_cast<float>(previous_delay_s);
  if (previous_delay_s > kMaxRouteDelayS) [[unlikely]] {
    // That was no jitter, and would hide the next queue.
    recent_delays_s_.fill(0);
  }
  return growth_s;
}

bool RequestLimiter::detect_reported_queue(Duration residence_time) {
  if (residence_time > Duration::zero()) {
    service_time_ = std::min(service_time_, residence_time);
  }
  const Duration change = residence_time - std::exchange(last_residence_time_, residence_time);
  steady_wait_count_ = abs(change) <= residence_time / kSteadyWaitDivisor
                           ? std::min(steady_wait_count_ + 1, kStandingWaitCount)
                           : 1;
  return residence_time >
         std::clamp(kMinReportedQueueLength * service_time_, kMinReportedWait, kMaxServiceTime);
}

}  // namespace curlew
