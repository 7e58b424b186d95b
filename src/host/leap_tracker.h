#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "estimator/bound/fault_model.h"
#include "estimator/bound/interval.h"
#include "estimator/estimate.h"
#include "estimator/exchange.h"
#include "host/calibration.h"
#include "host/identity/vote_table.h"

namespace curlew {

/// What one reply says about a leap second. `direction` is as in LeapState.
struct LeapReport {
  std::size_t server_index = 0;
  CounterTime counter_send;
  UnixTime server_receive;
  int direction = 0;
  Duration poll_interval{};
};

/// Votes on leap second announcements, and converts between UTC and the continuous time scale.
class LeapTracker {
 public:
  LeapTracker(VoteTable vote_table, const LeapState& state)
      : vote_table_(std::move(vote_table)), state_(state) {}

  /// Discards the votes, because the server indexes have changed. A dispute remains.
  void reset_votes(const VoteTable& vote_table);

  /// Replaces the vote of the report's server.
  void add_vote(const LeapReport& report);

  /// Returns the offset that moves the server times of `exchange` from UTC to the continuous scale,
  /// or std::nullopt if a leap second makes them ambiguous. `leap_direction` is the flag of that
  /// exchange, as in LeapState.
  [[nodiscard]] std::optional<Duration> add_exchange(const Exchange& exchange, int leap_direction);

  /// Adopts, denies or completes a leap second. Returns false if `estimate` has reached a month end
  /// that no quorum has decided; the caller must then discard its time and acquire it again.
  [[nodiscard]] bool update_state(const Estimate& estimate, CounterTime now);

  /// Whether the month end before `get_state().leap_time` has a quorum of final denials.
  [[nodiscard]] bool has_final_denial() const;
  /// Call with a restored bound. Votes after `saved_time` may have reversed the saved decision, so
  /// its month end becomes undecided unless `page_period`, the continuous times of the page's
  /// newest segment, agrees with it. `is_final_denial` is the saved has_final_denial().
  void restore_decision(UnixTime saved_time, Interval<UnixTime> page_period, bool is_final_denial);
  /// Assumes an announcement if `page_period` starts while denials count, and ends in that month.
  void restore_dispute(Interval<UnixTime> page_period, CounterTime now);
  /// Returns whether a denial has become final, or the direction has changed, since the last call.
  [[nodiscard]] bool take_save_request() { return std::exchange(needs_save_, false); }

  /// Call when the estimator has discarded its time, which can then cross no month end.
  void forget_month_end();
  void handle_counter_discontinuity();

  /// An inserted second maps to the second before it.
  [[nodiscard]] UnixTime to_utc(UnixTime time) const;

  /// Returns the continuous time at which the pending leap second starts.
  [[nodiscard]] std::optional<UnixTime> get_leap_start() const;

  /// Returns the continuous time from which UTC is unknown, if a server announces a leap second for
  /// the month of `time` that is neither adopted nor finally denied.
  [[nodiscard]] std::optional<UnixTime> find_disputed_time(UnixTime time, CounterTime now) const;

  [[nodiscard]] bool has_announcement(std::size_t server_index) const {
    return announcing_servers_[server_index];
  }

  [[nodiscard]] const LeapState& get_state() const { return state_; }

 private:
  /// A server's latest reply. A `direction` of 0 denies a leap second.
  struct Vote {
    CounterTime counter;
    UnixTime leap_time;
    int direction = 0;
    Duration poll_interval{};
  };

  void apply_votes(const Estimate& estimate, CounterTime now);
  [[nodiscard]] bool has_expired(const Bound& bound) const;
  /// Returns the number of recent votes that agree with `candidate`.
  [[nodiscard]] std::size_t count_votes(const Vote& candidate, CounterTime now,
                                        Duration max_age = kLiarWindow) const;
  /// Counts the denials that are from their servers' last polls before `month_end_counter`.
  [[nodiscard]] std::size_t count_final_denials(CounterTime month_end_counter) const;
  /// Returns a recent announcement that has at least `min_vote_count` votes, or nullptr.
  [[nodiscard]] const Vote* find_announcement(std::size_t min_vote_count, CounterTime now) const;

  VoteTable vote_table_;
  LeapState state_;
  /// Earlier exchanges may be from either side of an undecided month end.
  CounterTime min_counter_send_;
  /// Of the first exchange that was accepted since `state_.leap_time` became zero.
  std::optional<CounterTime> first_undated_counter_;
  /// No announcement without a quorum overrides the denial of this month end.
  UnixTime finally_denied_month_end_;
  /// Announcements from before a restart or reset_votes(). They dispute, but join no quorum.
  std::vector<Vote> discarded_announcements_;
  bool needs_save_ = false;
  /// The servers that have replied, and those whose latest reply announces a leap second.
  ServerMask voting_servers_;
  ServerMask announcing_servers_;
  std::array<Vote, kMaxServerCount> votes_{};
};

}  // namespace curlew
