#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "estimator/bound/bound_window.h"
#include "estimator/bound/previous_bound.h"
#include "estimator/bound/source_monitor.h"
#include "estimator/estimator.h"

namespace curlew {

/// The worst-case layer of the estimator, described in docs/reference/bound.md. It decides what
/// enters the window's log, and when the window moves or starts again. It never reads the estimate.
/// Methods have the contracts of Estimator, and counter values are in [0, 2^62) ns.
class BoundEstimator {
 public:
  explicit BoundEstimator(const EstimatorSettings& settings)
      : settings_(settings),
        votes_(settings),
        monitors_(settings.server_count),
        min_delays_(settings.server_count) {}

  /// Whether `exchange` declares less than an earlier one of its server did. weaken_delays() must
  /// then precede add_exchange().
  [[nodiscard]] bool has_weaker_delays(const Exchange& exchange) const {
    const MinDelays& previous = min_delays_[exchange.server_index];
    return exchange.min_delays.forward < previous.forward ||
           exchange.min_delays.reverse < previous.reverse;
  }

  /// Applies the delays of `exchange` to the earlier exchanges of its server.
  void weaken_delays(const Exchange& exchange);

  void add_exchange(const Exchange& exchange);

  /// Returns the bound at `now`, or std::nullopt before a quorum and after a contradiction.
  [[nodiscard]] std::optional<Bound> update_bound(CounterTime now);

  [[nodiscard]] std::optional<Bound> find_undeclared_bound();

  [[nodiscard]] bool can_narrow_bound(const Interval<Duration>& margins) const;

  /// Also discards the rate limits: a migration or a new calibration by the kernel changes the
  /// counter's frequency, and the nominal limits suffice for a bound from one round of replies.
  void handle_counter_discontinuity();

  void discard_bound();
  void handle_time_scale_step();

  void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes);
  /// Returns the servers whose logged exchanges now have a larger error, or no longer count.
  std::bitset<kMaxServerCount> apply_correction(std::span<const Declarations> declarations);
  void retract_exchanges(std::size_t server_index, CounterTime counter);
  void require_full_quorum();

  void save_state(ByteWriter& writer) const;

  /// State from another boot is validated and then ignored.
  [[nodiscard]] bool restore_state(ByteReader& reader, const RestoreContext& context);

  /// Leaves the baseline and the local rate unset.
  [[nodiscard]] EstimatorDiagnostics get_diagnostics(CounterTime now) const;

  /// Returns the bound as of the last update, after any replay since.
  [[nodiscard]] std::optional<BoundSnapshot> get_snapshot() const {
    return window_ ? window_->get_bound().get_snapshot() : std::nullopt;
  }

  [[nodiscard]] const MinDelays& get_min_delays(std::size_t server_index) const {
    return min_delays_[server_index];
  }

  /// Unset until the first counter value is known.
  [[nodiscard]] const std::optional<BoundWindow>& get_window() const { return window_; }

  /// Whether the server's own exchanges of the last kLiarWindow prove that it has lied.
  [[nodiscard]] bool is_self_contradictory(std::size_t server_index) const {
    return window_ && monitors_[server_index].is_marked(window_->get_bound().get_counter());
  }

  /// Contradictions with no bound in between count once. add_exchange() can raise the count.
  [[nodiscard]] std::uint64_t get_contradiction_count() const { return contradiction_count_; }

 private:
  /// Whether window_ exists and is recent enough to be evaluated at `counter`.
  [[nodiscard]] bool has_window_for(CounterTime counter) const;
  void start_acquisition(CounterTime counter);
  void handle_contradiction(CounterTime counter);
  /// Replays `log`. If it contradicts the settings, the acquisition starts again, and needs the
  /// full quorum.
  void replace_log(ExchangeLog log);
  /// Keeps the window's last interval, if the shift margins may be those of a counter jump.
  void keep_previous_bound();
  void reset_monitors();
  /// Returns whether `exchange` must not vote, because it would follow a shift that liars in turns
  /// may have caused.
  [[nodiscard]] bool compare_with_previous_bound(const Exchange& exchange, CounterTime now);
  void log_exchange(const Exchange& exchange, CounterTime now);
  /// The ExclusionTest of the shift margins.
  [[nodiscard]] bool is_proved_lie(const TimeInterval& interval, CounterTime counter);
  /// Returns the bound without declarations, so that one set of margins serves both bounds.
  [[nodiscard]] const CausalBound& find_deciding_bound();
  [[nodiscard]] VoteRound prepare_round(CounterTime now);
  [[nodiscard]] Interval<Duration> find_margin(std::size_t server_index, CounterTime now);
  [[nodiscard]] bool has_common_shift(CounterTime now) const;
  /// Returns the counter value until which more agreeing servers are fresh than may lie.
  [[nodiscard]] CounterTime find_fresh_until() const;
  /// Returns the window's length if all fresh servers are honest, and the longest that it could
  /// have if the liars among them were silent.
  [[nodiscard]] WindowLengths find_window_lengths(CounterTime now) const;
  [[nodiscard]] Bound make_bound(const BoundSnapshot& snapshot, CounterTime fresh_until) const;

  EstimatorSettings settings_;
  VoteMap votes_;
  std::optional<BoundWindow> window_;
  /// By server index. Their margins outlast the window.
  std::vector<SourceMonitor> monitors_;
  /// Set from the end of a window until the margins have expired, or have been dropped.
  std::optional<PreviousBound> previous_bound_;
  /// By server index. No logged exchange has larger ones.
  std::vector<MinDelays> min_delays_;
  /// Exchanges that were sent before this counter value are ignored.
  CounterTime min_counter_send_;
  /// Of the current acquisition.
  std::optional<CounterTime> first_exchange_counter_;
  /// Since the monitors were created, also before a restart.
  bool has_had_bound_ = false;
  bool is_contradicted_ = false;
  /// Until the next bound.
  bool needs_full_quorum_ = false;
  std::uint64_t contradiction_count_ = 0;
};

}  // namespace curlew
