#include "estimator/bound/exchange_log.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

namespace curlew {
namespace {

/// Keeps the exchanges for which `update_exchange`, which may change its argument, returns true.
void update_exchanges(ExchangeLog& log, const auto& update_exchange) {
  std::size_t index = 0;
  std::size_t kept_count = 0;
  const auto update_until = [&](std::size_t end_index) {
    for (; index < end_index; ++index) {
      if (Exchange exchange = log.exchanges[index].to_exchange(); update_exchange(exchange)) {
        log.exchanges[kept_count++] = LoggedExchange(exchange);
      }
    }
    return kept_count;
  };
  for (VoteRound& round : log.rounds) {
    round.end_index = update_until(round.end_index);
  }
  log.exchanges.resize(update_until(log.exchanges.size()));
}

void limit_delays(MinDelays& delays, const MinDelays& limits) {
  delays = {std::min(delays.forward, limits.forward), std::min(delays.reverse, limits.reverse)};
}

}  // namespace

bool ExchangeLog::has_declaration() const {
  return !inherited_bounds.empty() ||
         std::ranges::any_of(get_exchanges(0, rounds.size()), is_declared,
                             &LoggedExchange::to_exchange);
}

void ExchangeLog::reset_server(std::size_t server_index) {
  open_resets[server_index] = true;
  const auto removed =
      std::ranges::remove(exchanges.end() - std::ssize(get_exchanges(rounds.size())),
                          exchanges.end(), server_index, &LoggedExchange::get_server_index);
  exchanges.erase(removed.begin(), removed.end());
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
  const auto renumber_servers = [&](std::bitset<kMaxServerCount>& servers) {
    const auto old_servers = std::exchange(servers, {});
    for (std::size_t index = 0; index < kMaxServerCount; ++index) {
      if (old_servers[index] && new_indexes[index]) {
        servers[*new_indexes[index]] = true;
      }
    }
  };
  renumber_servers(open_resets);
  for (VoteRound& round : rounds) {
    renumber_servers(round.reset_servers);
    if (!round.margins.empty()) {
      round.margins = select_states(round.margins, state_indexes, server_count);
    }
  }
  update_exchanges(*this, [&](Exchange& exchange) {
    const std::optional<std::size_t> new_index = new_indexes[exchange.server_index];
    exchange.server_index = new_index.value_or(0);
    return new_index.has_value();
  });
}

}  // namespace curlew
