#include "estimator/bound/round_trip_history.h"

#include <algorithm>
#include <span>

#include "common/min_max.h"

namespace curlew {
namespace {

/// The spread of so many of the lowest round trips shows how far they are above the path's minimum.
constexpr std::size_t kLowestCount = 4;

/// The older round trips do not lower the jitter below this, because it then hides no shift that
/// is larger than ordinary queueing.
constexpr Duration kHarmlessJitter = std::chrono::microseconds{20};

Duration extrapolate_spread(std::span<const Duration> sorted) {
  return 4 * (sorted[kLowestCount - 1] - sorted[0]);
}

}  // namespace

void RoundTripHistory::add_round_trip(Duration round_trip) {
  round_trips_[added_count_++ % kStoredCount] = round_trip;
  if (added_count_ > kRecentCount && get_round_trip(kRecentCount) == minimum_) {
    minimum_ = round_trip;
    for (std::size_t age = 1; age < kRecentCount; ++age) {
      minimum_ = select_min(minimum_, get_round_trip(age));
    }
  }
  minimum_ = select_min(minimum_, round_trip);
}

std::vector<Duration> RoundTripHistory::copy_recent() const {
  std::vector<Duration> recent;
  for (std::size_t count = std::min(added_count_, kRecentCount); count > 0; --count) {
    recent.push_back(get_round_trip(count - 1));
  }
  return recent;
}

// Quantiles, because a few long waits say nothing about the minimum.
std::optional<Duration> RoundTripHistory::find_jitter() const {
  const std::size_t count = std::min(added_count_, kRecentCount);
  if (count < kLowestCount) {
    return std::nullopt;
  }
  std::array<Duration, kRecentCount> recent{};
  for (std::size_t age = 0; age < count; ++age) {
    recent[age] = get_round_trip(age);
  }
  std::ranges::sort(std::span(recent).first(count));
  Duration jitter = extrapolate_spread(recent);
  if (count > kRecentCount / 2) {
    jitter = std::min(jitter, recent[kRecentCount / 2] - minimum_);
  }
  if (jitter <= kHarmlessJitter) {
    return jitter;
  }
  // If most replies wait, the recent ones may include too few fast ones to show the minimum.
  std::array<Duration, kLowestCount> lowest{};
  std::ranges::partial_sort_copy(
      std::span(round_trips_).first(std::min(added_count_, kStoredCount)), lowest);
  return std::clamp(minimum_ - lowest[0] + extrapolate_spread(lowest), kHarmlessJitter, jitter);
}

}  // namespace curlew
