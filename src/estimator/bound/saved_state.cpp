#include "estimator/bound/saved_state.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "common/tagged_codec.h"

namespace curlew {

void visit_fields(MaybeConst<BoundSnapshot> auto& snapshot, auto& visitor) {
  visitor(snapshot.counter, snapshot.time.low, snapshot.time.high, snapshot.drift.low,
          snapshot.drift.high);
}

void visit_fields(MaybeConst<InheritedBound> auto& bound, auto& visitor) {
  visitor(bound.start, bound.snapshot);
}

void visit_tagged_fields(MaybeConst<Interval<Duration>> auto& margin, auto&& visitor) {
  visitor(1, margin.low);
  visitor(2, margin.high);
}

void visit_tagged_fields(MaybeConst<AdvertisedError> auto& error, auto&& visitor) {
  visitor(1, error.root_distance);
  visitor(2, error.reference_age_s);
  visitor(3, error.reference_id);
  visitor(4, error.stratum);
  visitor(5, error.is_local_reference);
  visitor(6, error.is_fed_by_curlew);
  visitor(7, error.is_relay);
  visitor(8, error.rests_on_declaration);
}

/// Visits `value` as its difference from `base`, which is shorter. Both directions wrap around.
template <typename Time>
void visit_relative_time(std::uint32_t tag, Time& value, std::remove_const_t<Time> base,
                         auto& visitor) {
  const auto subtract_from_base = [base](std::int64_t operand_ns) {
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(base.time_since_epoch().count()) -
                                     static_cast<std::uint64_t>(operand_ns));
  };
  std::int64_t difference_ns = subtract_from_base(value.time_since_epoch().count());
  visitor(tag, difference_ns);
  if constexpr (!std::is_const_v<Time>) {
    value = Time{Duration{subtract_from_base(difference_ns)}};
  }
}

void visit_tagged_fields(MaybeConst<Exchange> auto& exchange, auto&& visitor) {
  visitor(1, exchange.server_index);
  visitor(2, exchange.counter_receive);
  visit_relative_time(3, exchange.counter_send, exchange.counter_receive, visitor);
  visitor(4, exchange.server_transmit);
  visit_relative_time(5, exchange.server_receive, exchange.server_transmit, visitor);
  visitor(6, exchange.root_distance);
  visitor(7, exchange.min_delays.forward);
  visitor(8, exchange.min_delays.reverse);
  visitor(9, exchange.advertised_error);
  visitor(10, exchange.declared_send_latency);
}

/// A round is saved together with its exchanges.
struct SavedRound : VoteRound {
  std::vector<Exchange> exchanges;
};

void visit_tagged_fields(MaybeConst<SavedRound> auto& round, auto&& visitor) {
  auto reset_mask = static_cast<std::uint32_t>(round.reset_servers.to_ulong());
  visitor(1, reset_mask);
  if constexpr (!std::is_const_v<std::remove_reference_t<decltype(round)>>) {
    round.reset_servers = reset_mask;
  }
  visitor(2, round.exchanges);
  visitor(3, round.counter);
  visitor(4, round.liar_count);
  visitor(5, round.needs_full_quorum);
  visitor(6, round.discards_prior);
  visitor(7, round.margins);
}

/// Earlier programs saved one round trip, and only if the latest ones were all about equal to it.
void expand_steady_round_trip(std::optional<Duration> round_trip, SavedShifts& shifts) {
  if (round_trip) {
    shifts.round_trips.assign(RoundTripHistory::kRecentCount, *round_trip);
  }
}

void visit_tagged_fields(MaybeConst<SavedSource> auto& source, auto&& visitor) {
  visitor(1, source.mark_expiry);
  visitor(2, source.shifts.margin);
  visitor(3, source.shifts.expiry);
  if constexpr (!std::is_const_v<std::remove_reference_t<decltype(source)>>) {
    std::optional<Duration> steady_round_trip;
    visitor(4, steady_round_trip);
    expand_steady_round_trip(steady_round_trip, source.shifts);
  }
  visitor(5, source.poll_interval);
  visitor(6, source.shifts.round_trips);
  visitor(7, source.shifts.tracked);
}

void visit_tagged_fields(MaybeConst<EarlierEnvelope> auto& earlier, auto&& visitor) {
  visitor(1, earlier.envelope.max_nominal_error);
  visitor(2, earlier.envelope.max_baseline_deviation);
  visitor(3, earlier.envelope.rate_change_limit_ppb_per_s);
  visitor(4, earlier.end);
}

/// `rounds` replaces the rounds and the exchanges of the log.
struct BoundMessage : SavedBound {
  std::vector<SavedRound> rounds;
};

void visit_tagged_fields(MaybeConst<BoundMessage> auto& saved, auto&& visitor) {
  visitor(1, saved.log.start);
  visitor(2, saved.log.inherited_bounds);
  visitor(3, saved.rounds);
  visitor(4, saved.log.lookahead_round_count);
  visitor(5, saved.sources);
  visitor(6, saved.last_envelope);
  visitor(7, saved.log.earlier_envelope);
  visitor(8, saved.previous_bound);
}

namespace {

BoundMessage to_bound_message(SavedBound saved) {
  BoundMessage message{std::move(saved)};
  for (std::size_t index = 0; index < message.log.rounds.size(); ++index) {
    message.rounds.push_back({message.log.rounds[index]});
    std::ranges::transform(message.log.get_exchanges(index),
                           std::back_inserter(message.rounds.back().exchanges),
                           &LoggedExchange::to_exchange);
  }
  return message;
}

SavedBound from_bound_message(BoundMessage message) {
  ExchangeLog& log = message.log;
  for (const SavedRound& round : message.rounds) {
    for (const Exchange& exchange : round.exchanges) {
      log.add_exchange(exchange);
    }
    log.rounds.emplace_back(round).end_index = log.exchanges.size();
  }
  return {std::move(log), std::move(message.sources), message.last_envelope,
          message.previous_bound};
}

/// Reads the layout of versions 2 to 5.
std::optional<SavedBound> read_saved_interval(ByteReader& reader, std::uint32_t format_version) {
  // In version 2, a count of 2 announces a second layer after the causal one. It is not read.
  const auto layer_count = reader.read_number<std::uint8_t>();
  reader.require_valid(layer_count <= (format_version == 2 ? 2 : 1));
  if (layer_count == 0) {
    return std::nullopt;
  }
  FieldDecoder decoder(reader);
  InheritedBound first;
  decoder(first.snapshot);
  first.start = first.snapshot.counter;
  SavedBound saved{.log = {.start = first.start}};
  bool is_unverified = false;
  if (format_version >= 4) {
    decoder.decode_elements([&] {
      SavedSource& source = saved.sources.emplace_back();
      decoder(source.mark_expiry);
      if (Duration unused_width{}; format_version == 5) {
        std::optional<Duration> steady_round_trip;
        decoder(source.shifts.margin, unused_width, source.shifts.expiry, steady_round_trip);
        expand_steady_round_trip(steady_round_trip, source.shifts);
      }
    });
    decoder(is_unverified, first.start, saved.log.inherited_bounds);
  }
  saved.log.inherited_bounds.insert(saved.log.inherited_bounds.begin(), first);
  // Such an interval still awaited the exchanges that check a correction of the settings.
  if (is_unverified) {
    saved.log.inherited_bounds.clear();
  }
  return saved;
}

/// Checks the fields that a LoggedExchange could truncate, and the server's times.
bool is_valid_exchange(const Exchange& exchange) {
  constexpr Interval<Duration> kDelays{{}, std::chrono::seconds{1}};
  constexpr TimeInterval kServerTimes{{}, UnixTime{kTimestampLimit}};
  constexpr Interval<Duration> kErrors{{}, kRootDistanceLimit};
  return exchange.server_index < kMaxServerCount &&
         kServerTimes.contains(exchange.server_receive) &&
         kServerTimes.contains(exchange.server_transmit) &&
         kErrors.contains(exchange.root_distance) &&
         Interval<Duration>{{}, kLiarWindow}.contains(exchange.declared_send_latency) &&
         kDelays.contains(exchange.min_delays.forward) &&
         kDelays.contains(exchange.min_delays.reverse) &&
         (!exchange.advertised_error || kErrors.contains(exchange.advertised_error->root_distance));
}

bool is_valid_margin(const Interval<Duration>& margin) {
  return margin.contains({}) && margin.low >= -kMaxShiftOffset && margin.high <= kMaxShiftOffset;
}

bool is_valid_envelope(const std::optional<EarlierEnvelope>& earlier) {
  const OscillatorEnvelope envelope = earlier.value_or(EarlierEnvelope{}).envelope;
  const auto is_supported = [](double limit_ppb) { return limit_ppb >= 0 && limit_ppb <= 1e8; };
  return is_supported(envelope.max_nominal_error.ppb) &&
         is_supported(envelope.max_baseline_deviation.ppb) &&
         is_supported(envelope.rate_change_limit_ppb_per_s);
}

constexpr Interval<CounterTime> kSupportedCounters{{}, CounterTime{kTimestampLimit}};

bool is_valid_snapshot(const BoundSnapshot& snapshot) {
  // A counter at half of its nominal frequency has this drift.
  constexpr DriftInterval kSupportedDrifts{-1e9, 1e9};
  const auto& [counter, time, drift] = snapshot;
  return kSupportedCounters.contains(counter) && kSupportedTimes.contains(time.low) &&
         kSupportedTimes.contains(time.high) && !time.is_empty() && !drift.is_empty() &&
         kSupportedDrifts.contains(drift.low) && kSupportedDrifts.contains(drift.high);
}

bool is_valid_log(const ExchangeLog& log) {
  CounterTime previous;
  const auto is_valid_bound = [&](const InheritedBound& bound) {
    const CounterTime counter = bound.snapshot.counter;
    return Interval<CounterTime>{std::exchange(previous, bound.start), counter}.contains(
               bound.start) &&
           counter == log.start && is_valid_snapshot(bound.snapshot);
  };
  const auto is_valid_round = [&](std::size_t index) {
    const VoteRound& round = log.rounds[index];
    const CounterTime begin = std::exchange(previous, round.counter);
    return kSupportedCounters.contains(round.counter) && round.counter >= begin &&
           round.counter - begin <= 2 * kMaxIntegrationStep && round.liar_count < kMaxServerCount &&
           std::ranges::all_of(round.margins, is_valid_margin) &&
           std::ranges::all_of(
               log.get_exchanges(index),
               [&](const Exchange& exchange) {
                 const Interval<CounterTime> counters{begin - kLiarWindow, round.counter};
                 return counters.contains(exchange.counter_send) &&
                        counters.contains(exchange.counter_receive);
               },
               &LoggedExchange::to_exchange);
  };
  if (!kSupportedCounters.contains(log.start) || log.lookahead_round_count > log.rounds.size() ||
      !std::ranges::all_of(log.inherited_bounds, is_valid_bound)) {
    return false;
  }
  previous = log.start;
  return std::ranges::all_of(std::views::iota(std::size_t{0}, log.rounds.size()), is_valid_round);
}

/// A liar can cause any of these values, and must not make the state unreadable.
void clamp_values(SavedBound& saved) {
  const auto clamp_duration = [](Duration& duration) {
    duration = std::clamp<Duration>(duration, {}, std::chrono::days{1});
  };
  const auto drop_invalid_snapshot = [](std::optional<BoundSnapshot>& snapshot) {
    if (snapshot && !is_valid_snapshot(*snapshot)) {
      snapshot.reset();
    }
  };
  drop_invalid_snapshot(saved.previous_bound);
  for (SavedSource& source : saved.sources) {
    drop_invalid_snapshot(source.shifts.tracked);
    clamp_duration(source.shifts.margin);
    clamp_duration(source.poll_interval);
    std::ranges::for_each(source.shifts.round_trips, clamp_duration);
  }
  for (InheritedBound& bound : saved.log.inherited_bounds) {
    bound.snapshot.time = bound.snapshot.time.intersect_with(kSupportedTimes);
  }
}

}  // namespace

void write_saved_bound(ByteWriter& writer, const std::optional<SavedBound>& saved) {
  writer.write_string(saved ? TaggedEncoder::encode_message(to_bound_message(*saved)) : "");
}

std::optional<SavedBound> read_saved_bound(ByteReader& reader, std::uint32_t format_version) {
  std::optional<SavedBound> saved;
  if (format_version >= 6) {
    if (const ByteView message = reader.read_sized_bytes(); !message.empty()) {
      BoundMessage decoded;
      reader.require_valid(TaggedDecoder::decode_message(message, decoded));
      for (const SavedRound& round : decoded.rounds) {
        reader.require_valid(std::ranges::all_of(round.exchanges, is_valid_exchange));
      }
      saved = from_bound_message(std::move(decoded));
    }
  } else if (format_version >= 2) {
    saved = read_saved_interval(reader, format_version);
  }
  if (saved) {
    clamp_values(*saved);
    reader.require_valid(is_valid_log(saved->log) && is_valid_envelope(saved->last_envelope) &&
                         is_valid_envelope(saved->log.earlier_envelope));
  }
  return reader.has_failed() ? std::nullopt : saved;
}

}  // namespace curlew
