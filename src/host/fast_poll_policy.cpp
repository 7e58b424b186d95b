#include "host/fast_poll_policy.h"

#include <algorithm>
#include <utility>

#include "curlew/reading.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr int kBlockSize = 32;
/// A round trip this close to the floor adds at most 20 us to the bound.
constexpr Duration kCleanExcess = 40us;
constexpr double kCleanShareWeight = 1.0 / 16;
/// A link with a utilization of 50% stays far above the first share. The second adds hysteresis.
constexpr double kMinCleanShare = 0.15;
constexpr double kRecoveredCleanShare = 0.35;

/// A run of round trips this far above the floor is a new route or the start of congestion.
constexpr Duration kStepExcess = 400us;
constexpr int kStepRunLength = 2;

/// Leaves room below 50 us for the bound to grow until the next clean exchange.
constexpr Duration kSufficientBound = 25us;
/// Until then, a path that seems too long for an answer may only be behind a full queue.
constexpr std::uint64_t kExplorationExchangeCount = 256;

/// A floor loses the largest growth of the bound between two clean exchanges for the rest of its
/// detour, so its path is polled faster before the bound is wide.
constexpr int kMinFloorPollCount = 2;
constexpr int kMaxFloorPollCount = 4;
constexpr Duration kSufficientFloorError = 35us;
/// Under correlated queues, more samples only cost a floor more of its size. Such queues move the
/// lowest round trip from block to block.
constexpr Duration kMaxSteadyChange = 15us;
constexpr int kUnsteadyBlockCount = 16;
/// Beyond this, the gain is under a tenth of the bound and reaches neither 50 nor 100 us.
constexpr Duration kMaxErrorNearTarget = 150us;

/// More than the buffer of a switch. The queue of an overloaded server reaches it within a second.
constexpr Duration kOverloadExcess = 50ms;
constexpr int kOverloadRunLength = 2;
/// Requests that wait longer in the host or the server form bursts, which an extra one lengthens.
constexpr Duration kMaxHoldTime = 10ms;
/// Rare under a random loss of 30%.
constexpr int kMaxLostExtraCount = 8;
constexpr int kMinBackoffLength = 64;
constexpr int kMaxBackoffLength = 4096;

Duration get_max_error(const Estimate& estimate) {
  return std::max(estimate.time - estimate.bound.earliest, estimate.bound.latest - estimate.time);
}

}  // namespace

bool is_bound_near_target(const Estimate& estimate) {
  return get_max_error(estimate) <= kMaxErrorNearTarget;
}

void FastPollPolicy::add_exchange(const Exchange& exchange,
                                  const std::optional<Estimate>& estimate) {
  is_reply_outstanding_ = false;
  lost_extra_count_ = is_last_request_extra_ ? 0 : lost_extra_count_;
  const Duration duration = exchange.counter_receive - exchange.counter_send;
  const Duration service_time =
      std::clamp(exchange.server_transmit - exchange.server_receive, {}, duration);
  const Rate rate = estimate ? estimate->rate : Rate{};
  const Duration round_trip =
      duration - service_time - round_to_duration(to_seconds(service_time) * rate.ppb);
  update_clean_share(round_trip);
  lowest_round_trip_ = std::min(lowest_round_trip_, round_trip);

  overload_run_length_ = duration - lowest_round_trip_ > kOverloadExcess
                             ? std::min(overload_run_length_ + 1, kOverloadRunLength)
                             : 0;
  if (overload_run_length_ == kOverloadRunLength && get_poll_count() > 1) {
    start_backoff();
  }

  // A late or interleaved reply completes the exchange of the previous request.
  const CounterTime send_time =
      exchange.counter_send < last_send_time_ ? previous_send_time_ : last_send_time_;
  const bool is_held =
      exchange.counter_send - kMaxHoldTime > send_time || service_time > kMaxHoldTime;
  slow_poll_policy_.add_exchange(is_held, is_queued_,
                                 is_held && estimate && is_bound_near_target(*estimate));
  if (is_held) {
    poll_count_ = 1;
    return;
  }
  server_load_.add_exchange(exchange, rate, is_queued_);
  poll_count_ = is_queued_ || has_floor_ ? std::min(choose_poll_count(exchange, estimate),
                                                    server_load_.get_max_poll_count())
                                         : 1;
}

int FastPollPolicy::choose_poll_count(const Exchange& exchange,
                                      const std::optional<Estimate>& estimate) const {
  const Duration bound =
      estimate ? (estimate->bound.latest - estimate->bound.earliest) / 2 : Duration::max();
  const Duration best_bound =
      (lowest_round_trip_ - exchange.min_delays.forward - exchange.min_delays.reverse) / 2 +
      exchange.root_distance;
  const Duration max_bound{kMaxBoundNs};
  const bool is_short_enough = best_bound < std::min(bound, max_bound) ||
                               (bound > max_bound && exchange_count_ < kExplorationExchangeCount);
  if (is_queued_ && (remaining_step_count_ > 0 ? best_bound < max_bound || is_short_enough
                                               : is_short_enough && bound > kSufficientBound)) {
    return server_load_.get_max_poll_count();
  }
  if (has_floor_ && remaining_unsteady_count_ == 0 && estimate &&
      estimate->bound.route_compensated && is_bound_near_target(*estimate)) {
    return get_max_error(*estimate) > kSufficientFloorError ? kMaxFloorPollCount
                                                            : kMinFloorPollCount;
  }
  return 1;
}

void FastPollPolicy::record_regular_request() {
  if (is_reply_outstanding_ && !is_last_request_extra_) {
    poll_count_ = 1;
  }
  is_reply_outstanding_ = true;
  is_last_request_extra_ = false;
  if (remaining_backoff_count_ > 0) {
    --remaining_backoff_count_;
  } else if (backoff_length_ > 0) {
    --backoff_length_;
  }
}

bool FastPollPolicy::admit_extra_request() {
  if (is_reply_outstanding_) {
    return false;
  }
  if (lost_extra_count_ == kMaxLostExtraCount) {
    start_backoff();
    return false;
  }
  ++lost_extra_count_;
  is_reply_outstanding_ = is_last_request_extra_ = true;
  return true;
}

void FastPollPolicy::update_clean_share(Duration round_trip) {
  if (exchange_count_++ % kBlockSize == 0) {
    const Duration change =
        previous_block_min_ == Duration::max() ? Duration{} : abs(block_min_ - previous_block_min_);
    const bool is_unsteady = change > kMaxSteadyChange && change < kStepExcess;
    remaining_unsteady_count_ =
        is_unsteady ? kUnsteadyBlockCount : std::max(remaining_unsteady_count_ - 1, 0);
    previous_block_min_ = block_min_;
    block_min_ = round_trip;
  }
  block_min_ = std::min(block_min_, round_trip);
  const Duration excess = round_trip - std::min(block_min_, previous_block_min_);
  clean_share_ += kCleanShareWeight * ((excess <= kCleanExcess ? 1 : 0) - clean_share_);
  step_run_length_ = excess > kStepExcess ? step_run_length_ + 1 : 0;
  remaining_step_count_ = std::max(remaining_step_count_ - 1, 0);
  if (step_run_length_ >= kStepRunLength && !is_queued_) {
    clean_share_ = 0;
    remaining_step_count_ = 2 * kBlockSize;
  }
  is_queued_ = clean_share_ < (is_queued_ ? kRecoveredCleanShare : kMinCleanShare);
}

void FastPollPolicy::start_backoff() {
  remaining_backoff_count_ = backoff_length_ =
      std::clamp(4 * backoff_length_, kMinBackoffLength, kMaxBackoffLength);
  lost_extra_count_ = 0;
}

}  // namespace curlew
