#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "estimator/estimate.h"
#include "host/server_load.h"
#include "host/slow_poll_policy.h"

namespace curlew {

/// Returns whether a few microseconds more or less matter to the bound of `estimate`.
[[nodiscard]] bool is_bound_near_target(const Estimate& estimate);

/// Decides whether extra requests to one server narrow the bound. They do while few packets cross
/// the path without queueing, just after its route has changed, and while the bound relies on its
/// floor. See journal/faster-polls.md.
class FastPollPolicy {
 public:
  /// `estimate` is the one that the host serves, if any.
  void add_exchange(const Exchange& exchange, const std::optional<Estimate>& estimate);
  void set_has_floor(bool has_floor) { has_floor_ = has_floor; }

  void record_regular_request();
  /// Call for every request, with the time at which the host hands it to the transport.
  void record_send_time(CounterTime now) {
    previous_send_time_ = std::exchange(last_send_time_, now);
  }

  /// Returns whether an extra request may be sent, and if so counts it as sent. It may not while a
  /// reply is outstanding, so the queue of an overloaded server stops the extra requests at once.
  [[nodiscard]] bool admit_extra_request();

  /// Returns the number of polls per poll interval, before `min_poll_interval` limits it.
  [[nodiscard]] int get_poll_count() const {
    return remaining_backoff_count_ == 0 ? poll_count_ : 1;
  }
  [[nodiscard]] bool is_slow() const { return slow_poll_policy_.is_slow(); }

 private:
  [[nodiscard]] int choose_poll_count(const Exchange& exchange,
                                      const std::optional<Estimate>& estimate) const;
  void update_clean_share(Duration round_trip);
  void start_backoff();

  ServerLoadEstimator server_load_;
  SlowPollPolicy slow_poll_policy_;
  /// The route's floor is the lowest round trip of the current block and the previous one.
  Duration block_min_ = Duration::max();
  Duration previous_block_min_ = Duration::max();
  Duration lowest_round_trip_ = Duration::max();
  CounterTime previous_send_time_ = CounterTime::max();
  CounterTime last_send_time_ = CounterTime::max();
  std::uint64_t exchange_count_ = 0;
  /// Moving average of the share of round trips near the floor.
  double clean_share_ = 0.5;
  /// Lengths of the current runs of exchanges or requests.
  int step_run_length_ = 0;
  int overload_run_length_ = 0;
  int lost_extra_count_ = 0;
  int remaining_step_count_ = 0;
  /// In blocks.
  int remaining_unsteady_count_ = 0;
  /// In regular requests.
  int remaining_backoff_count_ = 0;
  int backoff_length_ = 0;
  int poll_count_ = 1;
  bool is_queued_ = false;
  bool has_floor_ = false;
  bool is_reply_outstanding_ = false;
  bool is_last_request_extra_ = false;
};

}  // namespace curlew
