#pragma once

#include <limits>
#include <optional>

#include "host/polling/poll_sample.h"

namespace curlew {

/// Sets the number of requests that the host asks to send to one server in each poll interval. See
/// journal/poll-rate.md. RequestLimiter may permit fewer.
///
/// Invariant: the count is the lower of a demand and a limit. The demand rises with each queued
/// sample of a direction that decides the bound, and halves with any other sample. The limit rises
/// only while the demand exceeds it, up to the server's capacity, and halves on late or lost
/// replies. While requests are held the count is 1, or 1/2 if that shortens their delay.
class PollRateController {
 public:
  /// `max_request_count` is for each poll interval. A value of 1 fixes the rate.
  explicit PollRateController(int max_request_count) : max_request_count_(max_request_count) {}

  [[nodiscard]] int get_max_request_count() const { return max_request_count_; }
  void set_max_request_count(int count) { max_request_count_ = count; }

  /// The limit does not rise above `request_count`, which is for each poll interval.
  void set_server_capacity(int request_count) { server_capacity_ = request_count; }

  /// `request_count` is the number of requests that RequestLimiter permits in this poll interval.
  void set_allowance(int request_count) { allowance_ = request_count; }

  /// Call once in each poll interval, with the number of requests that one poll should have.
  void start_interval(int requests_per_poll);

  /// `queue_delays_us` has no value for a direction whose queue the sample does not show.
  void add_sample(const PollSample& sample, CounterTime time,
                  const ByDirection<std::optional<double>>& queue_delays_us);

  /// `hold_time` is how long the request of `sample` waited in the host or inside the server.
  void record_hold_time(Duration hold_time, const PollSample& sample);

  /// The request waited for `hold_time` in the host, and its reply came `response_time` later.
  void record_response_time(Duration hold_time, Duration response_time);

  void record_loss();

  [[nodiscard]] int get_request_count() const;
  /// Whether to skip every second poll.
  [[nodiscard]] bool is_rate_halved() const { return is_rate_halved_ && max_request_count_ > 1; }

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  /// Outlasts the start-up burst.
  static constexpr int kFirstIncreaseDelay = 8;

  [[nodiscard]] int get_demand() const;
  void halve_limit();

  int max_request_count_;
  int requests_per_poll_ = 1;
  /// In polls for each poll interval.
  ByDirection<double> demands_{1, 1};
  /// How far the tightest value of this path is from the served time, for each end of the bound.
  ByDirection<double> tightest_distances_us_{kUnlimited, kUnlimited};
  CounterTime last_sample_time_;

  int request_limit_ = 1;
  int server_capacity_ = std::numeric_limits<int>::max();
  int allowance_ = std::numeric_limits<int>::max();
  /// In poll intervals.
  int recovery_delay_ = 0;
  int remaining_increase_delay_ = kFirstIncreaseDelay;
  /// Poll intervals until late replies count as a further overload.
  int overload_countdown_ = 0;
  /// Recent losses beyond their allowance.
  double excess_loss_count_ = 0;
  bool is_last_reply_late_ = false;
  /// Whether a reply has been on time since the limit was halved.
  bool has_recovered_ = true;

  bool is_last_request_held_ = false;
  /// Positive while requests are held.
  int hold_score_ = 0;
  /// Since the trial of half the rate started.
  int held_sample_count_ = 0;
  /// The mean forward delay at the full rate, minus that at half the rate.
  double halving_gain_us_ = 0;
  bool is_rate_halved_ = false;
};

}  // namespace curlew
