#pragma once

#include <cstddef>

#include "common/units.h"

namespace curlew {

/// Limits the requests to one server that sends kiss codes or silently drops frequent requests.
class RequestBackoff {
 public:
  /// `server_index` staggers the pauses of servers that fall silent together.
  RequestBackoff(Duration poll_interval, std::size_t server_index)
      : poll_interval_(poll_interval), server_index_(static_cast<int>(server_index)) {}

  /// Returns whether a request may be sent at `now`, and if so counts it as sent.
  [[nodiscard]] bool admit_request(CounterTime now);

  void handle_rate_kiss();
  void handle_deny_kiss();
  void handle_valid_reply();
  /// An invalid reply only shows that the server is not silent.
  void handle_invalid_reply() { unanswered_count_ = 0; }

  [[nodiscard]] Duration get_min_interval() const { return min_interval_; }
  /// Whether the server has denied access, or keeps sending RATE codes at a longer interval.
  [[nodiscard]] bool is_refused() const { return is_denied_ || consecutive_kiss_count_ > 1; }
  [[nodiscard]] bool is_denied() const { return is_denied_; }
  /// Whether the server has limited this host within about a day, or within minutes if an outage
  /// could explain that.
  [[nodiscard]] bool has_rate_limit() const { return is_denied_ || limit_count_ != 0; }

 private:
  void expire_limit();
  void handle_rate_limit(Duration min_interval);
  void increase_interval(Duration min_interval, Duration max_interval);
  void decrease_interval();
  /// Returns whether the reply shows a silent rate limit.
  [[nodiscard]] bool end_silence();
  /// Returns the time with valid replies that the next decrease needs.
  [[nodiscard]] Duration get_hold_duration() const;
  [[nodiscard]] int get_request_count_before_pause() const;
  [[nodiscard]] Duration get_pause_duration() const;

  Duration poll_interval_;
  Duration min_interval_{};
  CounterTime last_request_;
  /// Time with valid replies since the interval last changed.
  Duration answered_duration_{};
  /// How often the server has limited an interval that the host had not just increased.
  int limit_count_ = 0;
  int consecutive_kiss_count_ = 0;
  /// Whether a kiss code has shown the limit, or it has returned before `retry_end_`.
  bool is_limit_confirmed_ = false;
  CounterTime retry_end_ = CounterTime::min();
  bool is_increasing_ = false;
  bool is_last_request_kissed_ = false;
  bool is_denied_ = false;

  // An outage and a silent rate limit differ in that a pause in the requests ends only the latter.
  int server_index_;
  /// Since the last reply or pause.
  int unanswered_count_ = 0;
  int pause_exponent_ = 0;
  bool has_paused_ = false;
  bool has_tried_long_pauses_ = false;
  /// Consecutive silences that a pause ended, and the replies since the last of them.
  int effective_pause_count_ = 0;
  int reply_count_since_pause_ = 0;
  /// The share of recent replies that ended a silence without a pause.
  double loss_share_ = 0;
};

}  // namespace curlew
