#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <random>
#include <utility>

#include "estimator/exchange.h"
#include "host/polling/poll_plan.h"
#include "host/polling/request_gate.h"

namespace curlew {

struct DuePoll {
  std::size_t server_index = 0;
  RequestKind kind = RequestKind::kRegular;
  /// Whether the measurement cannot wait for the next poll: in a short round, or at half the rate
  /// without a follow-up.
  bool is_urgent = false;
};

/// Divides time into rounds with one slot for each server, and polls at a random point of each
/// slot. It starts with a burst of short rounds, which longer rounds then compensate. Extra polls
/// divide the interval after a regular poll evenly. Each server's RequestLimit removes extra polls
/// first, and then regular ones. A copy predicts the original's polls until its next set_plan().
class PollScheduler {
 public:
  PollScheduler(std::size_t server_count, Duration poll_interval, std::uint64_t seed,
                CounterTime now);

  [[nodiscard]] CounterTime get_next_due() const {
    return std::min(std::min(next_due_, next_extra_due_), follow_up_due_);
  }

  /// Returns the plan of the current poll interval, within its limit.
  [[nodiscard]] const PollPlan& get_plan(std::size_t server_index) const {
    return plans_[server_index];
  }
  /// Returns the argument of set_plan().
  [[nodiscard]] const PollPlan& get_requested_plan(std::size_t server_index) const {
    return requested_plans_[server_index];
  }
  [[nodiscard]] int get_allowance(std::size_t server_index) const {
    return gates_[server_index].get_allowance();
  }
  /// Returns the mean time between the server's polls, rounded up if it exceeds the poll interval.
  [[nodiscard]] Duration get_poll_interval(std::size_t server_index) const;

  void set_plan(std::size_t server_index, const PollPlan& plan, const RequestLimit& limit,
                CounterTime now) {
    requested_plans_[server_index] = plan;
    gates_[server_index].set_limit(limit, [this] { return draw_fraction(); });
    const PollPlan limited_plan = plan.limit_requests(get_allowance(server_index));
    if (std::exchange(plans_[server_index], limited_plan).poll_count != limited_plan.poll_count)
        [[unlikely]] {
      schedule_extra_poll(server_index, now);
    }
  }

  /// Makes a copy's prediction follow the limits that are rising.
  void extrapolate_limits() {
    for (RequestGate& gate : gates_) {
      gate.extrapolate_rate();
    }
  }

  /// Makes the second request of a pair due at `now`.
  void schedule_follow_up(std::size_t server_index, CounterTime now) {
    follow_up_mask_ |= 1U << server_index;
    follow_up_due_ = now;
  }

  /// Returns whether schedule_follow_up() has made a request to the server due.
  [[nodiscard]] bool is_follow_up_due(std::size_t server_index) const {
    return ((follow_up_mask_ >> server_index) & 1U) != 0;
  }

  /// Call for each exchange that excludes the served time. After a freeze or a counter jump, only
  /// the other servers can confirm that, so each gets a poll at `now`. A server causes such a round
  /// only after kLiarWindow without a disagreement, and there is at most one in a poll interval.
  void record_disagreement(std::size_t server_index, CounterTime now);

  /// `now` must not be before get_next_due(). Polls missed during a pause are left out.
  [[nodiscard]] DuePoll take_due_poll(CounterTime now);

  /// `now` may have any value.
  void start_burst(CounterTime now);

  /// Polls every server once within `round_duration`, unless the schedule is already far ahead.
  /// Longer rounds compensate that, as after a burst.
  void shorten_round(Duration round_duration, CounterTime now);

 private:
  void schedule_extra_poll(std::size_t server_index, CounterTime now);
  [[nodiscard]] std::size_t get_slot_server_index() const;
  /// Returns the server of the current slot, and advances the polling order.
  std::size_t take_slot(CounterTime time);
  void schedule_next_slot(CounterTime now);
  void start_round();
  void shorten_slot(CounterTime now);
  void schedule_slot(CounterTime slot_start);
  [[nodiscard]] double draw_fraction();

  std::minstd_rand random_engine_;
  std::int64_t server_count_;
  Duration poll_interval_;
  /// Position in the polling order.
  std::int64_t order_index_ = 0;
  std::int64_t remaining_slot_count_ = 0;
  /// Duration of the next round of the burst; at least `poll_interval_` once the burst has ended.
  Duration burst_round_duration_{};
  /// How far the schedule is ahead of one round per poll interval.
  Duration schedule_lead_{};
  bool is_burst_round_ = false;
  /// The next slots that shorten_round() limits, and their limit.
  std::int64_t short_slot_count_ = 0;
  Duration short_slot_duration_{};
  Duration slot_duration_{};
  /// Position of a poll in its slot, from 0 to 1: a random walk.
  double slot_phase_ = 0;
  CounterTime slot_end_;
  CounterTime next_due_;
  CounterTime next_extra_due_ = CounterTime::max();
  CounterTime follow_up_due_ = CounterTime::max();
  /// By server index.
  std::uint32_t follow_up_mask_ = 0;
  /// The servers that record_disagreement() has made due, also at `follow_up_due_`.
  std::uint32_t confirmation_mask_ = 0;
  CounterTime next_confirmation_;
  std::array<CounterTime, kMaxServerCount> disagreement_expiries_{};
  std::bitset<kMaxServerCount> poll_parities_;
  std::array<PollPlan, kMaxServerCount> plans_{};
  std::array<PollPlan, kMaxServerCount> requested_plans_{};
  std::array<RequestGate, kMaxServerCount> gates_{};
  std::array<CounterTime, kMaxServerCount> regular_poll_times_{};
  std::array<CounterTime, kMaxServerCount> extra_due_times_{};
};

}  // namespace curlew
