#include "bench/simulate/honest_bound.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <functional>
#include <span>
#include <utility>

#include "estimator/estimator.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// A host publishes about once a second.
constexpr Duration kPublicationDelay = 1500ms;
constexpr Duration kMaxSampleAge = 8s;
/// A host may exclude a server for this long after its last lie.
constexpr Duration kExclusionTime = 4min;
/// A host allows for a shift this long: the 3 minutes of the fault model, and the next publication.
constexpr Duration kShiftDuration = 3min + kPublicationDelay;
/// For a while after a crash the page may hold the previous daemon's rate bound, not the new one's.
constexpr std::size_t kMinSampleCount = 15;
/// A declared host serves a carried end at a fixed distance of up to 50 us.
constexpr Duration kMaxTightCarriedWidth = 100us;
constexpr Duration kRoundingTolerance = 1us;
/// A host keeps few limits for each server, so it can hold one that has just become the looser.
constexpr double kWidthTolerance = 1.1;
/// Timestamps that shift by more, at the route's lowest round trip, look like the end of a lie.
constexpr Duration kMaxShift = 20us;
/// A longer route has replaced the shortest once so many of the latest exchanges agree on it.
constexpr std::ptrdiff_t kMinSteadyCount = 12;
constexpr std::size_t kRouteExchangeCount = 16;
/// Behind queues, the lowest round trip is that of one to two periods of so many exchanges.
constexpr std::size_t kFloorExchangeCount = 32;

/// Returns how much longer the forward and the reverse delay of `later` are than those of
/// `earlier`.
std::array<Duration, 2> measure_delay_rises(const Exchange& earlier, const Exchange& later,
                                            Rate rate) {
  const Duration interval = later.counter_send - earlier.counter_send;
  const Duration excess = round_to_duration(to_seconds(interval) * rate.ppb);
  return {later.server_receive - earlier.server_receive - interval + excess,
          later.counter_receive - earlier.counter_receive - excess -
              (later.server_transmit - earlier.server_transmit)};
}

}  // namespace

HonestBound::HonestBound(const sim::Scenario& scenario, std::size_t host_index)
    : start_time_(scenario.warmup),
      liars_(scenario, host_index),
      liar_limit_(scenario.get_liar_limit(scenario.get_site_index(host_index))),
      servers_(liars_.get_vote_count()) {
  const std::size_t site_index = scenario.get_site_index(host_index);
  const std::vector<std::size_t> voter_indexes = scenario.get_voter_indexes(site_index);
  for (const std::size_t index : scenario.get_server_indexes(site_index)) {
    const auto voter = std::ranges::find(voter_indexes, index);
    vote_indexes_.push_back(voter == voter_indexes.end()
                                ? std::nullopt
                                : std::optional<std::size_t>(voter - voter_indexes.begin()));
  }
}

// Whether or not any server lies, a host drops the exchanges before a shift, and widens the later
// ones by its size.
void HonestBound::handle_shift(Server& server, const Exchange& exchange,
                               sim::ScenarioTime time) const {
  const Duration width = exchange.get_round_trip() + 2 * exchange.root_distance;
  server.widths.push_back(width);
  if (server.widths.size() > kRouteExchangeCount) {
    server.widths.pop_front();
  }
  const Duration recent_width = std::ranges::min(server.widths);
  const auto is_fast = [&](Duration other) { return other - recent_width <= kMaxShift; };
  server.min_width = std::ranges::count_if(server.widths, is_fast) >= kMinSteadyCount
                         ? recent_width
                         : std::min(server.min_width, width);
  if (width - server.min_width > kMaxShift) {
    return;
  }
  std::array<Duration, 2> rises{};
  for (std::optional<Sample>* sample : {&server.published, &server.pending}) {
    const auto sample_rises =
        *sample ? measure_delay_rises((*sample)->exchange, exchange, rate_) : rises;
    if (*sample && std::ranges::max(sample_rises) > kMaxShift) {
      rises = sample_rises;
      sample->reset();
    }
  }
  // A host without an answer has no samples, and may have no rate.
  Shifts& shifts = server.shifts;
  if (const std::optional<Exchange> previous = std::exchange(shifts.last_exchange, exchange)) {
    const auto raw_rises = measure_delay_rises(*previous, exchange, rate_);
    const Duration max_drift =
        round_to_duration(to_seconds(exchange.counter_send - previous->counter_send) *
                          OscillatorEnvelope{}.max_nominal_error.ppb);
    if (std::ranges::max(raw_rises) > std::max(std::ranges::max(rises), kMaxShift + max_drift)) {
      rises = raw_rises;
    }
  }
  // A shift also shortens the opposite delay, and the start of a detour does not.
  if (const auto* const rise = std::ranges::max_element(rises);
      *rise > kMaxShift && std::ranges::min(rises) < -kMaxShift / 2) {
    shifts.totals = shifts.get_totals(time);
    shifts.totals.at(rise - rises.begin()) += *rise;
    shifts.expiry = time + kShiftDuration;
  }
}

// Behind queues, a shift shows as two one-way delays whose sum is far below every round trip.
void HonestBound::handle_queued_shift(Server& server, const Exchange& exchange,
                                      sim::ScenarioTime time) const {
  const Duration width = server.widths.back();
  if (server.exchange_count++ % kFloorExchangeCount == 0) {
    server.period_floors = {width, server.period_floors[0]};
  }
  server.period_floors[0] = std::min(server.period_floors[0], width);
  Duration floor = std::max(server.min_width, std::ranges::min(server.period_floors));
  std::array<Duration, 2> rises{};
  for (std::size_t direction = 0; direction < rises.size(); ++direction) {
    std::optional<Exchange>& fastest = server.fastest_exchanges.at(direction);
    fastest = fastest.value_or(exchange);
    // The start of a detour is no shift.
    Duration& min_width = server.min_widths_since_fastest.at(direction);
    min_width = std::min(min_width, width);
    floor = std::min(floor, min_width);
    rises.at(direction) = measure_delay_rises(*fastest, exchange, rate_).at(direction);
    const double age_s = to_seconds(exchange.counter_send - fastest->counter_send);
    const double max_rate_error_ppb =
        rate_bound_ppb_.value_or(0) + OscillatorEnvelope{}.rate_change_limit_ppb_per_s * age_s / 2;
    if (!has_rate_ || to_nanoseconds(rises.at(direction)) <= max_rate_error_ppb * age_s) {
      fastest = exchange;
      min_width = width;
    }
  }
  const auto* const rise = std::ranges::max_element(rises);
  const Duration declared_delay = exchange.min_delays.forward + exchange.min_delays.reverse;
  const Duration excess = floor - (floor - declared_delay) / 8 - kMaxShift - (width - *rise);
  const auto count_waits_below = [&](Duration limit) -> std::size_t {
    return std::ranges::count_if(server.widths,
                                 [&](Duration other) { return other - floor < limit; });
  };
  if (excess > 0ns && (count_waits_below(excess) >= kRouteExchangeCount / 2 ||
                       count_waits_below(excess / 4) >= kRouteExchangeCount / 4)) {
    Shifts& shifts = server.queued_shifts;
    shifts.totals = shifts.get_totals(time);
    const std::size_t direction = rise - rises.begin();
    const Duration min_shift = floor - (width - *rise);
    Duration& opposite_total = shifts.totals.at(1 - direction);
    shifts.totals.at(direction) += *rise;
    opposite_total = std::max(opposite_total - min_shift, 0ns);
    shifts.expiry = time + kShiftDuration;
    server.fastest_exchanges.fill(exchange);
    server.min_widths_since_fastest.fill(width);
    server.published.reset();
    server.pending.reset();
  }
}

void HonestBound::store_exchange(const Exchange& exchange, sim::ScenarioTime time) {
  const std::optional<std::size_t> vote_index = vote_indexes_[exchange.server_index];
  if (!vote_index) {
    return;
  }
  Server& server = servers_[*vote_index];
  handle_shift(server, exchange, time);
  handle_queued_shift(server, exchange, time);
  if (!rate_bound_ppb_ ||
      (server.pending && time - server.pending->delivery_time < kPublicationDelay)) {
    return;
  }
  const std::optional lie_end = liars_.find_last_lie_end(*vote_index, time);
  if (lie_end && *lie_end > time - kExclusionTime) {
    server = {};
    return;
  }
  if (++server.sample_count > kMinSampleCount) {
    server.published = server.pending;
  }
  server.pending = {exchange, time, *rate_bound_ppb_, is_route_compensated_};
  if (lie_end) {
    // The lie may have disproved the declaration.
    server.pending->exchange.min_delays = {};
  }
}

void HonestBound::discard_exchanges() {
  for (Server& server : servers_) {
    server = {.shifts = server.shifts, .queued_shifts = server.queued_shifts};
  }
  rate_bound_ppb_.reset();
}

std::optional<Duration> HonestBound::compute_width(const Probe& probe, CounterTime counter) {
  const ProbeAnswer& answer = *probe.answer;
  rate_bound_ppb_ = answer.rate_bound_ppb;
  rate_ = answer.rate;
  has_rate_ = true;
  is_route_compensated_ = answer.route_compensated;
  if (probe.liar_count == 0 || !rate_bound_ppb_) {
    return std::nullopt;
  }
  std::array<UnixTime, kMaxServerCount> earliest_times;
  std::array<UnixTime, kMaxServerCount> latest_times;
  std::size_t count = 0;
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    const std::optional<Sample>& sample = servers_[index].published;
    if (!sample || counter - sample->exchange.counter_send > kMaxSampleAge ||
        liars_.find_last_lie_end(index, probe.scenario_time) >
            probe.scenario_time - kExclusionTime) {
      continue;
    }
    // A carried interval narrows the rate bound, but a causal answer has grown at the causal one.
    if (sample->is_route_compensated && !answer.route_compensated) {
      continue;
    }
    const Exchange& exchange = sample->exchange;
    const double age_s = to_seconds(counter - exchange.counter_send);
    const double rate_bound_ppb = std::max(sample->rate_bound_ppb, *rate_bound_ppb_) +
                                  OscillatorEnvelope{}.rate_change_limit_ppb_per_s * age_s;
    const Duration margin =
        exchange.root_distance + kRoundingTolerance + round_to_duration(rate_bound_ppb * age_s);
    const auto measure_elapsed = [&](CounterTime start) {
      return round_to_duration(to_nanoseconds(counter - start) / (1 + answer.rate.ppb * 1e-9));
    };
    const auto totals = servers_[index].shifts.get_totals(probe.scenario_time);
    const auto queued_totals = servers_[index].queued_shifts.get_totals(probe.scenario_time);
    const Duration forward_shift = std::max(totals[0], queued_totals[0]);
    const Duration reverse_shift = std::max(totals[1], queued_totals[1]);
    earliest_times[count] = exchange.server_transmit + exchange.min_delays.reverse +
                            measure_elapsed(exchange.counter_receive) - margin - forward_shift;
    latest_times[count++] = exchange.server_receive - exchange.min_delays.forward +
                            measure_elapsed(exchange.counter_send) + margin + reverse_shift;
  }
  if (count + liar_limit_ < servers_.size()) {
    return std::nullopt;
  }
  // The host does not know who is honest, so it discards the f tightest limits on each side.
  std::ranges::sort(std::span(earliest_times).first(count), std::greater{});
  std::ranges::sort(std::span(latest_times).first(count));
  const Duration width = std::max(latest_times[liar_limit_] - earliest_times[liar_limit_],
                                  answer.route_compensated ? kMaxTightCarriedWidth : 0ns);
  return round_to_duration(kWidthTolerance * to_nanoseconds(width));
}

}  // namespace curlew
