#include "estimator/bound/causal_bound.h"

#include <algorithm>

#include "estimator/bound/interval_vote.h"

namespace curlew {
namespace {

constexpr TimeInterval kUnboundedTime{UnixTime::min(), UnixTime::max()};

}  // namespace

CausalBound::CausalBound(const EstimatorSettings& settings, CounterTime counter,
                         Duration full_quorum_timeout)
    : liar_count_(settings.get_liar_count()),
      integrator_(settings.envelope, counter),
      sources_(settings.server_count),
      full_quorum_timeout_(full_quorum_timeout) {}

CausalBound::CausalBound(const EstimatorSettings& settings, const BoundSnapshot& snapshot)
    : CausalBound(settings, snapshot.counter, Duration{}) {
  time_ = snapshot.time;
  integrator_.reset_drift(snapshot.drift);
  history_.add_bound(snapshot.counter, snapshot.time);
}

bool CausalBound::add_exchange(const Exchange& exchange) {
  if (!first_exchange_counter_) {
    first_exchange_counter_ = exchange.counter_receive;
  }
  const CounterTime now = std::max(exchange.counter_receive, get_counter());
  const auto is_marked = [now](const CausalSource& source) { return source.is_marked(now); };
  CausalSource& source = sources_[exchange.server_index];
  source.add_exchange(exchange, integrator_);
  return !is_marked(source) ||
         static_cast<std::size_t>(std::ranges::count_if(sources_, is_marked)) <= liar_count_;
}

bool CausalBound::update_limits(CounterTime now) {
  const TimeInterval prior =
      time_ ? time_->advance_by(integrator_.get_increment(now)) : kUnboundedTime;
  integrator_.advance_to(now);

  IntervalVote<UnixTime> vote(liar_count_);
  std::size_t retraction_count = 0;
  for (const CausalSource& source : sources_) {
    retraction_count += source.has_retracted(now) ? 1 : 0;
    if (const auto interval = source.get_interval(now, integrator_.get_integral())) {
      vote.add_interval(*interval);
    }
  }
  const bool is_prior_in_doubt =
      retraction_count > liar_count_ && vote.count_max_agreement() >= sources_.size() - liar_count_;
  if (is_prior_in_doubt) {
    std::ranges::for_each(sources_, &CausalSource::clear_retraction);
  }
  const std::optional<TimeInterval> hull =
      vote.find_hull(is_prior_in_doubt ? kUnboundedTime : prior);
  if (!hull) {
    return false;
  }
  update_verdicts(*hull);
  if (!time_ && vote.count_max_agreement() < get_acquisition_quorum()) {
    return true;
  }
  time_ = hull;
  const DriftInterval drift = history_.measure_drift(*hull, integrator_.get_drift(), integrator_);
  history_.add_bound(now, *hull);
  return integrator_.narrow_drift(drift);
}

CounterTime CausalBound::get_fresh_until() const {
  // Insertion into a descending list of the latest deadlines, without data-dependent branches.
  std::array<CounterTime, get_tolerated_liar_count(kMaxServerCount) + 1> deadlines{};
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (!is_agreeing_[index]) {
      continue;
    }
    CounterTime deadline = sources_[index].get_fresh_until();
    for (std::size_t rank = 0; rank <= liar_count_; ++rank) {
      const CounterTime stored = deadlines[rank];
      deadlines[rank] = std::max(stored, deadline);
      deadline = std::min(stored, deadline);
    }
  }
  return deadlines[liar_count_];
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
  if (voter_count <= liar_count_) {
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
  return has_timed_out ? liar_count_ + 1 : sources_.size() - liar_count_;
}

}  // namespace curlew
