#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "estimator/bound/bound_history.h"
#include "estimator/bound/causal_source.h"
#include "estimator/bound/interval_vote.h"
#include "estimator/bound/saved_state.h"
#include "estimator/vote_map.h"

namespace curlew {

/// Limits on time and drift that assume nothing about network delay except that it is positive.
/// After a method reports a contradiction of the fault model, the object must be replaced.
class CausalBound {
 public:
  /// The first bound needs the agreement of all servers but the tolerated liars. From
  /// `full_quorum_timeout` after the first exchange, one more than the tolerated liars is enough.
  CausalBound(const EstimatorSettings& settings, CounterTime counter, Duration full_quorum_timeout);

  /// Resumes from `snapshot`, and from a result of save_sources() for the same servers.
  CausalBound(const EstimatorSettings& settings, const BoundSnapshot& snapshot,
              std::span<const SavedSource> saved_sources);

  /// Applies the servers and the votes of `settings`, but not its envelope.
  void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes);

  /// Moves the ends of every earlier bound outward by `shifts`.
  void widen_limits(const Interval<Duration>& shifts);

  /// Forgets the server's exchanges, but not that they shifted or contradicted each other.
  void reset_source(std::size_t server_index) {
    sources_[server_index].discard_exchanges(get_counter());
  }

  /// See CausalSource::copy_record(). `other` has the same servers.
  void copy_source_records(const CausalBound& other);

  [[nodiscard]] std::vector<SavedSource> save_sources() const;

  /// Returns false if more servers have contradicted themselves than may lie, unless their lies
  /// were outvoted and the other servers still give a bound.
  [[nodiscard]] bool add_exchange(const Exchange& exchange);

  void discard_source_limits(std::size_t server_index) { sources_[server_index].discard_limits(); }

  /// Votes at `now`. Returns false if no time or no drift survives.
  [[nodiscard]] bool update_limits(CounterTime now);

  /// Whether the next vote moves an end inward by more than that end of `margins`.
  [[nodiscard]] bool can_narrow_bound(const Interval<Duration>& margins) const;

  /// Returns the result of the last update, or std::nullopt before the first quorum.
  [[nodiscard]] std::optional<BoundSnapshot> get_snapshot() const {
    if (!time_) {
      return std::nullopt;
    }
    return BoundSnapshot{integrator_.get_counter(), *time_, integrator_.get_drift()};
  }

  /// See CausalSource::is_marked().
  [[nodiscard]] bool is_marked(std::size_t server_index) const {
    return sources_[server_index].is_marked(get_counter());
  }

  [[nodiscard]] CounterTime get_counter() const { return integrator_.get_counter(); }
  [[nodiscard]] const DriftIntegrator& get_integrator() const { return integrator_; }

  /// Returns the counter value until which more agreeing servers are fresh than may lie.
  [[nodiscard]] CounterTime get_fresh_until() const;

  /// Returns the shortest interval at which more servers are polled than may lie.
  [[nodiscard]] Duration get_quorum_poll_interval() const;

  [[nodiscard]] SourceVerdict get_verdict(std::size_t server_index) const {
    return verdicts_[server_index];
  }

  [[nodiscard]] std::optional<TimeInterval> get_source_interval(std::size_t server_index,
                                                                CounterTime now) const {
    return sources_[server_index].get_interval(now, integrator_.get_integral(now));
  }

  [[nodiscard]] Duration get_shift_margin(std::size_t server_index, CounterTime now) const {
    return sources_[server_index].get_shift_margin(now);
  }

  /// Splits the bound of the last update, advanced to `now`. Requires a snapshot.
  [[nodiscard]] BoundTerms get_terms(CounterTime now) const;

 private:
  /// `get_interval` is a member of CausalSource. A group whose servers have no time in common has
  /// lied, and is silent.
  [[nodiscard]] IntervalVote<UnixTime> collect_votes(const auto& get_interval) const;
  /// Returns whether the previous bound may rest on limits that their servers have taken back.
  [[nodiscard]] bool has_retracting_quorum(const IntervalVote<UnixTime>& vote) const;
  [[nodiscard]] bool has_too_many_marks(CounterTime now) const;
  void update_verdicts(const TimeInterval& bound);
  [[nodiscard]] std::size_t get_acquisition_quorum() const;

  VoteMap votes_;
  DriftIntegrator integrator_;
  std::optional<TimeInterval> time_;
  std::vector<CausalSource> sources_;
  std::vector<SourceVerdict> verdicts_;
  /// Whether each server's interval overlapped the last bound.
  std::array<bool, kMaxServerCount> is_agreeing_{};
  Duration full_quorum_timeout_;
  bool use_route_floors_;
  /// Whether the margins of shifted servers could cost the answer at the last update.
  bool has_excessive_margin_ = false;
  /// After a start, a pause or an outage, no server counts as silent before this counter value.
  CounterTime resumption_deadline_;
  std::optional<CounterTime> first_exchange_counter_;
  BoundHistory history_;
};

}  // namespace curlew
