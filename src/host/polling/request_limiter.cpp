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
/// A host that starts while the buffer is full never sees the service time itself. A longer one is
/// taken for a wait while the share of losses exceeds the minimum, as after two in five requests.
constexpr Duration kMaxServiceTime = 1ms;
constexpr double kMinFullBufferLossShare = 0.19;
constexpr double kRecentLossWeight = 1.0 / 8;
/// A full buffer gives this many waits in a row that differ by at most this fraction.
constexpr int kStandingWaitCount = 4;
constexpr int kSteadyWaitDivisor = 16;
/// If its service times vary, it still gives a long wait to every request. So many of the last 16
/// such replies then follow a loss.
constexpr std::size_t kMinQueuedLossCount = 6;
/// How long a reported wait counts, and a full buffer: longer jitter would pass for load for good.
constexpr Duration kServerMemory = 30min;
/// A reported queue counts as full for this many replies after a loss. The clients of a full buffer
/// then shed more than the excess, so that it drains.
constexpr int kLossMemoryReplyCount = 4;

/// At the load that UtilizationController keeps, waits of this many service times are no overload.
constexpr double kMaxControlledQueueLength = 8;
/// Forward jitter in the network looks like the target load at any rate. So this many replies in a
/// row at the regular rate keep the control at or above kMinSustainedRate, for the halvings within
/// kCapacityMemory.
constexpr int kSustainedReplyCount = 256;
constexpr double kMinSustainedRate = 0.25;
constexpr Duration kCapacityMemory = 10min;
/// A reported wait costs no accuracy, so its target only keeps the buffer from filling. A request
/// matches if it waited for at most this many service times, or kMinReportedWait.
constexpr int kMaxMatchedQueueLength = 4;
constexpr double kReportedRelativeServiceTime = 1.5;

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
  update_capacity_evidence(reply.receive_time);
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
  loss_share_ += kRecentLossWeight * ((reply.follows_loss ? 1 : 0) - loss_share_);
  const bool is_queue_reported = detect_reported_queue(reply.residence_time);
  lossy_reply_count_ =
      reply.follows_loss ? kLossMemoryReplyCount : std::max(lossy_reply_count_ - 1, 0);
  if (gap < Duration::zero() && -gap > kMaxRequestInterval) [[unlikely]] {
    // The counter has jumped backward.
    last_halving_time_ = saturation_end_time_ = capacity_end_time_ = jitter_end_time_ =
        pause_end_time_ = CounterTime::min();
  }
  const bool has_load_evidence =
      overloaded_reply_count_ > 0 || reply.server_load == ServerLoad::kBusy;
  if (reply.delay_match) [[unlikely]] {
    utilization_controller_.record_match(limit_.rate, *reply.delay_match);
  }
  const bool may_be_jitter = detect_jitter(reply);
  const std::optional<DelayMatch> match = find_control_input(reply);
  const double stable_wait_s = match ? kMaxControlledQueueLength * to_seconds(service_time_) : 0;
  const double threshold_s =
      compute_growth_threshold_s(gap_s, has_load_evidence && !may_be_jitter, reply.server_load);
  const bool has_grown_before =
      std::exchange(has_grown_, measure_delay_growth(delay_s, gap_s) > stable_wait_s + threshold_s);
  const bool is_queue_growing = has_grown_ && (has_grown_before || !may_be_jitter);
  queued_losses_ = is_queue_reported ? (queued_losses_ << 1).set(0, reply.follows_loss) : 0;
  const bool is_buffer_full = is_queue_reported && lossy_reply_count_ > 0 &&
                              (steady_wait_count_ == kStandingWaitCount || !may_be_jitter ||
                               queued_losses_.count() >= kMinQueuedLossCount);
  // A request from before the last halving shows the load that caused it.
  if ((is_queue_growing || is_buffer_full) && reply.send_time >= last_halving_time_) [[unlikely]] {
    halve_rate(reply, poll_interval, is_buffer_full);
    return;
  }
  if (delay_s < kMaxPromptDelayS) {
    pause_end_time_ = CounterTime::min();
  }
  const double interval_share = select_min(gap_s / to_seconds(poll_interval), 1.0);
  const double step_weight = select_max(interval_share, kMinIncreaseShare);
  const double old_rate = limit_.rate;
  const double max_rate =
      select_max(kHeadroom * demand, old_rate * (1 - kIdleDecay * interval_share));
  limit_.rate = max_rate;
  if (match) [[unlikely]] {
    limit_.rate =
        std::min(max_rate, utilization_controller_.update_rate(old_rate, *match, step_weight));
  } else if (old_rate < 1 && reply.server_load == ServerLoad::kIdle && delay_s < kMaxPromptDelayS &&
             !is_queue_reported) [[unlikely]] {
    limit_.rate = std::min(old_rate * (1 + kIdleRateIncrease), 1.0);
  } else if (has_load_evidence) {
    overloaded_reply_count_ = std::max(overloaded_reply_count_ - 1, 0);
    const double increase = old_rate < kHeadroom ? kRateIncrease : kExtraRateIncrease;
    limit_.rate = select_min(limit_.rate, old_rate * (1 + increase * step_weight));
  }
  if (limit_.rate == max_rate) {
    utilization_controller_.deactivate();
  }
}

void RequestLimiter::update_capacity_evidence(CounterTime now) {
  sustained_reply_count_ =
      limit_.rate < 1 ? 0 : std::min(sustained_reply_count_ + 1, kSustainedReplyCount);
  if (sustained_reply_count_ == kSustainedReplyCount) {
    capacity_end_time_ = now + kCapacityMemory;
  }
}

std::optional<DelayMatch> RequestLimiter::find_control_input(const ReplyTiming& reply) const {
  if (!utilization_controller_.is_active()) [[likely]] {
    return std::nullopt;
  }
  if (reply.receive_time < saturation_end_time_) {
    const Duration max_wait = std::max(kMaxMatchedQueueLength * service_time_, kMinReportedWait);
    return DelayMatch{.is_forward_matched = reply.residence_time - service_time_ <= max_wait,
                      .is_reverse_matched = true,
                      .relative_service_time = kReportedRelativeServiceTime};
  }
  return reply.server_load == ServerLoad::kIdle ? std::nullopt : reply.delay_match;
}

bool RequestLimiter::detect_jitter(const ReplyTiming& reply) {
  if (reply.residence_time > service_time_ + kMinReportedWait) [[unlikely]] {
    jitter_end_time_ = reply.receive_time + kServerMemory;
  }
  // An interleaved reply reports the previous request's wait, so this goes by the server, not by
  // the reply.
  return reply.receive_time < jitter_end_time_;
}

void RequestLimiter::halve_rate(const ReplyTiming& reply, Duration poll_interval,
                                bool is_buffer_full) {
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
  if (is_buffer_full) {
    saturation_end_time_ = reply.receive_time + kServerMemory;
  }
  if (utilization_controller_.is_active() || is_buffer_full ||
      (rate < 1 && !utilization_controller_.is_load_below_target())) {
    const bool has_capacity = !is_buffer_full && reply.receive_time < capacity_end_time_;
    utilization_controller_.activate(
        rate, std::clamp(min_rate, has_capacity ? kMinSustainedRate : 0.0, 1.0));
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
  const Duration max_residence_time =
      std::max(kMinReportedQueueLength * service_time_, kMinReportedWait);
  const bool may_be_full =
      loss_share_ > kMinFullBufferLossShare || service_time_ <= kMaxServiceTime;
  return residence_time >
         (may_be_full ? std::min(max_residence_time, kMaxServiceTime) : max_residence_time);
}

}  // namespace curlew
