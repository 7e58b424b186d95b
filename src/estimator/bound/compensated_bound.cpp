#include "estimator/bound/compensated_bound.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "estimator/bound/interval_vote.h"

namespace curlew {

CompensatedBound::CompensatedBound(const EstimatorSettings& settings, const BoundSnapshot& snapshot)
    : liar_count_(std::max(
          settings.get_liar_count(),
          std::min(bound::kToleratedPathCount, get_tolerated_liar_count(settings.server_count)))),
      integrator_(settings.envelope, snapshot.counter),
      normalized_time_(snapshot.time),
      paths_(settings.server_count) {
  integrator_.reset_drift(snapshot.drift);
}

void CompensatedBound::add_exchange(const Exchange& exchange, const RouteChange& change) {
  std::optional<CompensatedPath>& path = paths_[exchange.server_index];
  const TimeInterval normalized = integrator_.normalize_exchange(exchange);
  const Interval<Duration> integral =
      integrator_.get_integral(std::max(exchange.counter_receive, integrator_.get_counter()));
  const bool is_falseticker = !normalized.widen_by(get_max_honest_error(exchange))
                                   .advance_by(integral)
                                   .overlaps_with(normalized_time_.advance_by(integral));
  if (std::exchange(is_falseticker_[exchange.server_index], is_falseticker) || is_falseticker ||
      !path || path->is_silent(exchange.counter_receive)) {
    path.emplace(exchange, integrator_);
  } else {
    path->add_exchange(exchange, normalized, change, integrator_, normalized_time_);
    if (path->has_just_settled()) {
      Interval<double> max_floors_ns;
      for (const std::optional<CompensatedPath>& other : paths_) {
        if (other) {
          max_floors_ns = {std::max(max_floors_ns.low, other->get_floors_ns().low),
                           std::max(max_floors_ns.high, other->get_floors_ns().high)};
        }
      }
      path->adopt_floors(max_floors_ns, integrator_, normalized_time_);
    }
  }
}

BoundSnapshot CompensatedBound::update_limits(const BoundSnapshot& causal,
                                              std::optional<Rate> likely_rate) {
  integrator_.advance_to(causal.counter);
  update_drift(causal.drift, likely_rate);

  const TimeInterval prior = get_time().intersect_with(causal.time);
  BoundSnapshot limits = causal;
  if (!prior.is_empty() && causal.time.get_width() <= bound::kMaxCausalError &&
      !has_usable_floor()) {
    // Only the causal limits can be served, so the vote is not worth its time.
    limits.time = prior;
  } else if (const auto time = prior.is_empty() ? std::nullopt : vote_on_time(prior)) {
    // The served drift limits follow from the time limits alone, so they hold whenever those do.
    limits.time = *time;
    limits.drift = history_.measure_drift(*time, causal.drift, integrator_);
    if (limits.drift.is_empty()) {
      limits.drift = causal.drift;
      history_ = {};
    }
    if (!integrator_.narrow_drift(limits.drift)) {
      integrator_.reset_drift(limits.drift);
    }
  } else {
    std::ranges::fill(paths_, std::nullopt);
    history_ = {};
    integrator_.reset_drift(causal.drift);
  }
  set_time(limits.time);
  history_.add_bound(limits.counter, limits.time);
  return limits;
}

std::optional<TimeInterval> CompensatedBound::vote_on_time(const TimeInterval& prior) const {
  IntervalVote<UnixTime> vote(liar_count_);
  for (const std::optional<CompensatedPath>& path : paths_) {
    if (path && !path->is_silent(integrator_.get_counter())) {
      if (const auto interval =
              path->get_interval(integrator_.get_counter(), integrator_.get_integral());
          !interval.is_empty()) {
        vote.add_interval(interval);
      }
    }
  }
  return vote.find_hull(prior);
}

void CompensatedBound::update_drift(const DriftInterval& causal_drift,
                                    std::optional<Rate> likely_rate) {
  bool is_consistent = integrator_.narrow_drift(causal_drift);
  if (const CounterTime now = integrator_.get_counter(); is_consistent && now >= next_drift_vote_) {
    next_drift_vote_ = now + bound::kDriftVoteInterval;
    IntervalVote<double> vote(liar_count_);
    for (const std::optional<CompensatedPath>& path : paths_) {
      if (!path || path->is_silent(now)) {
        continue;
      }
      if (const std::optional<DriftInterval> drift = path->get_drift(integrator_)) {
        vote.add_interval(*drift);
      }
    }
    std::optional<DriftInterval> hull = vote.find_hull(integrator_.get_drift());
    if (hull && likely_rate) {
      // A queue that all paths share can give each of them the same wrong slope.
      hull = hull->extend_to(to_drift(*likely_rate) - bound::kLikelyRateMarginPpb)
                 .extend_to(to_drift(*likely_rate) + bound::kLikelyRateMarginPpb);
    }
    is_consistent = hull && integrator_.narrow_drift(*hull);
  }
  if (!is_consistent) {
    // The slopes have changed faster than any oscillator, so they may be opposite ramps.
    next_drift_vote_ = integrator_.get_counter() + kLiarWindow;
    integrator_.reset_drift(causal_drift);
  }
}

void CompensatedBound::set_time(const TimeInterval& time) {
  const Interval<Duration>& integral = integrator_.get_integral();
  normalized_time_ = {time.low - integral.low, time.high - integral.high};
}

bool CompensatedBound::has_usable_floor() const {
  return std::ranges::any_of(paths_,
                             [](const auto& path) { return path && path->has_usable_floor(); });
}

void CompensatedBound::describe_source(std::size_t server_index, CounterTime now,
                                       SourceDiagnostics& source) const {
  if (!paths_[server_index] || paths_[server_index]->is_silent(now)) {
    return;
  }
  const CompensatedPath& path = *paths_[server_index];
  source.min_round_trip = round_to_duration(std::max(path.get_round_trip_ns(), 0.0));
  source.route_compensated = path.has_usable_floor();
  if (source.route_compensated) {
    const TimeInterval interval = path.get_interval(now, integrator_.get_integral(now));
    source.earliest = interval.low;
    source.latest = interval.high;
  }
}

void CompensatedBound::save_state(ByteWriter& writer) const {
  write_snapshot(writer, {integrator_.get_counter(), get_time(), integrator_.get_drift()});
  writer.write_number(static_cast<std::uint8_t>(paths_.size()));
  for (const std::optional<CompensatedPath>& path : paths_) {
    const bool has_floor = path && path->has_usable_floor();
    writer.write_number<std::uint8_t>(has_floor ? 1 : 0);
    if (has_floor) {
      path->save_state(writer, integrator_);
    }
  }
}

CompensatedBound CompensatedBound::restore_state(ByteReader& reader,
                                                 const EstimatorSettings& settings,
                                                 const RestoreContext& context) {
  CompensatedBound bound(settings, read_snapshot(reader));
  const std::size_t saved_count = reader.read_number<std::uint8_t>();
  reader.require_valid(saved_count <= kMaxServerCount);
  const auto& saved_indexes = context.saved_server_indexes;
  for (std::size_t saved_index = 0; saved_index < saved_count && !reader.has_failed();
       ++saved_index) {
    if (reader.read_number<std::uint8_t>() == 0) {
      continue;
    }
    const CompensatedPath path = CompensatedPath::restore_state(reader, bound.integrator_);
    const std::size_t index =
        std::find(saved_indexes.begin(), saved_indexes.end(), saved_index) - saved_indexes.begin();
    if (index < std::min(saved_indexes.size(), bound.paths_.size())) {
      bound.paths_[index] = path;
    }
  }
  return bound;
}

}  // namespace curlew
