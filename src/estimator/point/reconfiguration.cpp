// The members of PointEstimator that apply a change of the servers or of their declarations.

#include <algorithm>
#include <cmath>
#include <ranges>

#include "estimator/point/point_estimator.h"

namespace curlew::point {
namespace {

/// A path whose latest block is older than the liar window supports nothing.
constexpr double kMaxSupportAgeS = 180;
/// A block is unqueued if its round trip exceeds the lowest by at most this share.
constexpr double kUnqueuedExcessShare = 0.25;
constexpr double kDriftDeviationCount = 3;
/// The bound keeps an earlier, tighter proof, and a carried end outgrows it about this slowly.
constexpr double kSupportGrowthPpm = 0.1;

/// Returns the limits that one path's blocks prove, from its latest unqueued block on. Older blocks
/// would not show that the local clock has since followed other servers away from this one.
OffsetLimits find_path_limits(const ExchangeStore& store, MinDelays min_delays,
                              double root_distance_us, double drift_variance_us2) {
  const double min_round_trip_us = store.find_min_round_trip_us();
  const double max_round_trip_us = min_round_trip_us + ExchangeStore::kRouteToleranceUs +
                                   kUnqueuedExcessShare * std::abs(min_round_trip_us);
  OffsetLimits limits_us{kInfinity, kInfinity};
  for (const Block& block : std::views::reverse(store.get_blocks())) {
    const double drift_us = kDriftDeviationCount *
                            std::sqrt(std::max(0.0, drift_variance_us2 - block.drift_variance_us2));
    for (const std::size_t end : kDirections) {
      limits_us[end] = std::min(limits_us[end], block.delays_us[end] + drift_us);
    }
    if (block.round_trip_us <= max_round_trip_us) {
      break;
    }
  }
  return {limits_us[kForward] + root_distance_us - to_microseconds(min_delays.forward),
          limits_us[kReverse] + root_distance_us - to_microseconds(min_delays.reverse)};
}

}  // namespace

void PointEstimator::reconfigure(const EstimatorSettings& settings,
                                 const StateIndexes& state_indexes) {
  const std::size_t server_count = settings.server_count;
  votes_ = VoteMap(settings);
  max_curvature_ppm_per_s_ = 1e-3 * settings.envelope.rate_change_limit_ppb_per_s;
  server_errors_.select_servers(state_indexes);
  min_delays_ = select_states(min_delays_, state_indexes, server_count);
  excluded_histories_ = select_states(excluded_histories_, state_indexes, server_count);
  clock_.set_paths(votes_, select_states(clock_.get_paths(), state_indexes, server_count));
  carried_.set_assumptions(votes_, max_curvature_ppm_per_s_);
  select_paths(state_indexes, clock_.get_trajectory().time_s);

  std::deque<FirstExchange> first_exchanges;
  for (FirstExchange& first : first_exchanges_) {
    if (const auto match = std::ranges::find(state_indexes, first.exchange.server_index);
        match != state_indexes.end()) {
      first.exchange.server_index = match - state_indexes.begin();
      first_exchanges.push_back(first);
    }
  }
  first_exchanges_ = std::move(first_exchanges);
  unfitted_count_ = first_exchanges_.size();
}

void PointEstimator::select_paths(const StateIndexes& state_indexes, double time_s) {
  const std::size_t server_count = votes_.get_server_count();
  offsets_ = select_states(offsets_, state_indexes, server_count);
  root_distances_us_ = select_states(root_distances_us_, state_indexes, server_count);
  histories_ = select_states(histories_, state_indexes, server_count);
  carried_.get_paths() = select_states(carried_.get_paths(), state_indexes, server_count);
  if (!votes_.has_saved_quorum(state_indexes)) {
    carried_ = CarriedInterval(votes_, max_curvature_ppm_per_s_, time_s);
    for (FirstExchange& first : first_exchanges_) {
      first.bound.reset();
    }
  }
}

OffsetLimits PointEstimator::find_supported_limits(const auto& get_min_delays) const {
  std::array<OffsetLimits, kMaxServerCount> limits_us;
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    const std::optional<MinDelays> min_delays = get_min_delays(index);
    limits_us[index] = min_delays ? find_path_limits(histories_[index].get_store(), *min_delays,
                                                     root_distances_us_[index], drift_variance_us2_)
                                  : OffsetLimits{kInfinity, kInfinity};
  }
  const auto vote_on_end = [&](std::size_t end) {
    return votes_.find_honest_limit([&](std::size_t index) { return limits_us[index][end]; });
  };
  return {vote_on_end(kForward), vote_on_end(kReverse)};
}

void PointEstimator::update_supported_limits(double elapsed_s) {
  const OffsetLimits limits_us =
      find_supported_limits([this](std::size_t index) { return min_delays_[index]; });
  for (const std::size_t end : kDirections) {
    supported_limits_us_[end] =
        std::min(limits_us[end], supported_limits_us_[end] + kSupportGrowthPpm * elapsed_s);
  }
}

std::vector<Duration> PointEstimator::find_shortest_round_trips() const {
  constexpr double kMaxRoundTripUs = 1e9;
  std::vector<Duration> round_trips;
  round_trips.reserve(histories_.size());
  for (const PathHistory& history : histories_) {
    const double round_trip_us = history.get_store().find_min_round_trip_us();
    round_trips.push_back(round_trip_us < kMaxRoundTripUs
                              ? round_to_duration(1e3 * std::max(round_trip_us, 0.0))
                              : Duration::max());
  }
  return round_trips;
}

OffsetLimits PointEstimator::widen_limits(std::span<const std::optional<MinDelays>> min_delays,
                                          CounterTime now) {
  if (!is_tracking_) {
    return {kInfinity, kInfinity};
  }
  for (std::size_t index = 0; index < min_delays.size(); ++index) {
    if (!min_delays[index]) {
      root_distances_us_[index] = kInfinity;
    }
  }
  const double min_time_s = origin_->get_time_s(now) - kMaxSupportAgeS;
  const OffsetLimits limits_us = find_supported_limits([&](std::size_t index) {
    const std::span<const Block> blocks = histories_[index].get_store().get_blocks();
    return !blocks.empty() && blocks.back().time_s >= min_time_s ? min_delays[index] : std::nullopt;
  });
  OffsetLimits margins_us;
  for (const std::size_t end : kDirections) {
    if (!std::isfinite(limits_us[end])) {
      return {kInfinity, kInfinity};
    }
    margins_us[end] = std::max(0.0, limits_us[end] - supported_limits_us_[end]);
    supported_limits_us_[end] += margins_us[end];
  }
  widen_limits_by(margins_us);
  return margins_us;
}

void PointEstimator::widen_limits_by(const OffsetLimits& margins_us,
                                     std::optional<CounterTime> start) {
  for (FirstExchange& first : first_exchanges_) {
    first.bound.reset();
  }
  range_ = {range_.min_us - margins_us[kReverse], range_.max_us + margins_us[kForward]};
  if (start && is_tracking_) {
    carried_.retract_proofs(origin_->get_time_s(*start), margins_us);
  } else {
    carried_.widen_limits(margins_us);
  }
}

}  // namespace curlew::point
