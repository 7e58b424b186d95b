#pragma once

#include <cstdint>
#include <utility>

#include "estimator/exchange.h"

namespace curlew {

/// Decides whether extra requests to one server narrow the bound. They do while few packets cross
/// the path without queueing, and just after its route has changed. See journal/faster-polls.md.
class FastPollPolicy {
 public:
  /// `bound` is half the width of the host's bound, or Duration::max() if it has none.
  void add_exchange(const Exchange& exchange, Duration bound);

  void record_regular_request();
  /// Call for every request, with the time at which the host hands it to the transport.
  void record_send_time(CounterTime now) {
    previous_send_time_ = std::exchange(last_send_time_, now);
  }

  /// Returns whether an extra request may be sent, and if so counts it as sent. It may not while a
  /// reply is outstanding, so the queue of an overloaded server stops the extra requests at once.
  [[nodiscard]] bool admit_extra_request();

  [[nodiscard]] bool is_fast() const { return is_useful_ && remaining_backoff_count_ == 0; }

 private:
  void update_clean_share(Duration round_trip);
  void start_backoff();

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
  /// In regular requests.
  int remaining_backoff_count_ = 0;
  int backoff_length_ = 0;
  /// Of the current pair of blocks.
  int clean_count_ = 0;
  bool has_spare_capacity_ = false;
  bool is_queued_ = false;
  bool is_useful_ = false;
  bool is_reply_outstanding_ = false;
  bool is_last_request_extra_ = false;
};

}  // namespace curlew
