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

/// A busy server's queue looks like one in the network, so extra requests need evidence of capacity
/// for those of thousands of hosts: a service time this short, or this share of clean exchanges.
constexpr Duration kMaxServiceTime = 60us;
constexpr double kIdleCleanShare = 0.75;
/// More than the buffer of a switch. The queue of an overloaded server reaches it within a second.
constexpr Duration kOverloadExcess = 50ms;
constexpr int kOverloadRunLength = 2;
/// Requests that wait longer in the host leave in bursts, which an extra request only lengthens.
constexpr Duration kMaxHoldTime = 10ms;
/// Rare under a random loss of 30%.
constexpr int kMaxLostExtraCount = 8;
constexpr int kMinBackoffLength = 64;
constexpr int kMaxBackoffLength = 4096;

}  // namespace

void FastPollPolicy::add_exchange(const Exchange& exchange, Duration bound) {
  is_reply_outstanding_ = false;
  lost_extra_count_ = is_last_request_extra_ ? 0 : lost_extra_count_;
  const Duration duration = exchange.counter_receive - exchange.counter_send;
  const Duration service_time =
      std::clamp(exchange.server_transmit - exchange.server_receive, {}, duration);
  const Duration round_trip = duration - service_time;
  update_clean_share(round_trip);
  lowest_round_trip_ = std::min(lowest_round_trip_, round_trip);
  has_spare_capacity_ |= service_time <= kMaxServiceTime;

  overload_run_length_ = duration - lowest_round_trip_ > kOverloadExcess
                             ? std::min(overload_run_length_ + 1, kOverloadRunLength)
                             : 0;
  if (overload_run_length_ == kOverloadRunLength && is_fast()) {
    start_backoff();
  }

  const Duration best_bound =
      (lowest_round_trip_ - exchange.min_delays.forward - exchange.min_delays.reverse) / 2 +
      exchange.root_distance;
  const Duration max_bound{kMaxBoundNs};
  const bool is_short_enough = best_bound < std::min(bound, max_bound) ||
                               (bound > max_bound && exchange_count_ < kExplorationExchangeCount);
  // A late or interleaved reply completes the exchange of the previous request.
  const CounterTime send_time =
      exchange.counter_send < last_send_time_ ? previous_send_time_ : last_send_time_;
  const bool was_held = exchange.counter_send - kMaxHoldTime > send_time;
  is_useful_ = is_queued_ && !was_held && has_spare_capacity_ &&
               (remaining_step_count_ > 0 ? best_bound < max_bound || is_short_enough
                                          : is_short_enough && bound > kSufficientBound);
}

void FastPollPolicy::record_regular_request() {
  if (is_reply_outstanding_ && !is_last_request_extra_) {
    is_useful_ = false;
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
    previous_block_min_ = block_min_;
    block_min_ = round_trip;
  }
  block_min_ = std::min(block_min_, round_trip);
  const Duration excess = round_trip - std::min(block_min_, previous_block_min_);
  clean_share_ += kCleanShareWeight * ((excess <= kCleanExcess ? 1 : 0) - clean_share_);
  clean_count_ += excess <= kCleanExcess ? 1 : 0;
  if (constexpr int kPairSize = 2 * kBlockSize; exchange_count_ % kPairSize == 0) {
    has_spare_capacity_ |= std::exchange(clean_count_, 0) >= kIdleCleanShare * kPairSize;
  }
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
