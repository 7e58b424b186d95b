#include "estimator/bound/log_compaction.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <iterator>
#include <span>
#include <utility>
#include <vector>

#include "estimator/bound/source_limits.h"

namespace curlew {
namespace {

/// One limit of an exchange, relative to the counter. A larger `tightness_ns` is a tighter limit.
struct LimitPoint {
  double time_s = 0;
  double tightness_ns = 0;
  std::size_t exchange_index = 0;
};

/// The upper convex hull of points in the order of time. Under any drift limits, it has the
/// tightest point.
class LimitHull {
 public:
  LimitHull() = default;
  /// `storage` has an element for each point to be added.
  explicit LimitHull(LimitPoint* storage) : begin_(storage), end_(storage) {}

  void add_point(const LimitPoint& point) {
    while (end_ - begin_ >= 2 && is_below_chord(end_[-2], end_[-1], point)) {
      --end_;
    }
    *end_++ = point;
  }

  /// With `drift_limit`, returns only the tightest point under that limit.
  [[nodiscard]] std::span<const LimitPoint> select_points(std::optional<double> drift_limit) const {
    if (!drift_limit || begin_ == end_) {
      return {begin_, end_};
    }
    return {std::ranges::max_element(begin_, end_, {},
                                     [&](const LimitPoint& point) {
                                       return point.tightness_ns - *drift_limit * point.time_s;
                                     }),
            1};
  }

 private:
  static bool is_below_chord(const LimitPoint& left, const LimitPoint& middle,
                             const LimitPoint& right) {
    return (middle.tightness_ns - left.tightness_ns) * (right.time_s - left.time_s) <=
           (right.tightness_ns - left.tightness_ns) * (middle.time_s - left.time_s);
  }

  LimitPoint* begin_ = nullptr;
  LimitPoint* end_ = nullptr;
};

/// Appends merged rounds of one log to another.
class RoundMerger {
 public:
  /// Exchanges that were sent before `min_send` are dropped.
  RoundMerger(const ExchangeLog& source, CounterTime min_send,
              const std::optional<DriftInterval>& drift)
      : source_(source), min_send_(min_send), drift_(drift) {}

  /// Appends the round `last_index`, with the resets and the exchanges from `first_index` on.
  void append_merged_round(std::size_t first_index, std::size_t last_index, ExchangeLog& log) {
    VoteRound& merged = log.rounds.emplace_back(source_.rounds[last_index]);
    if (const LoggedExchanges exchanges = source_.get_exchanges(first_index);
        !drift_ && first_index == last_index &&
        std::ranges::none_of(exchanges, [this](const LoggedExchange& logged) {
          return logged.get_counter_send() < min_send_;
        })) {
      std::ranges::copy(exchanges, std::back_inserter(log.exchanges));
    } else {
      merged.reset_servers = find_candidates(first_index, last_index);
      append_candidates(source_.get_begin_index(first_index), merged.end_index,
                        drift_ || first_index < last_index, log);
    }
    merged.end_index = log.exchanges.size();
  }

 private:
  /// One server's exchanges since its last reset, from `min_send_` on.
  struct Candidates {
    std::size_t min_index = 0;
    const LoggedExchange* last = nullptr;
    std::size_t count = 0;
  };

  /// Returns the servers that any of the rounds resets.
  std::bitset<kMaxServerCount> find_candidates(std::size_t first_index, std::size_t last_index) {
    std::bitset<kMaxServerCount> reset_servers;
    candidates_ = {};
    std::size_t index = source_.get_begin_index(first_index);
    auto logged = source_.get_iterator(index);
    for (const VoteRound& round :
         std::span(source_.rounds).subspan(first_index, last_index + 1 - first_index)) {
      reset_servers |= round.reset_servers;
      for (std::size_t server_index = 0;
           round.reset_servers.any() && server_index < kMaxServerCount; ++server_index) {
        if (round.reset_servers[server_index]) {
          candidates_[server_index] = {.min_index = index};
        }
      }
      for (; index < round.end_index; ++index, ++logged) {
        if (logged->get_counter_send() >= min_send_) {
          Candidates& candidates = candidates_[logged->get_server_index()];
          candidates.last = &*logged;
          ++candidates.count;
        }
      }
    }
    return reset_servers;
  }

  /// With `is_selective`, appends only the tightest candidates.
  [[gnu::flatten]] void append_candidates(std::size_t begin, std::size_t end, bool is_selective,
                                          ExchangeLog& log) {
    is_kept_.assign(end - begin, 0);
    points_.resize(std::max(points_.size(), 2 * (end - begin)));
    std::array<Interval<LimitHull>, kMaxServerCount> hulls;
    LimitPoint* storage = points_.data();
    for (std::size_t server_index = 0; server_index < kMaxServerCount; ++server_index) {
      const std::size_t count = candidates_[server_index].count;
      hulls[server_index] = {LimitHull(storage), LimitHull(storage + count)};
      storage += 2 * count;
    }
    auto logged = source_.get_iterator(begin);
    for (std::size_t index = begin; index < end; ++index, ++logged) {
      const Candidates& candidates = candidates_[logged->get_server_index()];
      if (index < candidates.min_index || logged->get_counter_send() < min_send_) {
        continue;
      }
      if (!is_selective || candidates.count == 1) {
        is_kept_[index - begin] = 1;
      } else {
        add_points(logged->to_exchange(), index - begin, candidates.last->to_exchange(),
                   hulls[logged->get_server_index()]);
      }
    }
    for (const auto& [low, high] : hulls) {
      keep_points(low.select_points(drift_ ? std::optional(drift_->low) : std::nullopt));
      keep_points(high.select_points(drift_ ? std::optional(-drift_->high) : std::nullopt));
    }
    for (std::size_t index = begin; index < end; ++index) {
      if (is_kept_[index - begin] != 0) {
        log.exchanges.push_back(source_.exchanges[index]);
      }
    }
  }

  /// `last` is the last candidate of the same server.
  static void add_points(const Exchange& exchange, std::size_t index, const Exchange& last,
                         Interval<LimitHull>& hulls) {
    if (last.counter_send - exchange.counter_send > kLimitReplacementAge) {
      return;
    }
    const TimeInterval limits = get_causal_limits(exchange);
    const Duration receive = exchange.counter_receive - last.counter_receive;
    const Duration send = exchange.counter_send - last.counter_receive;
    hulls.low.add_point(
        {to_seconds(receive), to_nanoseconds(limits.low - last.server_transmit - receive), index});
    hulls.high.add_point(
        {to_seconds(send), to_nanoseconds(send - (limits.high - last.server_transmit)), index});
  }

  void keep_points(std::span<const LimitPoint> points) {
    for (const LimitPoint& point : points) {
      is_kept_[point.exchange_index] = 1;
    }
  }

  const ExchangeLog& source_;
  CounterTime min_send_;
  std::optional<DriftInterval> drift_;
  /// By server index.
  std::array<Candidates, kMaxServerCount> candidates_;
  /// Buffers that each merged round reuses.
  std::vector<std::uint8_t> is_kept_;
  std::vector<LimitPoint> points_;
};

/// Returns a log without rounds and exchanges for the part of `log` from `min_start` on.
ExchangeLog start_moved_log(const ExchangeLog& log, CounterTime min_start) {
  ExchangeLog moved{.start = std::max(log.start, min_start),
                    .inherited_bounds = log.inherited_bounds,
                    .open_resets = log.open_resets,
                    .earlier_envelope = log.earlier_envelope};
  std::erase_if(moved.inherited_bounds,
                [min_start](const InheritedBound& bound) { return bound.start < min_start; });
  if (moved.start == log.start) {
    return moved;
  }
  // A replay learns the drift from the window's first half, which an outage may have left empty.
  CounterTime first_send = CounterTime::max();
  for (std::size_t index = 0; index < log.rounds.size() && first_send == CounterTime::max();
       ++index) {
    for (const LoggedExchange& logged :
         log.rounds[index].counter >= moved.start ? log.get_exchanges(index) : LoggedExchanges{}) {
      const CounterTime send = logged.get_counter_send();
      first_send = send >= moved.start ? std::min(first_send, send) : first_send;
    }
  }
  if (first_send != CounterTime::max() && moved.inherited_bounds.empty() &&
      first_send - moved.start > log.rounds.back().counter - first_send) {
    moved.start = first_send;
  }
  if (moved.earlier_envelope && moved.earlier_envelope->end < moved.start) {
    moved.earlier_envelope.reset();
  }
  return moved;
}

/// A full window that does not move keeps its lookahead. Narrower first drift limits could leave a
/// liar's limits empty, and so remove a vote that had justified the last move.
CounterTime find_lookahead_end(const ExchangeLog& log, CounterTime start) {
  const CounterTime end =
      log.lookahead_round_count > 0 ? log.rounds[log.lookahead_round_count - 1].counter : log.start;
  return start == log.start && end - start > kLiarWindow / 3 ? end : CounterTime::max();
}

}  // namespace

ExchangeLog make_compact_log(const ExchangeLog& log, const CompactionSettings& settings) {
  ExchangeLog compact = start_moved_log(log, settings.min_start);
  if (!settings.drift) {
    // Until the next move, the log grows to about its present size.
    constexpr std::size_t kSlackDivisor = 16;
    compact.rounds.reserve(log.rounds.size() + log.rounds.size() / kSlackDivisor);
  }
  const std::vector<VoteRound>& rounds = log.rounds;
  const CounterTime min_send = compact.start > log.start ? compact.start : CounterTime::min();
  RoundMerger merger(log, min_send, settings.drift);
  std::size_t first_index =
      std::ranges::lower_bound(rounds, min_send, {}, &VoteRound::counter) - rounds.begin();
  CounterTime last_kept = compact.start;
  const CounterTime lookahead_end = find_lookahead_end(log, compact.start);
  for (std::size_t index = first_index; index < rounds.size(); ++index) {
    const VoteRound& round = rounds[index];
    const Duration age = rounds.back().counter - round.counter;
    const Duration span = last_kept - compact.start;
    const Duration min_gap =
        select_min(select_min(select_max(settings.spacing, span - settings.max_span), span),
                   select_min(age, kMaxIntegrationStep / 4));
    // After a reset of more servers than may lie, only this vote carries their limits forward.
    const bool precedes_reset = index + 1 < rounds.size() &&
                                rounds[index + 1].reset_servers.any() &&
                                rounds[index + 1].reset_servers.count() > round.liar_count;
    if (round.counter - last_kept < min_gap && !precedes_reset && !round.discards_prior) {
      continue;
    }
    merger.append_merged_round(std::exchange(first_index, index + 1), index, compact);
    last_kept = round.counter;
    compact.lookahead_round_count +=
        round.counter - compact.start <= age && round.counter <= lookahead_end ? 1 : 0;
  }
  std::ranges::copy(log.get_exchanges(rounds.size()), std::back_inserter(compact.exchanges));
  return compact;
}

}  // namespace curlew
