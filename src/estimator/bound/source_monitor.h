#pragma once

#include <algorithm>

#include "estimator/bound/causal_bound.h"
#include "estimator/bound/shift_tracker.h"

namespace curlew {

/// What a SourceMonitor keeps across a gap in which it cannot compare exchanges, such as a restart.
struct SavedSource {
  CounterTime mark_expiry;
  SavedShifts shifts;
  Duration poll_interval{};
};

/// Compares each exchange of one server with that server's earlier ones, once, when it arrives. Its
/// findings only remove or widen limits. They are inputs of the bound, which no replay revises.
class SourceMonitor {
 public:
  enum class Finding {
    kConsistent,
    kContradictsEarlier,  ///< The server's earlier limits no longer count.
    kContradictsItself,   ///< Neither do those of this exchange.
  };

  SourceMonitor() = default;
  explicit SourceMonitor(const SavedSource& saved)
      : shifts_(saved.shifts),
        mark_expiry_(saved.mark_expiry),
        poll_interval_(std::max(saved.poll_interval, kMinPollInterval)) {}

  /// Call after a restart at `now`, from a state that was saved at `saved_counter`.
  void expect_reply(CounterTime saved_counter, CounterTime now) {
    if (saved_counter - shifts_.get_counter() <= kFreshPollCount * poll_interval_) {
      reply_deadline_ = now + kFreshPollCount * poll_interval_;
    }
  }

  /// Returns the counter value until which the server counts as replying, also across a restart.
  [[nodiscard]] CounterTime get_reply_deadline() const {
    return std::max(reply_deadline_, get_fresh_until());
  }

  /// Returns the state at the counter value of `integrator`.
  [[nodiscard]] SavedSource save_source(const DriftIntegrator& integrator) const {
    return {mark_expiry_, shifts_.save_shifts(integrator), poll_interval_};
  }

  /// `bound` does not have `exchange` yet, and its integrator gave `increments` and `limits`. A
  /// contradiction marks the server.
  [[nodiscard]] Finding check_exchange(const Exchange& exchange,
                                       const ExchangeIncrements& increments,
                                       const SourceLimits& limits, const CausalBound& bound,
                                       const ExclusionTest& is_excluded);

  void permit_time_scale_step() { shifts_.permit_time_scale_step(); }

  [[nodiscard]] const ShiftTracker& get_shifts() const { return shifts_; }

  /// Whether two exchanges of the kLiarWindow before `counter` contradict each other.
  [[nodiscard]] bool is_marked(CounterTime counter) const { return counter < mark_expiry_; }

  /// Whether it is marked, and had no margin for that contradiction.
  [[nodiscard]] bool has_unexplained_mark(CounterTime counter) const {
    return counter < unexplained_mark_expiry_;
  }

  /// Call when the vote has dropped all limits. The margin stays.
  void clear_marks() { mark_expiry_ = unexplained_mark_expiry_ = recent_shift_expiry_ = {}; }

  /// Whether the server has shifted within kRecentShiftAge, and since clear_recent_shift().
  [[nodiscard]] bool has_recent_shift(CounterTime counter) const {
    return counter < recent_shift_expiry_;
  }

  void clear_recent_shift() { recent_shift_expiry_ = {}; }

  /// Returns the counter value since which the server's offset has been constant.
  [[nodiscard]] CounterTime get_steady_since() const { return steady_since_; }

  /// Returns the counter value at which the server will have missed several polls in a row.
  [[nodiscard]] CounterTime get_fresh_until() const {
    return last_counter_ + kFreshPollCount * poll_interval_;
  }

  [[nodiscard]] Duration get_poll_interval() const { return poll_interval_; }

 private:
  static constexpr int kFreshPollCount = 4;
  static constexpr Duration kMinPollInterval = std::chrono::seconds{1};
  /// After this time, a bound has outgrown an error of its own width.
  static constexpr Duration kRecentShiftAge = std::chrono::seconds{30};

  void update_poll_interval(const Exchange& exchange);

  ShiftTracker shifts_;
  CounterTime mark_expiry_;
  CounterTime unexplained_mark_expiry_;
  CounterTime recent_shift_expiry_;
  CounterTime steady_since_;
  CounterTime last_counter_;
  CounterTime reply_deadline_;
  Duration poll_interval_ = kMinPollInterval;
};

}  // namespace curlew
