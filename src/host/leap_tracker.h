#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <utility>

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
  /// Whether the source could have announced one. If not, a `direction` of 0 means "unknown".
  bool can_deny = true;
};

/// Votes on leap second announcements, and converts between UTC and the continuous time scale.
///
/// Invariant: time crosses a month end only after a quorum has announced a leap second, or has
/// denied one in its last polls. See journal/leap-vote.md.
class LeapTracker {
 public:
  LeapTracker(VoteTable vote_table, const LeapState& state)
      : vote_table_(std::move(vote_table)), state_(state) {}

  /// Discards the votes, because the server indexes have changed.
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
  [[nodiscard]] bool has_final_denial() const {
    return state_.direction == 0 && state_.leap_time != UnixTime{};
  }
  /// Call with a restored bound. Votes after `saved_time` may have reversed the saved decision, so
  /// its month end becomes undecided unless `page_period`, the continuous times of the page's
  /// newest segment, agrees with it. `is_final_denial` is the saved has_final_denial(), which
  /// releases before 0.7.0 did not require.
  void restore_decision(UnixTime saved_time, Interval<UnixTime> page_period, bool is_final_denial);
  /// Makes a restored leap second undecided if `later_state` has cancelled it.
  void restore_cancellation(const LeapState& later_state);
  /// Returns whether a denial has become final, or the direction has changed, since the last call.
  [[nodiscard]] bool take_save_request() { return std::exchange(needs_save_, false); }

  /// Discards the votes and each decision on which the time still rests, because the servers or the
  /// quorum that made it may no longer count. `estimate` is unset if there is no bound.
  /// `quorum_agreement` is the result of BoundAssumptions::find_quorum_agreement().
  void revoke_decision(const std::optional<Estimate>& estimate, CounterTime quorum_agreement,
                       CounterTime now);
  /// Call when the estimator has discarded its time, which can then cross no month end.
  void forget_month_end();
  void handle_counter_discontinuity();

  /// An inserted second maps to the second before it.
  [[nodiscard]] UnixTime to_utc(UnixTime time) const;

  /// The midnight of an inserted second maps to the end of that second.
  [[nodiscard]] UnixTime to_continuous(UnixTime utc) const;

  /// Returns the continuous time at which the pending leap second starts.
  [[nodiscard]] std::optional<UnixTime> get_leap_start() const;

  /// Whether the month ends within a minute of `time` and is undecided, and a quorum's fresh
  /// replies deny a leap second. A relay passes that on, as each of those servers would.
  [[nodiscard]] bool has_provisional_denial(UnixTime time, CounterTime now) const;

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
  [[nodiscard]] std::size_t count_votes(const Vote& candidate, CounterTime now) const;
  /// Whether a quorum has denials that are at most `get_max_age(poll_interval)` old at `counter`.
  [[nodiscard]] bool has_denying_quorum(CounterTime counter, const auto& get_max_age) const;
  /// Returns a recent announcement that has at least `min_vote_count` votes, or nullptr.
  [[nodiscard]] const Vote* find_announcement(std::size_t min_vote_count, CounterTime now) const;

  VoteTable vote_table_;
  LeapState state_;
  /// Earlier exchanges may be from either side of an undecided month end.
  CounterTime min_counter_send_;
  /// Of the first exchange that was accepted since `state_.leap_time` became zero.
  std::optional<CounterTime> first_undated_counter_;
  bool needs_save_ = false;
  /// The servers whose latest reply denies or announces a leap second, and those that announce.
  ServerMask voting_servers_;
  ServerMask announcing_servers_;
  std::array<Vote, kMaxServerCount> votes_{};
};

}  // namespace curlew
