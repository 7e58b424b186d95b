#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <optional>

#include "host/polling/request_gate.h"
#include "host/polling/server_load.h"
#include "host/polling/utilization_controller.h"

namespace curlew {

/// What the limiter needs to know of one reply.
struct ReplyTiming {
  /// When its request left the host.
  CounterTime send_time;
  CounterTime receive_time;
  /// The time between the server's two timestamps. The server can report any value.
  Duration residence_time{};
  /// Whether the request before it got no reply.
  bool follows_loss = false;
  ServerLoad server_load = ServerLoad::kUnknown;
  /// Empty unless the forward delay can show the server's load.
  std::optional<DelayMatch> delay_match;
};

/// Keeps the clients of one server below its capacity. See journal/load-shedding.md.
///
/// Invariant: the rate halves after a reply that shows more requests than the server can answer,
/// and rises by at most kRateIncrease for each reply while there is evidence of load. Without
/// evidence it stays above the demand. Halvings alone would leave the server nearly saturated. So
/// if its replies show its load, a halving activates a UtilizationController, which sets the rate
/// until that is back above the demand.
///
/// An overload shows as a round trip clearly above each of the last nine, as an unlimited queue
/// gives, or as a queue that the server reports after a lost request, as a full buffer gives. So a
/// constant delay of any size, loss by itself and the replies of other servers never halve the
/// rate. The evidence of load is a recent halving, or ServerLoad::kBusy. With
/// ServerLoad::kIdle a growth is probably the network's, so the first halving needs a larger one,
/// and each prompt reply raises a rate of under 1 by kIdleRateIncrease.
///
/// A wait that the server reports costs no accuracy, and its jitter and stalls do not grow twice in
/// a row. So a server that has recently reported one needs two growths in a row, at the threshold
/// without evidence, a loss behind a standing wait, or frequent losses while every request waits.
class RequestLimiter {
 public:
  static constexpr double kRateIncrease = 0.05;
  static constexpr double kIdleRateIncrease = 0.5;
  /// The rate rises to this multiple of the demand, and returns to it.
  static constexpr double kHeadroom = 1.25;
  /// A halving is evidence of load for this many replies that UtilizationController
  /// does not handle.
  static constexpr int kOverloadMemoryReplyCount = 256;

  [[nodiscard]] const RequestLimit& get_limit() const { return limit_; }
  /// Returns twice the latest round trip if that is too long for a route, and otherwise zero.
  [[nodiscard]] Duration get_min_request_gap() const;

  /// Call for each request. The next one follows no sooner than get_min_request_gap().
  void record_request(CounterTime now);

  /// Call for a request of a burst. The next one waits for its reply, or for a timeout.
  void record_burst_request(CounterTime now, Duration poll_interval);

  /// `demand` is the number of requests that the host would send in each `poll_interval`.
  void record_reply(const ReplyTiming& reply, double demand, Duration poll_interval);

 private:
  /// Updates the recent round trips, and returns their growth in seconds.
  /// `gap_s` is the time since the previous answered request.
  [[nodiscard]] double measure_delay_growth(double delay_s, double gap_s);
  /// Returns whether one growth, or one loss behind a wait, may be the server's jitter.
  [[nodiscard]] bool detect_jitter(const ReplyTiming& reply);
  /// Returns std::nullopt unless `utilization_controller_` sets the rate after `reply`.
  [[nodiscard]] std::optional<DelayMatch> find_control_input(const ReplyTiming& reply) const;
  void update_rate(const ReplyTiming& reply, double demand, Duration poll_interval);
  void update_resume_time();
  void update_capacity_evidence(CounterTime now);
  void halve_rate(const ReplyTiming& reply, Duration poll_interval, bool is_buffer_full);
  /// Updates the statistics of the residence time.
  [[nodiscard]] bool detect_reported_queue(Duration residence_time);

  RequestLimit limit_;
  UtilizationController utilization_controller_;
  /// Of the last request, and of the last answered one.
  CounterTime last_request_time_;
  CounterTime last_send_time_;
  /// The end of the pause after a request of a burst, or after a halving.
  CounterTime pause_end_time_ = CounterTime::min();
  /// Round trips, including the residence time. The recent ones precede the last.
  double last_delay_s_ = 0;
  std::array<float, 8> recent_delays_s_{};
  std::size_t reply_count_ = 0;
  /// Whether the last round trip grew by more than the threshold.
  bool has_grown_ = false;
  /// The number of further replies for which the last loss counts.
  int lossy_reply_count_ = 0;
  /// Moving average of the share of replies that follow a loss.
  double loss_share_ = 0;
  /// The number of further replies for which the last halving counts.
  int overloaded_reply_count_ = 0;
  /// The number of replies since the rate was last below 1, up to a maximum.
  int sustained_reply_count_ = 0;
  /// Until then, the server counts as one that has the capacity for the regular polls.
  CounterTime capacity_end_time_ = CounterTime::min();
  /// When the last halving took effect.
  CounterTime last_halving_time_ = CounterTime::min();
  /// The lowest positive residence time.
  Duration service_time_ = std::chrono::seconds{1};
  Duration last_residence_time_{};
  /// The number of nearly equal residence times up to the last one.
  int steady_wait_count_ = 0;
  /// Which of the latest replies followed a loss, since the last one without a reported queue.
  std::bitset<16> queued_losses_;
  /// Until then, the server counts as one that reports waits.
  CounterTime jitter_end_time_ = CounterTime::min();
  /// Until then, `utilization_controller_` uses the reported waits, because the buffer was full.
  CounterTime saturation_end_time_ = CounterTime::min();
};

}  // namespace curlew
