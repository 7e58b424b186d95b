#include "estimator/carried/supported_limits.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace curlew::point::carried {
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

SupportedLimits::SupportedLimits(const ClockView& clock)
    : root_distances_us_(clock.histories.size()) {
  if (clock.origin != nullptr) {
    limits_us_ = {clock.offset_us, -clock.offset_us};
  }
}

OffsetLimits SupportedLimits::vote_on_limits(const ClockView& clock, const VoteMap& votes,
                                             const auto& get_min_delays) const {
  std::array<OffsetLimits, kMaxServerCount> limits_us;
  for (std::size_t index = 0; index < clock.histories.size(); ++index) {
    const std::optional<MinDelays> min_delays = get_min_delays(index);
    limits_us[index] = min_delays
                           ? find_path_limits(clock.histories[index].get_store(), *min_delays,
                                              root_distances_us_[index], clock.drift_variance_us2)
                           : OffsetLimits{kInfinity, kInfinity};
  }
  const auto vote_on_end = [&](std::size_t end) {
    return votes.find_honest_limit([&](std::size_t index) { return limits_us[index][end]; });
  };
  return {vote_on_end(kForward), vote_on_end(kReverse)};
}

void SupportedLimits::update_limits(const ClockView& clock, const VoteMap& votes,
                                    double elapsed_s) {
  const OffsetLimits limits_us =
      vote_on_limits(clock, votes, [&](std::size_t index) { return clock.min_delays[index]; });
  for (const std::size_t end : kDirections) {
    limits_us_[end] = std::min(limits_us[end], limits_us_[end] + kSupportGrowthPpm * elapsed_s);
  }
}

OffsetLimits SupportedLimits::apply_correction(std::span<const std::optional<MinDelays>> min_delays,
                                               CounterTime now, const ClockView& clock,
                                               const VoteMap& votes) {
  if (clock.origin == nullptr) {
    return {kInfinity, kInfinity};
  }
  for (std::size_t index = 0; index < min_delays.size(); ++index) {
    if (!min_delays[index]) {
      root_distances_us_[index] = kInfinity;
    }
  }
  const double min_time_s = clock.origin->get_time_s(now) - kMaxSupportAgeS;
  const OffsetLimits limits_us = vote_on_limits(clock, votes, [&](std::size_t index) {
    const std::span<const Block> blocks = clock.histories[index].get_store().get_blocks();
    return !blocks.empty() && blocks.back().time_s >= min_time_s ? min_delays[index] : std::nullopt;
  });
  OffsetLimits margins_us;
  for (const std::size_t end : kDirections) {
    if (!std::isfinite(limits_us[end])) {
      return {kInfinity, kInfinity};
    }
    margins_us[end] = std::max(0.0, limits_us[end] - limits_us_[end]);
    limits_us_[end] += margins_us[end];
  }
  return margins_us;
}

}  // namespace curlew::point::carried
