#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <vector>

#include "estimator/bound/bound_history.h"
#include "estimator/bound/exchange_log.h"
#include "estimator/bound/interval_vote.h"
#include "estimator/bound/source_limits.h"
#include "estimator/vote_map.h"

namespace curlew {

enum class DeclarationMode : bool { kIgnored, kApplied };

/// Limits on time and drift from an ExchangeLog. They assume nothing about network delay except
/// that it is positive, or as declared. An object that gets each new input of a log stays equal to
/// a replay of that log. After a contradiction of the fault model, it must be replaced.
class CausalBound {
 public:
  /// Has no bound, like the replay of an empty log that starts at `start`.
  CausalBound(const EstimatorSettings& settings, CounterTime start,
              DeclarationMode declaration_mode = DeclarationMode::kApplied);

  /// Returns std::nullopt if the log contradicts the fault model.
  [[nodiscard]] static std::optional<CausalBound> replay_log(
      const ExchangeLog& log, const EstimatorSettings& settings,
      DeclarationMode declaration_mode = DeclarationMode::kApplied);

  /// The same, without the inputs of the open round.
  [[nodiscard]] static std::optional<CausalBound> replay_rounds(const ExchangeLog& log,
                                                                const EstimatorSettings& settings,
                                                                DeclarationMode declaration_mode);

  void reset_server(std::size_t server_index) { sources_[server_index] = {}; }
  void add_exchange(const Exchange& exchange);
  /// `limits` are those of one exchange, under get_integrator().
  void add_limits(std::size_t server_index, const SourceLimits& limits) {
    sources_[server_index].add_limits(limits);
  }

  /// Votes, after the round's resets and exchanges have been passed to the functions above.
  /// Returns false if no time or no drift survives.
  [[nodiscard]] bool close_round(const VoteRound& round) { return count_votes(round, true); }

  /// Does all of the above for each closed round of `log` from `first_index` on.
  [[nodiscard]] bool add_rounds(const ExchangeLog& log, std::size_t first_index);

  /// Returns the result of the last vote, or std::nullopt before the first quorum.
  [[nodiscard]] std::optional<BoundSnapshot> get_snapshot() const {
    if (!time_) {
      return std::nullopt;
    }
    return BoundSnapshot{get_counter(), *time_, integrator_.get_drift()};
  }

  [[nodiscard]] CounterTime get_counter() const { return integrator_.get_counter(); }
  [[nodiscard]] const DriftIntegrator& get_integrator() const { return integrator_; }

  [[nodiscard]] const SourceLimits& get_limits(std::size_t server_index) const {
    return sources_[server_index];
  }

  [[nodiscard]] std::optional<TimeInterval> get_source_interval(std::size_t server_index,
                                                                CounterTime now) const {
    return sources_[server_index].get_interval(now, integrator_.get_integral(now));
  }

  /// Returns kSilent, kAccepted or kFalseticker, as of the last vote.
  [[nodiscard]] SourceVerdict get_verdict(std::size_t server_index) const {
    return verdicts_[server_index];
  }

  /// Whether all votes but the tolerated liars have a time in common at `now`.
  [[nodiscard]] bool has_full_agreement(CounterTime now) const;

  /// Whether the last vote rules out all of `interval`, which is a claim about `counter`.
  [[nodiscard]] bool excludes_interval(const TimeInterval& interval, CounterTime counter) const;

  [[nodiscard]] bool excludes_source(std::size_t server_index, CounterTime now) const {
    const std::optional<TimeInterval> interval = get_source_interval(server_index, now);
    return interval && excludes_interval(*interval, now);
  }

  /// Splits the bound of the last vote, advanced to `now`. Requires a snapshot.
  [[nodiscard]] BoundTerms get_terms(CounterTime now) const;

 private:
  void add_inputs(std::bitset<kMaxServerCount> reset_servers, const LoggedExchanges& exchanges);
  /// No vote reads the verdicts, so only the last one of a series needs `sets_verdicts`.
  [[nodiscard]] bool count_votes(const VoteRound& round, bool sets_verdicts);
  /// A group whose servers have no time in common has lied, and is silent.
  [[nodiscard]] IntervalVote<UnixTime> collect_votes(
      std::size_t liar_count, CounterTime counter, const Interval<Duration>& integral,
      std::span<const Interval<Duration>> margins = {}) const;
  void update_verdicts(const TimeInterval& hull);

  VoteMap votes_;
  DeclarationMode declaration_mode_;
  DriftIntegrator integrator_;
  std::optional<TimeInterval> time_;
  std::vector<SourceLimits> sources_;
  std::array<SourceVerdict, kMaxServerCount> verdicts_{};
  BoundHistory history_;
};

}  // namespace curlew
