#pragma once

#include <optional>
#include <utility>

#include "estimator/bound/causal_bound.h"

namespace curlew {

/// Returns for how long an exchange can affect the bound, if more servers than may lie are polled
/// at least once in `poll_interval`.
[[nodiscard]] Duration compute_window_length(const OscillatorEnvelope& envelope,
                                             Duration poll_interval);

/// How far a move may shorten the window.
struct WindowLengths {
  /// It moves from this length on, unless that widens the bound.
  Duration min_length{};
  /// From this length on, it also moves if that widens the bound.
  Duration max_length{};
  /// Whether a move must leave the bound narrower than a holdover of the same age.
  bool may_be_holdover = false;
};

/// The log of the last window and its bound.
///
/// Invariant: get_bound() equals CausalBound::replay_log(get_log(), get_settings()). New inputs go
/// to both, and every other change of the log or the settings is followed by a replay.
class BoundWindow {
 public:
  BoundWindow(const EstimatorSettings& settings, CounterTime start)
      : settings_(settings), log_{.start = start}, bound_(settings, start) {}

  /// Returns std::nullopt if `log` contradicts the fault model of `settings`.
  [[nodiscard]] static std::optional<BoundWindow> replay_log(ExchangeLog log,
                                                             const EstimatorSettings& settings);

  void reset_server(std::size_t server_index) {
    log_.reset_server(server_index);
    bound_.reset_server(server_index);
  }

  void add_exchange(const Exchange& exchange) {
    log_.add_exchange(exchange);
    bound_.add_exchange(exchange);
  }

  /// The same, for a caller that has the `limits` of `exchange` under the bound's integrator.
  void add_exchange(const Exchange& exchange, const SourceLimits& limits) {
    log_.add_exchange(exchange);
    bound_.add_limits(exchange.server_index, limits);
  }

  /// Votes with the fields of `round` from `counter` on. This function and the next return false
  /// after a contradiction, and the object must then be replaced.
  [[nodiscard]] bool close_round(VoteRound round);

  /// Shortens the window if it has reached one of `lengths` at the last vote, unless that ends the
  /// bound. Each attempt replays the log, so the next one then waits for an eighth of kLiarWindow.
  [[nodiscard]] bool limit_length(const WindowLengths& lengths);

  /// Returns the log with its rounds merged as far as the bound permits.
  [[nodiscard]] ExchangeLog make_saved_log() const;

  /// Returns the bound as of the last vote without any declaration, or null if that log is a
  /// contradiction. It replays only the rounds that are new since the last call.
  [[nodiscard]] const CausalBound* find_undeclared_bound();

  /// Returns the last interval before the round that failed, if any did. It rests on no
  /// declaration, unless there is none otherwise.
  [[nodiscard]] std::optional<BoundSnapshot> find_last_snapshot() const;

  [[nodiscard]] const EstimatorSettings& get_settings() const { return settings_; }
  [[nodiscard]] const ExchangeLog& get_log() const { return log_; }
  [[nodiscard]] const CausalBound& get_bound() const { return bound_; }

 private:
  /// `bound` is the replay of `log`.
  BoundWindow(const EstimatorSettings& settings, ExchangeLog log, CausalBound bound)
      : settings_(settings),
        log_(std::move(log)),
        bound_(std::move(bound)),
        compacted_round_count_(log_.rounds.size()) {}

  /// `drift` is set for a log that is to be saved.
  [[nodiscard]] ExchangeLog compact_log(CounterTime min_start,
                                        const std::optional<DriftInterval>& drift) const;
  /// Replaces the log by a compacted one that starts at `min_start` or later. A move that widens
  /// the bound must leave it below `max_width_ns` for some seconds.
  [[nodiscard]] bool move_window(CounterTime min_start, double max_width_ns);

  EstimatorSettings settings_;
  ExchangeLog log_;
  CausalBound bound_;
  /// The log's size at the last replay or attempt to compact it.
  std::size_t compacted_round_count_ = 0;
  /// Delays the retry of a move that would have ended the bound. A successful move resets it.
  CounterTime next_move_counter_;
  /// Has the first `undeclared_round_count_` rounds. If there are any, unset means a contradiction.
  std::optional<CausalBound> undeclared_bound_;
  std::size_t undeclared_round_count_ = 0;
};

}  // namespace curlew
