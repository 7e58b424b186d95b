#include "estimator/bound/causal_bound.h"

#include <algorithm>
#include <array>

namespace curlew {
namespace {

constexpr TimeInterval kUnboundedTime{UnixTime::min(), UnixTime::max()};

/// A `max_error` above the advertised root distance stays, because it only widens the limits.
Exchange remove_declarations(Exchange exchange) {
  exchange.min_delays = {};
  exchange.counter_send -= exchange.declared_send_latency;
  if (exchange.advertised_error) {
    exchange.root_distance =
        std::max(exchange.root_distance, exchange.advertised_error->root_distance);
  }
  return exchange;
}

}  // namespace

CausalBound::CausalBound(const EstimatorSettings& settings, CounterTime start,
                         DeclarationMode declaration_mode)
    : votes_(settings),
      declaration_mode_(declaration_mode),
      integrator_(settings.envelope, start),
      sources_(settings.server_count) {}

std::optional<CausalBound> CausalBound::replay_log(const ExchangeLog& log,
                                                   const EstimatorSettings& settings,
                                                   DeclarationMode declaration_mode) {
  std::optional<CausalBound> bound = replay_rounds(log, settings, declaration_mode);
  if (bound) {
    bound->add_inputs(log.open_resets, log.get_exchanges(log.rounds.size()));
  }
  return bound;
}

std::optional<CausalBound> CausalBound::replay_rounds(const ExchangeLog& log,
                                                      const EstimatorSettings& settings,
                                                      DeclarationMode declaration_mode) {
  CausalBound bound(settings, log.start, declaration_mode);
  bound.integrator_ = DriftIntegrator(log.widen_envelope(settings.envelope), log.start);
  if (!log.inherited_bounds.empty() && declaration_mode == DeclarationMode::kApplied) {
    const BoundSnapshot& snapshot = log.inherited_bounds.front().snapshot;
    bound.time_ = snapshot.time;
    bound.integrator_.reset_drift(snapshot.drift);
    bound.history_.add_bound(snapshot.time, bound.integrator_);
  }
  // A merged round votes seconds after its exchanges. Under the nominal drift limits, the first
  // bounds would be milliseconds wide, and useless for the later limits of the drift.
  CausalBound lookahead = bound;
  for (std::size_t index = 0; index < log.lookahead_round_count; ++index) {
    const VoteRound& round = log.rounds[index];
    lookahead.add_inputs(round.reset_servers, log.get_exchanges(index));
    if (!lookahead.count_votes(round, false) ||
        !bound.integrator_.narrow_drift(lookahead.integrator_.get_drift().widen_by(
            bound.integrator_.get_max_drift_change(to_seconds(round.counter - log.start))))) {
      return std::nullopt;
    }
  }
  if (!bound.add_rounds(log, 0)) {
    return std::nullopt;
  }
  return bound;
}

void CausalBound::add_exchange(const Exchange& exchange) {
  const auto add_own_limits = [this](const Exchange& used) {
    add_limits(used.server_index,
               SourceLimits::from_exchange(used, integrator_, {used, integrator_}));
  };
  if (declaration_mode_ == DeclarationMode::kApplied) {
    add_own_limits(exchange);
  } else if (!exchange.advertised_error || !exchange.advertised_error->rests_on_declaration) {
    add_own_limits(remove_declarations(exchange));
  }
}

[[gnu::flatten]] void CausalBound::add_inputs(std::bitset<kMaxServerCount> reset_servers,
                                              const LoggedExchanges& exchanges) {
  for (std::size_t index = 0; reset_servers.any() && index < sources_.size(); ++index) {
    if (reset_servers[index]) {
      reset_server(index);
    }
  }
  for (const LoggedExchange& logged : exchanges) {
    add_exchange(logged.to_exchange());
  }
}

bool CausalBound::add_rounds(const ExchangeLog& log, std::size_t first_index) {
  for (std::size_t index = first_index; index < log.rounds.size(); ++index) {
    add_inputs(log.rounds[index].reset_servers, log.get_exchanges(index));
    if (!count_votes(log.rounds[index], index + 1 == log.rounds.size())) {
      return false;
    }
  }
  return true;
}

IntervalVote<UnixTime> CausalBound::collect_votes(
    std::size_t liar_count, CounterTime counter, const Interval<Duration>& integral,
    std::span<const Interval<Duration>> margins) const {
  IntervalVote<UnixTime> vote(liar_count);
  if (!votes_.has_shared_vote() && margins.empty()) [[likely]] {
    for (const SourceLimits& source : sources_) {
      if (const auto interval = source.get_interval(counter, integral);
          interval && !interval->is_empty()) {
        vote.add_interval(*interval);
      }
    }
    return vote;
  }
  std::array<TimeInterval, kMaxServerCount> groups;
  std::fill_n(groups.begin(), votes_.get_vote_count(), kUnboundedTime);
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (const auto interval = sources_[index].get_interval(counter, integral)) {
      TimeInterval& group = groups[votes_.get_vote_index(index)];
      group = group.intersect_with(margins.empty() ? *interval
                                                   : widen_by_offsets(*interval, margins[index]));
    }
  }
  for (const TimeInterval& group : std::span(groups).first(votes_.get_vote_count())) {
    if (group != kUnboundedTime && !group.is_empty()) {
      vote.add_interval(group);
    }
  }
  return vote;
}

bool CausalBound::count_votes(const VoteRound& round, bool sets_verdicts) {
  const CounterTime now = round.counter;
  if (round.discards_prior) [[unlikely]] {
    time_.reset();
  }
  const TimeInterval prior =
      time_ ? time_->advance_by(integrator_.get_increment(now)) : kUnboundedTime;
  integrator_.advance_to(now);

  const std::size_t liar_count = std::max(votes_.get_liar_count(), round.liar_count);
  const IntervalVote<UnixTime> vote = collect_votes(liar_count, now, integrator_.get_integral());
  const std::optional<TimeInterval> hull = vote.find_hull(prior);
  if (!hull) {
    return false;
  }
  if (sets_verdicts) {
    update_verdicts(*hull);
  }
  if (!time_) [[unlikely]] {
    // The smaller quorum is sound in the fault model. The larger one also keeps one liar too many
    // from being followed because the liars answered first.
    const std::size_t agreeing_count = vote.count_max_agreement();
    if (agreeing_count <= liar_count ||
        (round.needs_full_quorum && agreeing_count + liar_count < votes_.get_vote_count())) {
      return true;
    }
  }
  time_ = hull;
  DriftInterval drift = history_.measure_drift(*hull, integrator_);
  // The current limits show a contradiction soonest, but either side of a shift may be a lie. With
  // its margin, a lie that starts with a shift votes only once every earlier one has expired.
  if (!drift.is_empty() && !round.margins.empty()) [[unlikely]] {
    const IntervalVote<UnixTime> widened =
        collect_votes(liar_count, now, integrator_.get_integral(), round.margins);
    time_ = hull->extend_to(widened.find_hull(prior).value_or(*hull));
    drift = history_.measure_drift(*time_, integrator_);
  }
  history_.add_bound(*time_, integrator_);
  return kSupportedTimes.contains(time_->high) && integrator_.narrow_drift(drift);
}

bool CausalBound::has_full_agreement(CounterTime now) const {
  const std::size_t liar_count = votes_.get_liar_count();
  return collect_votes(liar_count, now, integrator_.get_integral(now)).count_max_agreement() >=
         votes_.get_vote_count() - liar_count;
}

bool CausalBound::excludes_interval(const TimeInterval& interval, CounterTime counter) const {
  const CounterTime now = std::max(counter, get_counter());
  return time_ && !interval.advance_by(integrator_.get_elapsed(counter, now))
                       .overlaps_with(time_->advance_by(integrator_.get_increment(now)));
}

BoundTerms CausalBound::get_terms(CounterTime now) const {
  // The server whose limit is nearest to an end decided it. With too few servers for a vote, the
  // bound is in holdover, and all of its width counts as rate uncertainty.
  Interval<Duration> distances{Duration::max(), Duration::max()};
  SourceLimits::Origin low;
  SourceLimits::Origin high;
  std::size_t voter_count = 0;
  for (const SourceLimits& source : sources_) {
    const auto interval = source.get_interval(get_counter(), integrator_.get_integral());
    if (!interval) {
      continue;
    }
    ++voter_count;
    if (const Duration distance = abs(interval->low - time_->low); distance < distances.low) {
      distances.low = distance;
      low = source.low;
    }
    if (const Duration distance = abs(interval->high - time_->high); distance < distances.high) {
      distances.high = distance;
      high = source.high;
    }
  }
  const Duration half_width = time_->advance_by(integrator_.get_increment(now)).get_width() / 2;
  if (voter_count <= votes_.get_liar_count()) {
    return {.rate_uncertainty = half_width};
  }
  const Duration growth =
      integrator_.get_integral(now).get_width() - (low.integral_width + high.integral_width) / 2;
  BoundTerms terms;
  terms.root_distance = std::min((low.server_error + high.server_error) / 2, half_width);
  terms.rate_uncertainty = std::clamp(growth / 2, Duration{}, half_width - terms.root_distance);
  terms.path = half_width - terms.root_distance - terms.rate_uncertainty;
  return terms;
}

void CausalBound::update_verdicts(const TimeInterval& hull) {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const auto interval = sources_[index].get_interval(get_counter(), integrator_.get_integral());
    if (!interval) {
      verdicts_[index] = SourceVerdict::kSilent;
    } else {
      verdicts_[index] =
          interval->overlaps_with(hull) ? SourceVerdict::kAccepted : SourceVerdict::kFalseticker;
    }
  }
}

}  // namespace curlew
