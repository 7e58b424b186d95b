#include "estimator/bound/compensated_bound.h"

#include <algorithm>
#include <cstdint>

#include "estimator/bound/interval_vote.h"

namespace curlew {
namespace {

/// Between votes the drift limits widen by about a tenth, at the default envelope.
constexpr Duration kDriftVoteInterval = std::chrono::seconds{4};

}  // namespace

CompensatedBound::CompensatedBound(const EstimatorSettings& settings, const BoundSnapshot& snapshot)
    : liar_count_(settings.get_liar_count()),
      integrator_(settings.envelope, snapshot.counter),
      normalized_time_(snapshot.time),
      paths_(settings.server_count) {
  integrator_.reset_drift(snapshot.drift);
}

void CompensatedBound::update_limits(const BoundSnapshot& causal) {
  integrator_.advance_to(causal.counter);
  update_drift(causal.drift);

  std::optional<TimeInterval> time = get_snapshot().time.intersect_with(causal.time);
  if (time->is_empty()) {
    time.reset();
  } else if (causal.time.get_width() > kMaxUncompensatedWidth ||
             std::ranges::any_of(paths_, &CompensatedPath::has_usable_floor)) {
    IntervalVote<UnixTime> vote(liar_count_);
    for (const CompensatedPath& path : paths_) {
      if (path.is_silent(causal.counter)) {
        continue;
      }
      if (const auto interval = path.get_interval(integrator_.get_integral());
          !interval.is_empty()) {
        vote.add_interval(interval);
      }
    }
    time = vote.find_hull(*time);
  }
  if (!time) {
    std::ranges::fill(paths_, CompensatedPath{});
    integrator_.reset_drift(causal.drift);
  }
  set_time(time.value_or(causal.time));
}

void CompensatedBound::update_drift(const DriftInterval& causal_drift) {
  bool is_consistent = integrator_.narrow_drift(causal_drift);
  if (const CounterTime now = integrator_.get_counter(); is_consistent && now >= next_drift_vote_) {
    next_drift_vote_ = now + kDriftVoteInterval;
    IntervalVote<double> vote(liar_count_);
    for (const CompensatedPath& path : paths_) {
      if (path.is_silent(now)) {
        continue;
      }
      if (const std::optional<DriftInterval> drift = path.measure_drift(integrator_)) {
        vote.add_interval(*drift);
      }
    }
    const std::optional<DriftInterval> hull = vote.find_hull(integrator_.get_drift());
    is_consistent = hull && integrator_.narrow_drift(*hull);
  }
  if (!is_consistent) {
    integrator_.reset_drift(causal_drift);
  }
}

void CompensatedBound::set_time(const TimeInterval& time) {
  const Interval<Duration>& integral = integrator_.get_integral();
  normalized_time_ = {time.low - integral.low, time.high - integral.high};
}

void CompensatedBound::describe_source(std::size_t server_index, CounterTime now,
                                       SourceDiagnostics& source) const {
  const CompensatedPath& path = paths_[server_index];
  if (path.is_silent(now)) {
    return;
  }
  source.min_round_trip = std::max(path.get_min_round_trip(), Duration{});
  source.route_compensated = path.has_usable_floor();
  if (source.route_compensated) {
    const TimeInterval interval = path.get_interval(integrator_.get_integral(now));
    source.earliest = interval.low;
    source.latest = interval.high;
  }
}

void CompensatedBound::save_state(ByteWriter& writer) const {
  write_snapshot(writer, get_snapshot());
  writer.write_number(static_cast<std::uint8_t>(paths_.size()));
  for (const CompensatedPath& path : paths_) {
    path.save_state(writer, integrator_);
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
