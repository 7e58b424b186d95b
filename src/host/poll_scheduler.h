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
/// next set_poll_count() or set_slow_polling().
class PollScheduler {
 public:
  PollScheduler(std::size_t server_count, Duration poll_interval, Duration min_poll_interval,
                std::uint64_t seed, CounterTime now);

  [[nodiscard]] CounterTime get_next_due() const { return std::min(next_due_, next_extra_due_); }
  [[nodiscard]] bool is_next_poll_extra() const { return next_extra_due_ < next_due_; }
  [[nodiscard]] Duration get_poll_interval(std::size_t server_index) const {
    return poll_interval_ / (extra_poll_counts_[server_index] + 1);
  }

  /// Sets one server's polls per poll interval to the positive `poll_count`, or to as many as
  /// `min_poll_interval` permits.
  void set_poll_count(std::size_t server_index, int poll_count, CounterTime now) {
    const int extra_count = std::min(poll_count, max_poll_count_) - 1;
    if (extra_poll_counts_[server_index] != extra_count) [[unlikely]] {
      extra_poll_counts_[server_index] = extra_count;
      schedule_extra_poll(server_index, now);
    }
  }

  /// Makes every second regular poll of one server skipped, unless the poll interval is fixed.
  void set_slow_polling(std::size_t server_index, bool is_slow) {
    slow_servers_[server_index] = is_slow && max_poll_count_ > 1;
  }

  [[nodiscard]] bool is_slow(std::size_t server_index) const { return slow_servers_[server_index]; }

  /// Whether the poll of this server that take_due_poll() has just returned sends no request.
  [[nodiscard]] bool is_poll_skipped(std::size_t server_index) const {
    return slow_servers_[server_index] && poll_parities_[server_index];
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
  int max_poll_count_;
  /// By server index.
  std::bitset<kMaxServerCount> slow_servers_;
  std::bitset<kMaxServerCount> poll_parities_;
  std::array<int, kMaxServerCount> extra_poll_counts_{};
  std::array<CounterTime, kMaxServerCount> regular_poll_times_{};
  std::array<CounterTime, kMaxServerCount> extra_due_times_{};
};

}  // namespace curlew
