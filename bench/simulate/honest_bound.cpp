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
/// The same after a shift: the 3 minutes of the fault model, and the next publication.
constexpr Duration kShiftExclusionTime = 3min + kPublicationDelay;
/// For a while after a crash the page may hold the previous daemon's rate bound, not the new one's.
constexpr std::size_t kMinSampleCount = 15;
/// A declared host serves a carried end at a fixed distance of up to 50 us.
constexpr Duration kMaxTightCarriedWidth = 100us;
constexpr Duration kRoundingTolerance = 1us;
/// A host keeps few limits for each server, so it can hold one that has just become the looser.
constexpr double kWidthTolerance = 1.1;
/// Timestamps that shift by more, at the lowest round trip, look like the end of a lie.
constexpr Duration kMaxShift = 20us;

/// Returns whether `later` has a longer delay than `earlier` in one direction.
bool has_shifted(const Exchange& earlier, const Exchange& later, Rate rate, Rate rate_error = {}) {
  const Duration interval = later.counter_send - earlier.counter_send;
  const Duration excess = round_to_duration(to_seconds(interval) * rate.ppb);
  const Duration forward_rise = later.server_receive - earlier.server_receive - interval + excess;
  const Duration reverse_rise = later.counter_receive - earlier.counter_receive - excess -
                                (later.server_transmit - earlier.server_transmit);
  return std::max(forward_rise, reverse_rise) >
         kMaxShift + round_to_duration(to_seconds(interval) * rate_error.ppb);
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

// After a shift, a host does not narrow its bound with this server whether or not any server lies.
void HonestBound::discard_retracted_samples(Server& server, const Exchange& exchange,
                                            sim::ScenarioTime time) const {
  const Duration width = exchange.get_round_trip() + 2 * exchange.root_distance;
  server.min_width = std::min(server.min_width, width);
  if (width - server.min_width > kMaxShift) {
    return;
  }
  const auto is_retracted = [&](const std::optional<Sample>& sample) {
    return sample && has_shifted(sample->exchange, exchange, rate_);
  };
  // A host without an answer has no samples, and may have no rate.
  const std::optional<Exchange> previous = std::exchange(server.last_unqueued_exchange, exchange);
  if (is_retracted(server.published) || is_retracted(server.pending) ||
      (previous && has_shifted(*previous, exchange, {}, OscillatorEnvelope{}.max_nominal_error))) {
    server.published = server.pending = std::nullopt;
    server.shift_time = time;
  }
}

void HonestBound::store_exchange(const Exchange& exchange, sim::ScenarioTime time) {
  const std::optional<std::size_t> vote_index = vote_indexes_[exchange.server_index];
  if (!vote_index) {
    return;
  }
  Server& server = servers_[*vote_index];
  discard_retracted_samples(server, exchange, time);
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
    server = {.last_unqueued_exchange = server.last_unqueued_exchange,
              .shift_time = server.shift_time};
  }
  rate_bound_ppb_.reset();
}

std::optional<Duration> HonestBound::compute_width(const Probe& probe, CounterTime counter) {
  const ProbeAnswer& answer = *probe.answer;
  rate_bound_ppb_ = answer.rate_bound_ppb;
  rate_ = answer.rate;
  is_route_compensated_ = answer.route_compensated;
  if (probe.liar_count == 0 || !rate_bound_ppb_) {
    return std::nullopt;
  }
  std::array<UnixTime, kMaxServerCount> earliest_times;
  std::array<UnixTime, kMaxServerCount> latest_times;
  std::size_t count = 0;
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    const std::optional<Sample>& sample = servers_[index].published;
    if (!sample || servers_[index].shift_time > probe.scenario_time - kShiftExclusionTime ||
        counter - sample->exchange.counter_send > kMaxSampleAge ||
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
    earliest_times[count] = exchange.server_transmit + exchange.min_delays.reverse +
                            measure_elapsed(exchange.counter_receive) - margin;
    latest_times[count++] = exchange.server_receive - exchange.min_delays.forward +
                            measure_elapsed(exchange.counter_send) + margin;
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
