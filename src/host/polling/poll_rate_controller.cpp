#include "host/polling/poll_rate_controller.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "common/min_max.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// The demand settles at (1 - u) / u polls if a share u of the samples is unqueued.
constexpr double kDemandIncrease = 0.5;
/// Applies in its place behind a deep queue, and to a lasting queue on an end within kNearTargetUs.
constexpr double kFastDemandIncrease = 2;
constexpr double kNearTargetUs = 100;
/// A shorter wait is no queue: this many microseconds, or this share of the bound.
constexpr double kMinQueueDelayUs = 10;
constexpr double kMinQueueShare = 0.05;
/// A path decides an end of the bound if it is within this distance of it, or this share of it.
constexpr double kDecidingMarginUs = 15;
constexpr double kDecidingMarginShare = 0.2;
/// Behind a deeper queue, the recent samples do not show how fast a rare one can be.
constexpr double kDeepQueueDelayUs = 250;

/// More than the buffer of a switch. The queue of an overloaded server reaches it within a second.
constexpr Duration kMaxResponseTime = 20ms;
/// Hosts that backed off at once would hold a server at the edge of saturation, unseen by the other
/// hosts. So all wait until each has seen the queue, and then let it drain. In poll intervals.
constexpr int kOverloadReactionDelay = 3;
constexpr int kOverloadDrainDelay = 3;
/// Tolerable losses for each sample. A server with a short buffer shows its overload as a few
/// losses behind a standing queue, and a rate limiter as many losses without one.
constexpr double kQueuedLossAllowance = 1.0 / 32;
constexpr double kUnqueuedLossAllowance = 0.5;
constexpr double kOverloadLossCount = 6;
/// Only an overload shows a server's capacity. After one, the limit stays at half for a long time
/// and then crosses the loads near saturation quickly, but no faster than the next one shows.
/// Each overload multiplies that time, and time without one shortens it. In poll intervals.
constexpr int kIncreaseDelay = 2;
constexpr int kMinRecoveryDelay = 256;
constexpr int kMaxRecoveryDelay = 4096;
constexpr int kRecoveryDelayFactor = 4;
/// A high limit rises by this fraction too.
constexpr int kIncreaseDivisor = 8;

/// Requests that wait longer form bursts, which each further request lengthens.
constexpr Duration kMaxHoldTime = 10ms;
/// Holds are over after half this many samples without one.
constexpr int kMaxHoldScore = 8;
/// A fleet's holds start together, so its hosts try half the rate together. In samples.
constexpr int kHalvingTrialLength = 16;
constexpr int kHalvingRetryCount = 1024;
constexpr double kMinHalvingGainUs = 30;

}  // namespace

void PollRateController::start_interval(int requests_per_poll) {
  requests_per_poll_ = requests_per_poll;
  if (overload_countdown_ > 0 && --overload_countdown_ == kOverloadDrainDelay) {
    halve_limit();
  }
  // The delay also runs without demand, so that a fleet's limits rise together.
  remaining_increase_delay_ = std::max(remaining_increase_delay_ - 1, 0);
  if (remaining_increase_delay_ == 0 && overload_countdown_ == 0 && !is_last_request_held_ &&
      get_demand() > request_limit_) {
    request_limit_ += 1 + request_limit_ / kIncreaseDivisor;
    remaining_increase_delay_ = kIncreaseDelay;
  }
  request_limit_ = std::min(request_limit_, server_capacity_);
  if (remaining_increase_delay_ == 0 && recovery_delay_ > 0) {
    --recovery_delay_;
  }
}

void PollRateController::add_sample(const PollSample& sample, CounterTime time,
                                    const ByDirection<std::optional<double>>& queue_delays_us) {
  const double elapsed_s = std::abs(to_seconds(time - std::exchange(last_sample_time_, time)));
  for (const std::size_t index : kDirectionIndexes) {
    const double distance_us = sample.delays_us[index] + sample.root_distance_us;
    const double bound_us = sample.bound_distances_us[index];
    double& tightest_us = tightest_distances_us_[index];
    tightest_us = select_min(tightest_us + sample.growth_rates_ppm[index] * elapsed_s, distance_us);
    if (index == 0) {
      excess_loss_count_ -=
          select_min(excess_loss_count_,
                     distance_us <= tightest_us ? kUnqueuedLossAllowance : kQueuedLossAllowance);
    }
    if (!queue_delays_us[index]) {
      continue;
    }
    const double queue_us = *queue_delays_us[index];
    const bool is_queued = queue_us > select_max(kMinQueueDelayUs, kMinQueueShare * bound_us);
    // Other paths decide the bound if this one is well inside it, or outside even without a queue.
    const bool is_deciding =
        tightest_us > bound_us - select_max(kDecidingMarginUs, kDecidingMarginShare * bound_us) &&
        select_min(tightest_us - kDecidingMarginUs, distance_us - queue_us) < bound_us;
    const bool is_deep = queue_us > kDeepQueueDelayUs;
    const bool is_poll_useful =
        bound_us > kSufficientBoundUs && is_queued && (is_deciding || is_deep);
    double& demand = demands_[index];
    const bool is_urgent = is_deep || (bound_us < kNearTargetUs && demand >= 1 + kDemandIncrease);
    const double increase = is_urgent ? kFastDemandIncrease : kDemandIncrease;
    demand =
        std::clamp<double>(is_poll_useful ? demand + increase : demand / 2, 1, max_request_count_);
  }
}

void PollRateController::record_hold_time(Duration hold_time, const PollSample& sample) {
  hold_score_ = std::clamp(hold_score_ + (hold_time > kMaxHoldTime ? 1 : -2), 0, kMaxHoldScore);
  if (hold_score_ == 0 || (held_sample_count_ == kHalvingRetryCount && !is_rate_halved_)) {
    held_sample_count_ = 0;
    halving_gain_us_ = 0;
    is_rate_halved_ = false;
    return;
  }
  held_sample_count_ = std::min(held_sample_count_ + 1, kHalvingRetryCount);
  if (held_sample_count_ <= 2 * kHalvingTrialLength) {
    halving_gain_us_ += (is_rate_halved_ ? -1 : 1) * sample.delays_us[0] / kHalvingTrialLength;
    is_rate_halved_ = held_sample_count_ == 2 * kHalvingTrialLength
                          ? halving_gain_us_ > kMinHalvingGainUs
                          : held_sample_count_ >= kHalvingTrialLength;
  }
}

void PollRateController::record_response_time(Duration hold_time, Duration response_time) {
  is_last_request_held_ = hold_time > kMaxHoldTime;
  const bool is_late = response_time > kMaxResponseTime;
  if (std::exchange(is_last_reply_late_, is_late) && is_late && overload_countdown_ == 0) {
    overload_countdown_ = kOverloadReactionDelay + kOverloadDrainDelay;
    request_limit_ = std::clamp(allowance_, 1, request_limit_);
  }
  has_recovered_ |= !is_late;
}

void PollRateController::record_loss() {
  if (std::min(get_request_count(), allowance_) > 1 && ++excess_loss_count_ >= kOverloadLossCount) {
    excess_loss_count_ = 0;
    request_limit_ = std::min(request_limit_, allowance_);
    halve_limit();
  }
}

int PollRateController::get_request_count() const {
  return hold_score_ == 0 && !is_last_request_held_ ? std::min(get_demand(), request_limit_) : 1;
}

int PollRateController::get_demand() const {
  const auto poll_count = static_cast<int>(select_max(demands_[0], demands_[1]));
  return std::min(poll_count * requests_per_poll_, max_request_count_);
}

void PollRateController::halve_limit() {
  // The limit that showed the overload is above the capacity, so its half is rounded down further.
  request_limit_ = std::max(static_cast<int>(std::bit_floor(request_limit_ / 2U)), 1);
  if (std::exchange(has_recovered_, false)) {
    recovery_delay_ =
        std::clamp(kRecoveryDelayFactor * recovery_delay_, kMinRecoveryDelay, kMaxRecoveryDelay);
  }
  remaining_increase_delay_ = recovery_delay_;
}

}  // namespace curlew
