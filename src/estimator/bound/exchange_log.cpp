#include "estimator/bound/exchange_log.h"

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <ranges>
#include <utility>

#include "estimator/bound/source_limits.h"

namespace curlew {
namespace {

void visit_rounds(ExchangeLog& log, const auto& visit_round) {
  std::ranges::for_each(log.rounds, visit_round);
  visit_round(log.open_round);
}

/// Keeps the exchanges for which `update_exchange`, which may change its argument, returns true.
void update_exchanges(VoteRound& round, const auto& update_exchange) {
  auto output = round.exchanges.begin();
  for (Exchange& exchange : round.exchanges) {
    if (update_exchange(exchange)) {
      *output++ = exchange;
    }
  }
  round.exchanges.erase(output, round.exchanges.end());
}

void update_exchanges(ExchangeLog& log, const auto& update_exchange) {
  visit_rounds(log, [&](VoteRound& round) { update_exchanges(round, update_exchange); });
}

void limit_delays(MinDelays& delays, const MinDelays& limits) {
  delays = {std::min(delays.forward, limits.forward), std::min(delays.reverse, limits.reverse)};
}

/// One limit of an exchange, relative to the counter. A larger `tightness_ns` is a tighter limit.
struct LimitPoint {
  double time_s = 0;
  double tightness_ns = 0;
  std::size_t exchange_index = 0;
};

/// Keeps the upper convex hull of `points`, which are in the order of time. Under any drift limits,
/// it has the tightest point. With `drift_limit`, it keeps only the tightest one under that limit.
void select_tightest(std::vector<LimitPoint>& points, std::optional<double> drift_limit) {
  const auto is_below_chord = [](const LimitPoint& left, const LimitPoint& middle,
                                 const LimitPoint& right) {
    return (middle.tightness_ns - left.tightness_ns) * (right.time_s - left.time_s) <=
           (right.tightness_ns - left.tightness_ns) * (middle.time_s - left.time_s);
  };
  std::size_t count = 0;
  for (const LimitPoint point : points) {
    while (count >= 2 && is_below_chord(points[count - 2], points[count - 1], point)) {
      --count;
    }
    points[count++] = point;
  }
  points.resize(count);
  if (drift_limit && count > 0) {
    points = {std::ranges::max(points, {}, [&](const LimitPoint& point) {
      return point.tightness_ns - *drift_limit * point.time_s;
    })};
  }
}

/// Selects the exchanges of consecutive rounds. Its buffers are reused.
class RoundMerger {
 public:
  /// Returns the tightest exchanges of `rounds` that were sent from `start` on, and that no later
  /// one of `rounds` resets.
  std::vector<Exchange> merge_exchanges(std::span<const VoteRound> rounds, CounterTime start,
                                        const std::optional<DriftInterval>& drift) {
    candidates_.clear();
    last_indexes_.fill(kNoIndex);
    for (const VoteRound& round : rounds) {
      for (std::size_t index = 0; round.reset_servers.any() && index < kMaxServerCount; ++index) {
        last_indexes_[index] = round.reset_servers[index] ? kNoIndex : last_indexes_[index];
      }
      for (const Exchange& exchange : round.exchanges) {
        if (exchange.counter_send >= start) {
          candidates_.push_back(
              {&exchange, std::exchange(last_indexes_[exchange.server_index], candidates_.size())});
        }
      }
    }
    for (const std::size_t last_index : last_indexes_) {
      if (last_index != kNoIndex) {
        select_exchanges(last_index, drift);
      }
    }
    std::vector<Exchange> kept;
    kept.reserve(std::ranges::count(candidates_, true, &Candidate::is_kept));
    for (const Candidate& candidate : candidates_) {
      if (candidate.is_kept) {
        kept.push_back(*candidate.exchange);
      }
    }
    return kept;
  }

 private:
  static constexpr std::size_t kNoIndex = std::numeric_limits<std::size_t>::max();

  struct Candidate {
    const Exchange* exchange;
    /// Of the same server's previous candidate.
    std::size_t previous_index;
    bool is_kept = false;
  };

  /// Selects among the candidates of one server, whose last one has `last_index`.
  void select_exchanges(std::size_t last_index, const std::optional<DriftInterval>& drift) {
    points_.low.clear();
    points_.high.clear();
    const Exchange& last = *candidates_[last_index].exchange;
    for (std::size_t index = last_index; index != kNoIndex;
         index = candidates_[index].previous_index) {
      const Exchange& exchange = *candidates_[index].exchange;
      if (last.counter_send - exchange.counter_send > kLimitReplacementAge) {
        break;
      }
      const TimeInterval limits = get_causal_limits(exchange);
      const Duration receive = exchange.counter_receive - last.counter_receive;
      const Duration send = exchange.counter_send - last.counter_receive;
      points_.low.push_back({to_seconds(receive),
                             to_nanoseconds(limits.low - last.server_transmit - receive), index});
      points_.high.push_back(
          {to_seconds(send), to_nanoseconds(send - (limits.high - last.server_transmit)), index});
    }
    keep_tightest(points_.low, drift ? std::optional(drift->low) : std::nullopt);
    keep_tightest(points_.high, drift ? std::optional(-drift->high) : std::nullopt);
  }

  void keep_tightest(std::vector<LimitPoint>& points, std::optional<double> drift_limit) {
    std::ranges::reverse(points);
    select_tightest(points, drift_limit);
    for (const LimitPoint& point : points) {
      candidates_[point.exchange_index].is_kept = true;
    }
  }

  std::vector<Candidate> candidates_;
  /// By server index, of its last candidate.
  std::array<std::size_t, kMaxServerCount> last_indexes_;
  Interval<std::vector<LimitPoint>> points_;
};

/// Returns the last of `rounds` with the resets of them all, and without exchanges.
VoteRound merge_votes(std::span<const VoteRound> rounds) {
  const VoteRound& last = rounds.back();
  VoteRound merged{.counter = last.counter,
                   .liar_count = last.liar_count,
                   .needs_full_quorum = last.needs_full_quorum,
                   .discards_prior = last.discards_prior,
                   .margins = last.margins};
  for (const VoteRound& round : rounds) {
    merged.reset_servers |= round.reset_servers;
  }
  return merged;
}

/// Returns the exchanges of `round` that were sent from `start` on, as a view.
auto select_sent_since(const VoteRound& round, CounterTime start) {
  return round.exchanges | std::views::filter([start](const Exchange& exchange) {
           return exchange.counter_send >= start;
         });
}

/// Returns a log without closed rounds for the part of `log` from `min_start` on.
ExchangeLog start_moved_log(const ExchangeLog& log, CounterTime min_start) {
  ExchangeLog moved{.start = std::max(log.start, min_start),
                    .inherited_bounds = log.inherited_bounds,
                    .open_round = log.open_round,
                    .earlier_envelope = log.earlier_envelope};
  std::erase_if(moved.inherited_bounds,
                [min_start](const InheritedBound& bound) { return bound.start < min_start; });
  if (moved.start == log.start) {
    return moved;
  }
  // A replay learns the drift from the window's first half, which an outage may have left empty.
  for (const VoteRound& round : log.rounds) {
    if (auto exchanges = select_sent_since(round, moved.start);
        round.counter >= moved.start && moved.inherited_bounds.empty() && !exchanges.empty()) {
      const CounterTime first_send =
          std::ranges::min(exchanges, {}, &Exchange::counter_send).counter_send;
      if (first_send - moved.start > log.rounds.back().counter - first_send) {
        moved.start = first_send;
      }
      break;
    }
  }
  if (moved.earlier_envelope && moved.earlier_envelope->end < moved.start) {
    moved.earlier_envelope.reset();
  }
  return moved;
}

}  // namespace

bool ExchangeLog::has_declaration() const {
  const auto has_declared_exchange = [](const VoteRound& round) {
    return std::ranges::any_of(round.exchanges, is_declared);
  };
  return !inherited_bounds.empty() || std::ranges::any_of(rounds, has_declared_exchange);
}

void ExchangeLog::reset_server(std::size_t server_index) {
  open_round.reset_servers[server_index] = true;
  update_exchanges(open_round,
                   [&](const Exchange& exchange) { return exchange.server_index != server_index; });
}

void ExchangeLog::remove_exchanges(std::size_t server_index, CounterTime counter) {
  update_exchanges(*this, [&](const Exchange& exchange) {
    return exchange.server_index != server_index || exchange.counter_send < counter;
  });
}

void ExchangeLog::limit_min_delays(std::size_t server_index, const MinDelays& min_delays) {
  inherited_bounds.clear();
  update_exchanges(*this, [&](Exchange& exchange) {
    if (exchange.server_index == server_index) {
      limit_delays(exchange.min_delays, min_delays);
    }
    return true;
  });
}

std::bitset<kMaxServerCount> ExchangeLog::weaken_declarations(
    std::span<const Declarations> declarations) {
  std::bitset<kMaxServerCount> corrected_servers;
  inherited_bounds.clear();
  update_exchanges(*this, [&](Exchange& exchange) {
    const Declarations& declared = declarations[exchange.server_index];
    limit_delays(exchange.min_delays, declared.min_delays);
    const std::optional<Duration> error = get_server_error(
        exchange.advertised_error.value_or(AdvertisedError{exchange.root_distance}),
        declared.max_error, declared.healthy_state);
    if (!error || *error > exchange.root_distance) {
      corrected_servers[exchange.server_index] = true;
      exchange.root_distance = error.value_or(Duration{});
    }
    return error.has_value();
  });
  return corrected_servers;
}

OscillatorEnvelope ExchangeLog::widen_envelope(const OscillatorEnvelope& current) const {
  const OscillatorEnvelope& earlier = earlier_envelope ? earlier_envelope->envelope : current;
  return {std::max(current.max_nominal_error, earlier.max_nominal_error),
          std::max(current.max_baseline_deviation, earlier.max_baseline_deviation),
          std::max(current.rate_change_limit_ppb_per_s, earlier.rate_change_limit_ppb_per_s)};
}

void ExchangeLog::replace_envelope(const OscillatorEnvelope& previous,
                                   const OscillatorEnvelope& next, CounterTime counter) {
  if (previous.exceeds(next)) {
    earlier_envelope = {widen_envelope(previous), counter};
  }
}

void ExchangeLog::select_servers(const StateIndexes& state_indexes, std::size_t server_count) {
  std::array<std::optional<std::size_t>, kMaxServerCount> new_indexes;
  for (std::size_t index = 0; index < std::min(server_count, state_indexes.size()); ++index) {
    if (state_indexes[index].value_or(kMaxServerCount) < kMaxServerCount) {
      new_indexes[*state_indexes[index]] = index;
    }
  }
  visit_rounds(*this, [&](VoteRound& round) {
    const auto reset_servers = std::exchange(round.reset_servers, {});
    for (std::size_t index = 0; index < kMaxServerCount; ++index) {
      if (reset_servers[index] && new_indexes[index]) {
        round.reset_servers[*new_indexes[index]] = true;
      }
    }
    if (!round.margins.empty()) {
      round.margins = select_states(round.margins, state_indexes, server_count);
    }
    update_exchanges(round, [&](Exchange& exchange) {
      const std::optional<std::size_t> new_index = new_indexes[exchange.server_index];
      exchange.server_index = new_index.value_or(0);
      return new_index.has_value();
    });
  });
}

CompactedLog ExchangeLog::make_compacted_log(CounterTime min_start, Duration spacing,
                                             Duration max_span,
                                             const std::optional<DriftInterval>& drift) const {
  CompactedLog result{start_moved_log(*this, min_start)};
  ExchangeLog& log = result.log;
  const CounterTime min_counter = log.start > start ? log.start : CounterTime::min();
  std::size_t first_index =
      std::ranges::lower_bound(rounds, min_counter, {}, &VoteRound::counter) - rounds.begin();
  log.rounds.reserve(rounds.size());
  result.links.reserve(drift ? 0 : rounds.size());
  RoundMerger merger;
  CounterTime last_kept = log.start;
  for (std::size_t index = first_index; index < rounds.size(); ++index) {
    const VoteRound& round = rounds[index];
    const Duration age = rounds.back().counter - round.counter;
    const Duration min_gap = std::min({std::max(spacing, last_kept - log.start - max_span),
                                       last_kept - log.start, age, kMaxIntegrationStep / 4});
    // After a reset of more servers than may lie, only this vote carries their limits forward.
    const bool precedes_reset = index + 1 < rounds.size() &&
                                rounds[index + 1].reset_servers.any() &&
                                rounds[index + 1].reset_servers.count() > round.liar_count;
    if (round.counter - last_kept < min_gap && !precedes_reset && !round.discards_prior) {
      continue;
    }
    const std::span group = std::span(rounds).subspan(first_index, index + 1 - first_index);
    std::vector<Exchange>& exchanges = log.rounds.emplace_back(merge_votes(group)).exchanges;
    if (group.size() > 1 || drift) {
      exchanges = merger.merge_exchanges(group, min_counter, drift);
    } else if (auto kept = select_sent_since(round, min_counter);
               std::ranges::distance(kept) < std::ssize(round.exchanges)) {
      exchanges.assign(kept.begin(), kept.end());
    } else {
      result.links.push_back({index, log.rounds.size() - 1});
    }
    first_index = index + 1;
    last_kept = round.counter;
    log.lookahead_round_count += round.counter - log.start <= age ? 1 : 0;
  }
  return result;
}

void CompactedLog::swap_linked_exchanges(ExchangeLog& source) {
  for (const auto [source_index, index] : links) {
    log.rounds[index].exchanges.swap(source.rounds[source_index].exchanges);
  }
}

}  // namespace curlew
