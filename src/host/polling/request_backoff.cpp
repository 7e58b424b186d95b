#include "host/polling/request_backoff.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// A rate-limited server still gets two polls within the three minutes for which a sample votes.
constexpr Duration kMaxRateInterval = 64s;
/// A denial suspends polling but is retried, so that a server's temporary fault or wrong access
/// list does not remove its vote until the daemon restarts.
constexpr Duration kMinDenyInterval = 64s;
constexpr Duration kMaxDenyInterval = 1024s;
/// A limit that returns after a decrease, and that the previous interval ends, is the server's
/// policy. It is retried after the first of these durations, and from then on after the second.
constexpr Duration kFirstHoldDuration = 1h;
constexpr Duration kMaxHoldDuration = 24h;
/// Outages can give the same silences as a limit. So a limit without a kiss code ends after this
/// time with valid replies at the regular interval, unless it has returned within as long after its
/// end.
constexpr Duration kUnconfirmedLimitDuration = 4min;
/// An interval this long costs the host answers, and its retries cost the server little. It is held
/// for kLongIntervalHoldCount replies at most.
constexpr Duration kLongInterval = 12s;
constexpr int kLongIntervalHoldCount = 4;

/// Unanswered requests before the first pause. The count doubles with the pause, so that an outage
/// rarely ends while several servers are paused.
constexpr int kMinSilentRequestCount = 6;
/// Replaces that count in the second silence of a series. A pause ends a rate limit whenever it
/// is made, but outages of similar length do not end in both a late pause and an early one.
constexpr int kEarlyPauseRequestCount = 2;
/// Pauses last 2, 4, 8 and 16 poll intervals.
constexpr int kPauseExponentCount = 4;
/// A limit on the average rate can need 32 or 64 to decay. Each silence has these once, while the
/// servers' pauses are still staggered, because they delay the first reply after an outage.
constexpr int kLongPauseExponentCount = 6;
/// One silence can end after a pause by chance. This many in a row are a rate limit.
constexpr int kMinEffectivePauseCount = 3;
/// Two silences with this many replies between them are unrelated.
constexpr int kMaxReplyCountBetweenPauses = 128;
/// Above this `loss_share_`, silences end so often that a reply after a pause is no evidence.
constexpr double kMaxLossShare = 0.35;
/// The weight of each reply in `loss_share_`.
constexpr double kLossShareWeight = 1.0 / 32;

}  // namespace

bool RequestBackoff::admit_request(CounterTime now) {
  if (has_paused_ && unanswered_count_ > 1) {
    has_paused_ = false;
    effective_pause_count_ = 0;
    pause_exponent_ = (pause_exponent_ + 1) %
                      (has_tried_long_pauses_ ? kPauseExponentCount : kLongPauseExponentCount);
    has_tried_long_pauses_ |= pause_exponent_ == 0;
  }
  const bool is_pause_due = unanswered_count_ >= get_request_count_before_pause();
  // A short round would cause another limit, which would count against the regular interval.
  const Duration min_interval =
      std::max({min_interval_, is_pause_due ? get_pause_duration() : Duration{},
                has_rate_limit() ? poll_interval_ * 3 / 4 : Duration{}});
  // A counter that ran backward must not extend the wait.
  if (now >= last_request_ && now - last_request_ < min_interval) {
    return false;
  }
  if (is_pause_due) {
    has_paused_ = true;
    unanswered_count_ = 0;
  }
  ++unanswered_count_;
  last_request_ = now;
  is_last_request_kissed_ = false;
  return true;
}

void RequestBackoff::handle_rate_kiss() {
  is_limit_confirmed_ = true;
  consecutive_kiss_count_ += is_last_request_kissed_ ? 0 : 1;
  handle_rate_limit(2 * poll_interval_);
}

void RequestBackoff::handle_deny_kiss() {
  increase_interval(kMinDenyInterval, kMaxDenyInterval);
  is_denied_ = true;
}

void RequestBackoff::handle_valid_reply() {
  consecutive_kiss_count_ = 0;
  if (end_silence()) {
    is_limit_confirmed_ |= limit_count_ == 0 && last_request_ < retry_end_;
    handle_rate_limit(get_pause_duration());
  } else if (std::exchange(is_denied_, false)) {
    min_interval_ = {};
  } else if (limit_count_ != 0) {
    answered_duration_ += std::max(min_interval_, poll_interval_);
    if (min_interval_ == Duration::zero()) {
      expire_limit();
    } else if (answered_duration_ >= get_hold_duration()) {
      decrease_interval();
    }
  }
}

void RequestBackoff::expire_limit() {
  if (answered_duration_ >= (is_limit_confirmed_ ? kMaxHoldDuration : kUnconfirmedLimitDuration)) {
    limit_count_ = 0;
    is_limit_confirmed_ = false;
    retry_end_ = last_request_ + kUnconfirmedLimitDuration;
  }
}

void RequestBackoff::handle_rate_limit(Duration min_interval) {
  if (!std::exchange(is_increasing_, true)) {
    ++limit_count_;
  } else if (!is_last_request_kissed_) {
    // The server also refuses the interval that it answered before, as during an overload.
    limit_count_ = 1;
  }
  increase_interval(min_interval, std::max(kMaxRateInterval, min_interval));
  is_denied_ = false;
}

void RequestBackoff::increase_interval(Duration min_interval, Duration max_interval) {
  // The kiss codes for requests that were in flight together count once.
  min_interval_ =
      std::clamp((is_last_request_kissed_ ? 1 : 2) * min_interval_, min_interval, max_interval);
  is_last_request_kissed_ = true;
  answered_duration_ = {};
  unanswered_count_ = 0;
}

void RequestBackoff::decrease_interval() {
  min_interval_ = min_interval_ < 4 * poll_interval_ ? Duration::zero() : min_interval_ / 2;
  answered_duration_ = {};
  is_increasing_ = false;
}

bool RequestBackoff::end_silence() {
  has_tried_long_pauses_ = false;
  const bool is_ended_by_pause = std::exchange(has_paused_, false) && unanswered_count_ == 1;
  const int lost_count = std::exchange(unanswered_count_, 0) - 1;
  loss_share_ += kLossShareWeight * ((lost_count > 0 ? 1 : 0) - loss_share_);
  if (lost_count > kEarlyPauseRequestCount || loss_share_ > kMaxLossShare) {
    // Silences on this path also end without a pause.
    effective_pause_count_ = 0;
  } else if (is_ended_by_pause) {
    reply_count_since_pause_ = 0;
    return ++effective_pause_count_ >= kMinEffectivePauseCount;
  }
  if (effective_pause_count_ == 0 || ++reply_count_since_pause_ > kMaxReplyCountBetweenPauses) {
    effective_pause_count_ = pause_exponent_ = 0;
  }
  return false;
}

Duration RequestBackoff::get_hold_duration() const {
  if (!is_increasing_ || limit_count_ == 1) {
    return Duration::zero();
  }
  if (min_interval_ >= kLongInterval) {
    return kLongIntervalHoldCount * min_interval_;
  }
  return limit_count_ == 2 ? kFirstHoldDuration : kMaxHoldDuration;
}

int RequestBackoff::get_request_count_before_pause() const {
  if (effective_pause_count_ == 1) {
    return kEarlyPauseRequestCount;
  }
  return (kMinSilentRequestCount + server_index_)
         << (effective_pause_count_ == 0 ? pause_exponent_ : 0);
}

Duration RequestBackoff::get_pause_duration() const {
  // Limits are usually powers of two seconds, and the half interval keeps jitter clear of them.
  return std::min((2 << pause_exponent_) * poll_interval_ + poll_interval_ / 2, kMaxRateInterval);
}

}  // namespace curlew
