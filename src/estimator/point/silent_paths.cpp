#include "estimator/point/silent_paths.h"

#include <algorithm>
#include <cmath>

#include "estimator/point/error_vote.h"

namespace curlew::point {
namespace {

/// The local clock drifts too little to matter within a shorter silence.
constexpr double kMinSilenceS = 40;
/// These span about half a minute.
constexpr std::ptrdiff_t kLatestBlockCount = 4;

/// Returns the smallest change of the offset since `start_s` that the exchanges permit. Its
/// error is the smallest size of that change, which is known even if the paths differ on its sign.
UncertainValue find_proven_drift_us(std::span<const PathHistory> histories, double start_s,
                                    const VoteMap& votes) {
  ErrorVote vote(votes);
  ErrorVote size_vote(votes);
  for (std::size_t index = 0; index < histories.size(); ++index) {
    const ExchangeStore& store = histories[index].get_store();
    const std::span<const Block> blocks = store.get_blocks();
    const auto later = std::ranges::upper_bound(blocks, start_s, {}, &Block::time_s);
    if (later == blocks.end()) {
      continue;
    }
    const Block& earlier = later == blocks.begin() ? *later : later[-1];
    const Block& recent =
        *std::ranges::min_element(blocks.end() - std::min(blocks.end() - later, kLatestBlockCount),
                                  blocks.end(), {}, &Block::round_trip_us);
    const double queueing_error_us =
        (earlier.round_trip_us + recent.round_trip_us) / 2 - store.find_min_round_trip_us();
    const double change_us = recent.get_offset_us() - earlier.get_offset_us();
    vote.add_interval(index, {queueing_error_us + change_us, queueing_error_us - change_us});
    size_vote.add_interval(index, {kInfinity, queueing_error_us - std::abs(change_us)});
  }
  return {vote.find_advance_us(), size_vote.find_advance_us()};
}

}  // namespace

void correct_silent_offsets(std::span<const PathHistory> histories, std::span<PathOffset> offsets,
                            const VoteMap& votes) {
  const auto get_last_time_s = [](const PathHistory& history) {
    const std::span<const Block> blocks = history.get_store().get_blocks();
    return blocks.empty() ? -kInfinity : blocks.back().time_s;
  };
  const double time_s = get_last_time_s(*std::ranges::max_element(histories, {}, get_last_time_s));
  for (std::size_t index = 0; index < histories.size(); ++index) {
    PathOffset& offset = offsets[index];
    const double last_time_s = get_last_time_s(histories[index]);
    if (!offset.current_us.is_known() || time_s - last_time_s < kMinSilenceS) {
      continue;
    }
    const auto [drift_us, error_us] = find_proven_drift_us(histories, last_time_s, votes);
    offset.current_us = {offset.current_us.value + drift_us,
                         std::max(offset.current_us.error, error_us)};
    if (offset.accepted_us) {
      offset.accepted_us->error = std::max(offset.accepted_us->error, error_us);
    }
  }
}

}  // namespace curlew::point
