#pragma once

#include <bitset>
#include <cstddef>
#include <deque>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "estimator/bound/interval.h"
#include "estimator/bound/logged_exchange.h"
#include "estimator/estimator.h"

namespace curlew {

/// Limits on true time and on drift at one counter value.
struct BoundSnapshot {
  CounterTime counter;
  TimeInterval time;
  DriftInterval drift;

  bool operator==(const BoundSnapshot&) const = default;
};

/// An interval from a calibration of versions 2 to 5, which have no exchanges.
struct InheritedBound {
  /// It rests on no exchange that was sent before this counter value.
  CounterTime start;
  BoundSnapshot snapshot;
};

/// An envelope that was in force up to the counter value `end`.
struct EarlierEnvelope {
  OscillatorEnvelope envelope;
  CounterTime end;
};

/// The inputs of one vote.
struct VoteRound {
  /// The servers whose limits from earlier rounds no longer count.
  std::bitset<kMaxServerCount> reset_servers;
  /// In ExchangeLog::exchanges, of those since the previous round.
  std::size_t end_index = 0;

  CounterTime counter;
  /// The highest number that has been tolerated since `counter`.
  std::size_t liar_count = 0;
  /// Whether a first bound needs the agreement of all votes but `liar_count`.
  bool needs_full_quorum = false;
  /// Whether the previous bound may precede a freeze of the counter.
  bool discards_prior = false;
  /// The shift margins by server index; empty if no server has shifted.
  std::vector<Interval<Duration>> margins;
};

using LoggedExchanges = std::ranges::subrange<std::deque<LoggedExchange>::const_iterator>;

/// Everything on which the bound rests, apart from the settings. Removing an exchange or a round
/// only removes evidence, so the bound of any such part holds too.
struct ExchangeLog {
  /// The window: returns the counter value before which no exchange affects the bound.
  [[nodiscard]] CounterTime get_window_start() const {
    return inherited_bounds.empty() ? start : inherited_bounds.front().start;
  }

  /// Returns the index of the first exchange of a round. The open round follows the last one.
  [[nodiscard]] std::size_t get_begin_index(std::size_t round_index) const {
    return round_index == 0 ? 0 : rounds[round_index - 1].end_index;
  }

  [[nodiscard]] auto get_iterator(std::size_t exchange_index) const {
    return exchanges.begin() + static_cast<std::ptrdiff_t>(exchange_index);
  }

  /// Returns those of the rounds from `first_index` until just before `end_index`.
  [[nodiscard]] LoggedExchanges get_exchanges(std::size_t first_index,
                                              std::size_t end_index) const {
    return {
        get_iterator(get_begin_index(first_index)),
        end_index <= rounds.size() ? get_iterator(get_begin_index(end_index)) : exchanges.end()};
  }

  [[nodiscard]] LoggedExchanges get_exchanges(std::size_t round_index) const {
    return get_exchanges(round_index, round_index + 1);
  }

  /// Whether the server had a margin in the last round.
  [[nodiscard]] bool has_margin(std::size_t server_index) const {
    return !rounds.empty() && !rounds.back().margins.empty() &&
           rounds.back().margins[server_index] != Interval<Duration>{};
  }

  /// Adds `exchange` to the open round.
  void add_exchange(const Exchange& exchange) { exchanges.emplace_back(exchange); }

  /// Whether the bound may rest on a `min_delay`, a `max_error` or `single_link`.
  [[nodiscard]] bool has_declaration() const;

  /// Removes the server's exchanges from the open round, and those of earlier rounds from its vote.
  void reset_server(std::size_t server_index);

  /// Removes the server's exchanges that were sent at or after `counter`.
  void remove_exchanges(std::size_t server_index, CounterTime counter);

  /// Applies `min_delays` to each of the server's exchanges that has larger ones.
  void limit_min_delays(std::size_t server_index, const MinDelays& min_delays);

  /// Applies whatever is weaker in `declarations`, which are by server index. A stronger one does
  /// not apply to earlier exchanges, because the path or the server may have changed in between.
  /// Returns the servers with an exchange whose error has risen, or that no longer counts.
  std::bitset<kMaxServerCount> weaken_declarations(std::span<const Declarations> declarations);

  /// Returns the narrowest envelope that includes `current` and `earlier_envelope`.
  [[nodiscard]] OscillatorEnvelope widen_envelope(const OscillatorEnvelope& current) const;

  /// Keeps `previous` for the time before `counter` if it permits anything that `next` does not.
  void replace_envelope(const OscillatorEnvelope& previous, const OscillatorEnvelope& next,
                        CounterTime counter);

  /// Renumbers the servers, and removes the exchanges of those that `state_indexes` lacks.
  void select_servers(const StateIndexes& state_indexes, std::size_t server_count);

  CounterTime start;
  /// Oldest first, and all at the counter value `start`. Only the first one is in use.
  std::vector<InheritedBound> inherited_bounds;
  /// Oldest first.
  std::vector<VoteRound> rounds;
  /// In the order of their arrival. Each has the weakest declarations that its server has had
  /// since. Those after the last round's belong to the open round, whose vote has not taken place.
  /// A deque has no spare capacity, and its blocks of one size do not fragment the heap.
  std::deque<LoggedExchange> exchanges;
  /// The `reset_servers` of the open round.
  std::bitset<kMaxServerCount> open_resets;
  /// A replay first learns the drift limits at `start` from this many rounds.
  std::size_t lookahead_round_count = 0;
  /// Applies to the whole window, until that starts after its end.
  std::optional<EarlierEnvelope> earlier_envelope;
};

/// Whether a declaration narrows the limits of `exchange`.
[[nodiscard]] inline bool is_declared(const Exchange& exchange) {
  return exchange.min_delays != MinDelays{} || exchange.declared_send_latency > Duration::zero() ||
         (exchange.advertised_error &&
          (exchange.advertised_error->rests_on_declaration ||
           exchange.advertised_error->root_distance > exchange.root_distance));
}

}  // namespace curlew
