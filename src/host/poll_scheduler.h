#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <random>

#include "estimator/exchange.h"

namespace curlew {

/// Divides time into rounds with one slot for each server, and polls at a random point of each
/// slot. It starts with a burst of short rounds, which longer rounds then compensate. Extra polls
/// divide the interval after a regular poll evenly. A copy predicts the original's polls until its
/// next set_fast_polling().
class PollScheduler {
 public:
  PollScheduler(std::size_t server_count, Duration poll_interval, Duration min_poll_interval,
                std::uint64_t seed, CounterTime now);

  [[nodiscard]] CounterTime get_next_due() const { return std::min(next_due_, next_extra_due_); }
  [[nodiscard]] bool is_next_poll_extra() const { return next_extra_due_ < next_due_; }
  [[nodiscard]] Duration get_fast_interval() const { return poll_interval_ / fast_poll_count_; }

  /// Starts or ends the extra polls of one server.
  void set_fast_polling(std::size_t server_index, bool is_fast, CounterTime now) {
    if (fast_servers_[server_index] != is_fast) [[unlikely]] {
      fast_servers_[server_index] = is_fast;
      schedule_extra_poll(server_index, now);
    }
  }

  /// Returns the index of the server to poll. `now` must not be before get_next_due(). Polls missed
  /// during a pause are skipped.
  [[nodiscard]] std::size_t take_due_poll(CounterTime now);

  /// `now` may have any value.
  void start_burst(CounterTime now);

 private:
  void schedule_extra_poll(std::size_t server_index, CounterTime now);
  void start_round();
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
  Duration slot_duration_{};
  /// Position of a poll in its slot, from 0 to 1: a random walk.
  double slot_phase_ = 0;
  CounterTime slot_end_;
  CounterTime next_due_;
  CounterTime next_extra_due_ = CounterTime::max();
  std::int64_t fast_poll_count_;
  std::bitset<kMaxServerCount> fast_servers_;
  /// By server index.
  std::array<CounterTime, kMaxServerCount> regular_poll_times_{};
  std::array<CounterTime, kMaxServerCount> extra_due_times_{};
};

}  // namespace curlew
