#pragma once

#include <bitset>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "estimator/bound/interval.h"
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
  /// Since the previous round, in the order of their arrival. Each has the weakest declarations
  /// that its server has had since.
  std::vector<Exchange> exchanges;
  CounterTime counter;
  /// The number that was tolerated at `counter`. A later, lower one does not apply to this round.
  std::size_t liar_count = 0;
  /// Whether a first bound needs the agreement of all votes but `liar_count`.
  bool needs_full_quorum = false;
  /// Whether the previous bound may precede a freeze of the counter.
  bool discards_prior = false;
  /// The shift margins by server index; empty if no server has shifted.
  std::vector<Interval<Duration>> margins;
};

struct CompactedLog;

/// Everything on which the bound rests, apart from the settings. Removing an exchange or a round
/// only removes evidence, so the bound of any such part holds too.
struct ExchangeLog {
  /// The window: returns the counter value before which no exchange affects the bound.
  [[nodiscard]] CounterTime get_window_start() const {
    return inherited_bounds.empty() ? start : inherited_bounds.front().start;
  }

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

  /// Returns the log without whatever precedes `min_start`, and then without a first half that has
  /// no exchanges. Rounds are merged until they are `spacing` apart. The spacing is smaller near
  /// the first and the last round, and grows from `max_span` after the start on. A merged round
  /// keeps each exchange that gives its server's tightest limit under some drift, so no server
  /// affects the choice for another. With `drift`, it keeps only the tightest ones under those
  /// limits, and has no links.
  [[nodiscard]] CompactedLog make_compacted_log(CounterTime min_start, Duration spacing,
                                                Duration max_span,
                                                const std::optional<DriftInterval>& drift) const;

  CounterTime start;
  /// Oldest first, and all at the counter value `start`. Only the first one is in use.
  std::vector<InheritedBound> inherited_bounds;
  /// Oldest first.
  std::vector<VoteRound> rounds;
  /// Has only `reset_servers` and `exchanges`, because its vote has not taken place.
  VoteRound open_round;
  /// A replay first learns the drift limits at `start` from this many rounds.
  std::size_t lookahead_round_count = 0;
  /// Applies to the whole window, until that starts after its end.
  std::optional<EarlierEnvelope> earlier_envelope;
};

/// Most rounds keep all of their exchanges when the window moves, so those are not copied.
struct CompactedLog {
  /// A round of `log` that lacks its exchanges, and the round of the source that has them.
  struct Link {
    std::size_t source_index;
    std::size_t index;
  };

  /// The first call completes `log` from `source`, of which it was made. A second one restores
  /// `source`.
  void swap_linked_exchanges(ExchangeLog& source);

  ExchangeLog log;
  std::vector<Link> links;
};

/// Whether a declaration narrows the limits of `exchange`.
[[nodiscard]] inline bool is_declared(const Exchange& exchange) {
  return exchange.min_delays != MinDelays{} || exchange.declared_send_latency > Duration::zero() ||
         (exchange.advertised_error &&
          (exchange.advertised_error->rests_on_declaration ||
           exchange.advertised_error->root_distance > exchange.root_distance));
}

}  // namespace curlew
