#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "estimator/bound/interval.h"
#include "estimator/estimator.h"
#include "host/declaration_state.h"

namespace curlew {

/// What the host must do before it passes a checked exchange to the estimator.
enum class DeclarationAction : std::uint8_t {
  kNone,
  /// More paths exclude the proved bound than servers may lie.
  kReportContradiction,
};

/// Decides which declared minimum delays the estimator may use; see journal/declarations.md.
///
/// Invariant: a declaration is trusted again, or disproved by anything but its own path's round
/// trips, only on the evidence of the proved bound. Each end of that has more votes than may lie.
/// A liar can therefore cost its own path the declaration, and affect no other path's wrongly.
class DeclarationMonitor {
 public:
  /// Trusts every declaration.
  explicit DeclarationMonitor(EstimatorSettings settings);

  /// Applies `settings`, and keeps what is known about the paths in `state_indexes`.
  void reconfigure(EstimatorSettings settings, const StateIndexes& state_indexes);

  /// Sets the states that `earlier` has found for the same servers.
  void restore_states(const DeclarationMonitor& earlier);

  /// Sets a state that an earlier monitor found for `min_delays`.
  void restore_state(std::size_t server_index, const MinDelays& min_delays, DeclarationState state,
                     bool is_residence_suspicion = false);

  /// `bound` must rest on causal limits alone.
  void record_proved_bound(const Bound& bound) { proved_bound_ = bound; }

  /// `exchange` has the declared delays, and times on the scale of the bound. If it contradicts
  /// them, get_usable_delays() returns zero from this call on.
  [[nodiscard]] DeclarationAction check_exchange(const Exchange& exchange);

  /// Makes every declaration suspect, unless the servers moved too far for any to be the cause.
  void handle_contradiction(CounterTime now);

  /// Call when the counter or the time scale is discontinuous, or the bound is withdrawn.
  void forget_proved_bound();

  [[nodiscard]] bool has_suspect_path() const;

  /// Confirms or disproves suspect declarations. Call it after record_proved_bound(), with the
  /// estimator's `sources` at the counter value of that bound.
  void review_suspect_paths(std::span<const SourceDiagnostics> sources);

  [[nodiscard]] DeclarationState get_state(std::size_t server_index) const {
    return paths_[server_index].state;
  }

  /// Returns whether a server's residence times are the only evidence against the declaration.
  [[nodiscard]] bool is_residence_suspicion(std::size_t server_index) const {
    return paths_[server_index].is_residence_suspicion;
  }

  [[nodiscard]] bool is_ignored(std::size_t server_index, const MinDelays& min_delays) const {
    const Path& path = paths_[server_index];
    return path.state != DeclarationState::kTrusted && path.min_delays == min_delays;
  }

  [[nodiscard]] MinDelays get_usable_delays(std::size_t server_index) const {
    const Path& path = paths_[server_index];
    return path.state == DeclarationState::kTrusted ? path.min_delays : MinDelays{};
  }

  /// Returns whether any state has changed since the last call.
  [[nodiscard]] bool take_state_change() { return std::exchange(has_state_change_, false); }

 private:
  struct Path {
    /// Returns whether the suspicion is from an earlier server's residence times, and this server's
    /// round trips have matched the declaration for kLiarWindow.
    [[nodiscard]] bool is_cleared_by_new_server() const;

    MinDelays min_delays;
    DeclarationState state = DeclarationState::kTrusted;
    bool is_residence_suspicion = false;
    std::optional<CounterTime> first_counter;
    CounterTime last_counter;
    /// Of the last exchange.
    Duration server_error{};
    /// Of the exchanges that were not below the declared sum.
    Duration min_round_trip = Duration::max();
    /// The exchange that made the declaration suspect, since the bound was acquired.
    std::optional<CounterTime> conflict_counter;
    /// The last exchange whose round trip was below the declared sum.
    std::optional<CounterTime> short_round_trip_counter;
    /// When the declaration was disproved; unset if an earlier monitor did that.
    std::optional<CounterTime> disproof_counter;
    /// The last exchange that was further from the proved bound than its own round trip.
    std::optional<CounterTime> jump_counter;
    /// Whether the next exchange is the first since the contradiction of `contradicted_bound_`.
    bool awaits_jump_check = false;
    /// Whether that contradiction is the only evidence against the declaration.
    bool is_contradiction_suspicion = false;
  };

  /// Returns the longest true time that `exchange` can have taken, whatever the server reports.
  [[nodiscard]] Duration get_max_elapsed(const Exchange& exchange) const;
  /// Returns the longest time that `exchange` can have spent on the network.
  [[nodiscard]] Duration get_max_round_trip(const Exchange& exchange) const;
  /// Disproves the declaration if no liar can have caused that, and otherwise makes it suspect.
  void handle_short_round_trip(const Exchange& exchange);
  /// Returns whether `exchange` excludes the proved bound only because of its declared delays.
  bool compare_with_bound(const Exchange& exchange, Duration round_trip);
  /// Ends the suspicion from the last contradiction once more votes than may lie show a jump.
  void check_late_jump(const Exchange& exchange, Duration round_trip);
  [[nodiscard]] bool has_jump(CounterTime now) const;
  void set_state(Path& path, DeclarationState state);
  void clear_residence_suspicion(Path& path);
  /// Returns whether `predicate` holds for the server indexes of more votes than may lie.
  [[nodiscard]] bool exceeds_liar_count(const auto& predicate) const;

  EstimatorSettings settings_;
  std::vector<Path> paths_;
  std::optional<Bound> proved_bound_;
  /// The one before the last contradiction. Beside liars, one honest server's jump causes that.
  std::optional<Bound> contradicted_bound_;
  /// Of the first exchange.
  std::optional<CounterTime> start_counter_;
  bool has_declaration_ = false;
  bool has_state_change_ = false;
};

}  // namespace curlew
