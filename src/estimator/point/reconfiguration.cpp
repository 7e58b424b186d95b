// The members of PointEstimator that apply a change of the servers or of their declarations.

#include <algorithm>

#include "estimator/point/point_estimator.h"

namespace curlew::point {

void PointEstimator::reconfigure(const EstimatorSettings& settings,
                                 const StateIndexes& state_indexes) {
  const std::size_t server_count = settings.server_count;
  votes_ = VoteMap(settings);
  server_errors_.select_servers(state_indexes);
  min_delays_ = select_states(min_delays_, state_indexes, server_count);
  excluded_histories_ = select_states(excluded_histories_, state_indexes, server_count);
  clock_.set_paths(votes_, select_states(clock_.get_paths(), state_indexes, server_count));
  select_paths(state_indexes);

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

void PointEstimator::select_paths(const StateIndexes& state_indexes) {
  const std::size_t server_count = votes_.get_server_count();
  offsets_ = select_states(offsets_, state_indexes, server_count);
  histories_ = select_states(histories_, state_indexes, server_count);
  if (!votes_.has_saved_quorum(state_indexes)) {
    for (FirstExchange& first : first_exchanges_) {
      first.bound.reset();
    }
  }
}

void PointEstimator::widen_bounds(const OffsetLimits& margins_us) {
  for (FirstExchange& first : first_exchanges_) {
    first.bound.reset();
  }
  range_ = {range_.min_us - margins_us[kReverse], range_.max_us + margins_us[kForward]};
}

}  // namespace curlew::point
