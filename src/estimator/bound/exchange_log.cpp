#include "estimator/bound/exchange_log.h"

#include <algorithm>
#include <array>
#include <optional>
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

/// Merges consecutive rounds. Its buffers are reused.
class RoundMerger {
 public:
  /// Returns the last of `rounds`, with the resets and the tightest exchanges of them all.
  VoteRound merge_rounds(std::span<VoteRound> rounds, const std::optional<DriftInterval>& drift) {
    std::bitset<kMaxServerCount> reset_servers;
    exchanges_.clear();
    for (VoteRound& round : rounds) {
      if (round.reset_servers.any()) {
        reset_servers |= round.reset_servers;
        std::erase_if(exchanges_, [&](const Exchange* exchange) {
          return round.reset_servers[exchange->server_index];
        });
      }
      for (Exchange& exchange : round.exchanges) {
        exchanges_.push_back(&exchange);
      }
    }
    is_kept_.assign(exchanges_.size(), false);
    std::bitset<kMaxServerCount> selected_servers;
    for (const Exchange* exchange : exchanges_) {
      if (const std::size_t index = exchange->server_index; !selected_servers[index]) {
        selected_servers[index] = true;
        select_exchanges(index, drift);
      }
    }
    std::vector<Exchange> kept;
    kept.reserve(std::ranges::count(is_kept_, true));
    for (std::size_t index = 0; index < exchanges_.size(); ++index) {
      if (is_kept_[index]) {
        kept.push_back(*exchanges_[index]);
      }
    }
    VoteRound merged = std::move(rounds.back());
    merged.reset_servers = reset_servers;
    merged.exchanges = std::move(kept);
    return merged;
  }

 private:
  void select_exchanges(std::size_t server_index, const std::optional<DriftInterval>& drift) {
    points_.low.clear();
    points_.high.clear();
    const Exchange* last = nullptr;
    for (std::size_t index = exchanges_.size(); index-- > 0;) {
      const Exchange& exchange = *exchanges_[index];
      if (exchange.server_index != server_index) {
        continue;
      }
      last = last != nullptr ? last : &exchange;
      if (last->counter_send - exchange.counter_send > kLimitReplacementAge) {
        break;
      }
      const TimeInterval limits = get_causal_limits(exchange);
      const Duration receive = exchange.counter_receive - last->counter_receive;
      const Duration send = exchange.counter_send - last->counter_receive;
      points_.low.push_back({to_seconds(receive),
                             to_nanoseconds(limits.low - last->server_transmit - receive), index});
      points_.high.push_back(
          {to_seconds(send), to_nanoseconds(send - (limits.high - last->server_transmit)), index});
    }
    keep_tightest(points_.low, drift ? std::optional(drift->low) : std::nullopt);
    keep_tightest(points_.high, drift ? std::optional(-drift->high) : std::nullopt);
  }

  void keep_tightest(std::vector<LimitPoint>& points, std::optional<double> drift_limit) {
    std::ranges::reverse(points);
    select_tightest(points, drift_limit);
    for (const LimitPoint& point : points) {
      is_kept_[point.exchange_index] = true;
    }
  }

  std::vector<Exchange*> exchanges_;
  std::vector<bool> is_kept_;
  Interval<std::vector<LimitPoint>> points_;
};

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

void ExchangeLog::move_window(CounterTime min_start) {
  std::erase_if(inherited_bounds,
                [min_start](const InheritedBound& bound) { return bound.start < min_start; });
  if (min_start <= start) {
    return;
  }
  start = min_start;
  if (earlier_envelope && earlier_envelope->end < start) {
    earlier_envelope.reset();
  }
  std::erase_if(rounds, [this](const VoteRound& round) { return round.counter < start; });
  lookahead_round_count = 0;
  for (VoteRound& round : rounds) {
    std::erase_if(round.exchanges,
                  [this](const Exchange& exchange) { return exchange.counter_send < start; });
  }
  // A replay learns the drift from the window's first half, which an outage may have left empty.
  const auto first =
      std::ranges::find_if(rounds, [](const VoteRound& round) { return !round.exchanges.empty(); });
  if (first != rounds.end() && inherited_bounds.empty()) {
    const CounterTime first_send =
        std::ranges::min(first->exchanges, {}, &Exchange::counter_send).counter_send;
    if (first_send - start > rounds.back().counter - first_send) {
      move_window(first_send);
    }
  }
}

void ExchangeLog::compact_rounds(Duration spacing, Duration max_span,
                                 const std::optional<DriftInterval>& drift) {
  if (rounds.empty()) {
    return;
  }
  const CounterTime end = rounds.back().counter;
  RoundMerger merger;
  std::size_t kept_count = 0;
  std::size_t first_index = 0;
  CounterTime last_kept = start;
  lookahead_round_count = 0;
  for (std::size_t index = 0; index < rounds.size(); ++index) {
    const CounterTime counter = rounds[index].counter;
    const Duration min_gap = std::min({std::max(spacing, last_kept - start - max_span),
                                       last_kept - start, end - counter, kMaxIntegrationStep / 4});
    // After a reset of more servers than may lie, only this vote carries their limits forward.
    const bool precedes_reset = index + 1 < rounds.size() &&
                                rounds[index + 1].reset_servers.count() > rounds[index].liar_count;
    if (counter - last_kept < min_gap && !precedes_reset && !rounds[index].discards_prior) {
      continue;
    }
    VoteRound merged =
        index == first_index && !drift
            ? std::move(rounds[index])
            : merger.merge_rounds(std::span(rounds).subspan(first_index, index + 1 - first_index),
                                  drift);
    rounds[kept_count++] = std::move(merged);
    first_index = index + 1;
    last_kept = counter;
    lookahead_round_count += counter - start <= end - counter ? 1 : 0;
  }
  rounds.resize(kept_count);
}

}  // namespace curlew
