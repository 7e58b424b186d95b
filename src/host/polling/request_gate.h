#pragma once

#include <algorithm>
#include <chrono>

#include "common/units.h"

namespace curlew {

/// The longest mean time between requests that a limit causes. An exchange votes for three minutes,
/// so this tolerates the loss of four in a row.
inline constexpr Duration kMaxRequestInterval = std::chrono::seconds{32};

/// The most that a host may send to one server.
struct RequestLimit {
  /// The mean number of requests in a poll interval; positive.
  double rate = 1;
  /// No poll interval that starts earlier has a request.
  CounterTime resume_time = CounterTime::min();
};

/// Rounds a RequestLimit to a whole number of requests in each poll interval. Gates with
/// independent phases round independently, so a fleet's load follows the rate without steps.
class RequestGate {
 public:
  RequestGate() = default;
  /// `phase` is in [0, 1).
  explicit RequestGate(double phase) : credit_(phase) {}

  [[nodiscard]] const RequestLimit& get_limit() const { return limit_; }

  /// `draw_phase` returns a random value in [0, 1).
  void set_limit(const RequestLimit& limit, const auto& draw_phase) {
    if (limit.rate <= limit_.rate / 2) [[unlikely]] {
      // The clients that see one overload have all just sent a request, and so share a phase.
      credit_ = draw_phase();
      added_credit_ = 0;
    }
    limit_ = limit;
  }

  /// For a copy that predicts the original: a rising rate keeps rising as in the last interval.
  void extrapolate_rate() { is_extrapolating_ = true; }

  /// Returns whether the poll interval that starts at `now` may have a request.
  [[nodiscard]] bool start_interval(CounterTime now) {
    // A counter that ran backward must not extend the wait.
    if (now < limit_.resume_time && limit_.resume_time - now < kMaxRequestInterval) [[unlikely]] {
      return false;
    }
    if (is_extrapolating_) {
      limit_.rate = std::min(std::max(limit_.rate, added_credit_ * growth_), kMaxExtrapolatedRate);
    } else {
      growth_ = added_credit_ >= 1 ? limit_.rate / added_credit_ : 1;
    }
    credit_ += added_credit_;
    credit_ -= static_cast<int>(credit_);
    added_credit_ = limit_.rate;
    return credit_ + added_credit_ >= 1;
  }

  /// Returns the number of requests that the current poll interval may have in all.
  [[nodiscard]] int get_allowance() const { return static_cast<int>(credit_ + limit_.rate); }

 private:
  /// Above any demand.
  static constexpr double kMaxExtrapolatedRate = 1e6;

  RequestLimit limit_;
  /// The fraction of a request that earlier intervals have left, and the current one's addition.
  double credit_ = 0;
  double added_credit_ = 0;
  /// The ratio of the last two intervals' rates.
  double growth_ = 1;
  bool is_extrapolating_ = false;
};

}  // namespace curlew
