#include "estimator/bound/causal_bound.h"

#include <algorithm>
#include <functional>
#include <limits>

namespace curlew {
namespace {

constexpr TimeInterval kUnboundedTime{UnixTime::min(), UnixTime::max()};

/// Returns whether the margins of shifted servers have moved an end of `widened` so far beyond that
/// of `hull`, the vote without them, that it can be too far from the time to be served.
bool has_excessive_margin(const TimeInterval& hull, const TimeInterval& widened) {
  constexpr Duration kMaxServedDistance = std::chrono::milliseconds{1};
  // The limits of equal paths differ by less, from their noise and their age.
  constexpr Duration kMinMargin = std::chrono::microseconds{100};
  const Duration margin = std::max(hull.low - widened.low, widened.high - hull.high);
  return margin > kMinMargin && margin > kMaxServedDistance - hull.get_width();
}

}  // namespace

CausalBound::CausalBound(const EstimatorSettings& settings, CounterTime counter,
                         Duration full_quorum_timeout)
    : votes_(settings),
      integrator_(settings.envelope, counter),
      sources_(settings.server_count),
      verdicts_(settings.server_count),
      full_quorum_timeout_(full_quorum_timeout),
      use_route_floors_(settings.use_route_floors) {}

CausalBound::CausalBound(const EstimatorSettings& settings, const BoundSnapshot& snapshot,
                         std::span<const SavedSource> saved_sources)
    : CausalBound(settings, snapshot.counter, Duration{}) {
  time_ = snapshot.time;
  integrator_.reset_drift(snapshot.drift);
  history_.add_bound(snapshot.counter, snapshot.time);
  std::ranges::transform(saved_sources, sources_.begin(),
                         [](const SavedSource& saved) { return CausalSource(saved); });
  // A quorum of marks would have been a contradiction, unless their lies were outvoted.
  if (votes_.has_quorum([this](std::size_t index) { return is_marked(index); })) {
    std::ranges::for_each(sources_, &CausalSource::explain_mark);
  }
}

void CausalBound::reconfigure(const EstimatorSettings& settings,
                              const StateIndexes& state_indexes) {
  sources_ = select_states(sources_, state_indexes, settings.server_count);
  // The bound has outvoted as many liars as were tolerated then, but their limits remain.
  if (settings.get_liar_count() < votes_.get_liar_count()) {
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      reset_source(index);
    }
  }
  votes_ = VoteMap(settings);
  use_route_floors_ = settings.use_route_floors;
  verdicts_ = select_states(verdicts_, state_indexes, settings.server_count);
  // The next vote decides.
  is_agreeing_ = {};
}

void CausalBound::widen_limits(const Interval<Duration>& shifts) {
  // The drift limits come from pairs of bounds, which are usually at least this far apart.
  constexpr double kMinDriftSpanS = 20;
  if (time_) {
    time_ = time_->advance_by(shifts);
  }
  history_.widen_bounds(shifts);
  for (CausalSource& source : sources_) {
    source.widen_limits(shifts);
  }
  integrator_.widen_drift(to_nanoseconds(shifts.get_width()) / kMinDriftSpanS);
}

void CausalBound::copy_source_records(const CausalBound& other) {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    sources_[index].copy_record(other.sources_[index]);
  }
}

std::vector<SavedSource> CausalBound::save_sources() const {
  std::vector<SavedSource> saved(sources_.size());
  std::ranges::transform(sources_, saved.begin(), [this](const CausalSource& source) {
    return source.save_source(get_counter());
  });
  return saved;
}

bool CausalBound::add_exchange(const Exchange& exchange) {
  if (!first_exchange_counter_) {
    first_exchange_counter_ = exchange.counter_receive;
  }
  const CounterTime now = std::max(exchange.counter_receive, get_counter());
  CausalSource& source = sources_[exchange.server_index];
  const bool had_fresh_quorum =
      votes_.has_quorum([&](std::size_t index) { return now < sources_[index].get_fresh_until(); });
  source.add_exchange(exchange, integrator_);
  if (!had_fresh_quorum) [[unlikely]] {
    resumption_deadline_ = source.get_fresh_until();
  }
  if (time_ && verdicts_[exchange.server_index] == SourceVerdict::kFalseticker) [[unlikely]] {
    if (const auto interval = get_source_interval(exchange.server_index, now);
        interval && interval->overlaps_with(time_->advance_by(integrator_.get_increment(now)))) {
      source.explain_mark();
    }
  }
  return !source.is_marked(now) || !has_too_many_marks(now);
}

// Marked servers vote with limits that their shifts have widened, so the others must give a bound.
bool CausalBound::has_too_many_marks(CounterTime now) const {
  const auto is_marked = [&](std::size_t index) { return sources_[index].is_marked(now); };
  if (!votes_.has_quorum(is_marked)) {
    return false;
  }
  const bool is_resuming = now < resumption_deadline_;
  const bool is_too_wide = !is_resuming && !use_route_floors_ && has_excessive_margin_;
  return is_too_wide || votes_.has_quorum([&](std::size_t index) {
    return sources_[index].has_unexplained_mark(now);
  }) || !votes_.has_quorum([&](std::size_t index) {
    return !is_marked(index) && (is_resuming || now < sources_[index].get_fresh_until());
  });
}

Duration CausalBound::get_quorum_poll_interval() const {
  return round_to_duration(votes_.find_honest_limit([this](std::size_t index) {
    // A vote has the shortest interval of its servers that still reply.
    for (std::size_t other = 0; votes_.has_shared_vote() && other < sources_.size(); ++other) {
      if (votes_.get_vote_index(other) == votes_.get_vote_index(index) &&
          sources_[index].is_superseded_by(sources_[other])) {
        return std::numeric_limits<double>::infinity();
      }
    }
    return to_nanoseconds(sources_[index].get_poll_interval());
  }));
}

IntervalVote<UnixTime> CausalBound::collect_votes(const auto& get_interval) const {
  std::array<TimeInterval, kMaxServerCount> groups;
  std::fill_n(groups.begin(), votes_.get_vote_count(), kUnboundedTime);
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (const auto interval =
            std::invoke(get_interval, sources_[index], get_counter(), integrator_.get_integral())) {
      TimeInterval& group = groups[votes_.get_vote_index(index)];
      group = group.intersect_with(*interval);
    }
  }
  IntervalVote<UnixTime> vote(votes_.get_liar_count());
  for (const TimeInterval& group : std::span(groups).first(votes_.get_vote_count())) {
    if (group != kUnboundedTime && !group.is_empty()) {
      vote.add_interval(group);
    }
  }
  return vote;
}

bool CausalBound::has_retracting_quorum(const IntervalVote<UnixTime>& vote) const {
  const auto has_retracted = [this](std::size_t index) {
    return sources_[index].has_retracted(get_counter());
  };
  if (!votes_.has_quorum(has_retracted) ||
      vote.count_max_agreement() < votes_.get_vote_count() - votes_.get_liar_count()) {
    return false;
  }
  // A server that the current limits outvote has started a lie, on which no earlier bound rests.
  const TimeInterval hull = vote.find_hull(kUnboundedTime).value_or(kUnboundedTime);
  return votes_.has_quorum([&](std::size_t index) {
    return has_retracted(index) &&
           get_source_interval(index, get_counter()).value_or(hull).overlaps_with(hull);
  });
}

bool CausalBound::update_limits(CounterTime now) {
  const TimeInterval prior =
      time_ ? time_->advance_by(integrator_.get_increment(now)) : kUnboundedTime;
  integrator_.advance_to(now);

  const IntervalVote<UnixTime> vote = collect_votes(&CausalSource::get_interval);
  const bool is_prior_in_doubt = has_retracting_quorum(vote);
  if (is_prior_in_doubt) {
    std::ranges::for_each(sources_, &CausalSource::clear_retraction);
  }
  const TimeInterval& trusted_prior = is_prior_in_doubt ? kUnboundedTime : prior;
  const std::optional<TimeInterval> hull = vote.find_hull(trusted_prior);
  if (!hull) {
    return false;
  }
  update_verdicts(*hull);
  if (!time_ && vote.count_max_agreement() < get_acquisition_quorum()) {
    return true;
  }
  time_ = hull;
  DriftInterval drift = history_.measure_drift(*hull, integrator_.get_drift(), integrator_);
  // The current limits show a contradiction soonest, but shifted ones may be lies that take turns.
  const auto has_shifted = [now](const CausalSource& source) { return source.has_shifted(now); };
  if (!drift.is_empty() && std::ranges::any_of(sources_, has_shifted)) [[unlikely]] {
    time_ = hull->extend_to(
        collect_votes(&CausalSource::get_widest_interval).find_hull(trusted_prior).value_or(*hull));
    drift = history_.measure_drift(*time_, integrator_.get_drift(), integrator_);
  }
  has_excessive_margin_ = has_excessive_margin(*hull, *time_);
  history_.add_bound(now, *time_);
  return integrator_.narrow_drift(drift);
}

bool CausalBound::can_narrow_bound(const Interval<Duration>& margins) const {
  if (!time_) {
    return false;
  }
  const auto get_limits = [this](std::size_t index) {
    return sources_[index]
        .get_widest_interval(get_counter(), integrator_.get_integral())
        .value_or(kUnboundedTime);
  };
  return votes_.has_quorum([&](std::size_t index) {
    return get_limits(index).low > time_->low + margins.low;
  }) || votes_.has_quorum([&](std::size_t index) {
    return get_limits(index).high < time_->high - margins.high;
  });
}

CounterTime CausalBound::get_fresh_until() const {
  std::array<CounterTime, kMaxServerCount> deadlines{};
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    CounterTime& deadline = deadlines[votes_.get_vote_index(index)];
    deadline =
        is_agreeing_[index] ? select_max(deadline, sources_[index].get_fresh_until()) : deadline;
  }
  // Insertion into a descending list of the latest deadlines, without data-dependent branches.
  std::array<CounterTime, get_tolerated_liar_count(kMaxServerCount) + 1> latest{};
  for (CounterTime deadline : std::span(deadlines).first(votes_.get_vote_count())) {
    for (std::size_t rank = 0; rank <= votes_.get_liar_count(); ++rank) {
      const CounterTime stored = latest[rank];
      latest[rank] = std::max(stored, deadline);
      deadline = std::min(stored, deadline);
    }
  }
  return latest[votes_.get_liar_count()];
}

BoundTerms CausalBound::get_terms(CounterTime now) const {
  // The server whose limit is nearest to an end decided it. With too few servers for a vote, the
  // bound is in holdover, and all of its width counts as rate uncertainty.
  Interval<Duration> distances{Duration::max(), Duration::max()};
  CausalSource::LimitOrigin low;
  CausalSource::LimitOrigin high;
  std::size_t voter_count = 0;
  for (const CausalSource& source : sources_) {
    const auto interval = source.get_interval(get_counter(), integrator_.get_integral());
    if (!interval) {
      continue;
    }
    ++voter_count;
    if (const Duration distance = abs(interval->low - time_->low); distance < distances.low) {
      distances.low = distance;
      low = source.get_low_origin();
    }
    if (const Duration distance = abs(interval->high - time_->high); distance < distances.high) {
      distances.high = distance;
      high = source.get_high_origin();
    }
  }
  const Duration half_width = time_->advance_by(integrator_.get_increment(now)).get_width() / 2;
  if (voter_count <= votes_.get_liar_count()) {
    return {.rate_uncertainty = half_width};
  }
  const Duration growth =
      integrator_.get_integral(now).get_width() - (low.integral_width + high.integral_width) / 2;
  BoundTerms terms;
  terms.root_distance = std::min((low.root_distance + high.root_distance) / 2, half_width);
  terms.rate_uncertainty = std::clamp(growth / 2, Duration{}, half_width - terms.root_distance);
  terms.path = half_width - terms.root_distance - terms.rate_uncertainty;
  return terms;
}

void CausalBound::update_verdicts(const TimeInterval& bound) {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const CausalSource& source = sources_[index];
    const auto interval = source.get_interval(get_counter(), integrator_.get_integral());
    is_agreeing_[index] = interval && interval->overlaps_with(bound);
    if (interval && !is_agreeing_[index]) {
      verdicts_[index] = SourceVerdict::kFalseticker;
    } else if (source.is_marked(get_counter())) {
      verdicts_[index] = SourceVerdict::kSelfContradictory;
    } else {
      verdicts_[index] = interval ? SourceVerdict::kAccepted : SourceVerdict::kSilent;
    }
  }
}

std::size_t CausalBound::get_acquisition_quorum() const {
  // The smaller quorum is sound in the fault model. The larger one also keeps one liar too many
  // from being followed because the liars answered first.
  const bool has_timed_out =
      first_exchange_counter_ && get_counter() - *first_exchange_counter_ >= full_quorum_timeout_;
  return has_timed_out ? votes_.get_liar_count() + 1
                       : votes_.get_vote_count() - votes_.get_liar_count();
}

}  // namespace curlew
