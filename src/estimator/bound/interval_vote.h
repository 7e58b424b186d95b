#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <utility>

#include "common/min_max.h"
#include "estimator/bound/interval.h"
#include "estimator/exchange.h"

namespace curlew {

/// One vote among the configured servers. A server that adds no interval excludes nothing.
template <typename Value>
class IntervalVote {
 public:
  explicit IntervalVote(std::size_t tolerated_liar_count)
      : tolerated_liar_count_(tolerated_liar_count) {}

  /// Call at most once for each server.
  void add_interval(const Interval<Value>& interval) { intervals_[interval_count_++] = interval; }

  /// Returns the part of `prior` inside the hull of the points that at most the tolerated number of
  /// liars exclude, or std::nullopt if `prior` has no such point. Excluded points inside the hull
  /// stay, because otherwise one liar could keep a wrong prior from ever growing back to true time.
  [[nodiscard]] std::optional<Interval<Value>> find_hull(const Interval<Value>& prior) const {
    if (interval_count_ <= tolerated_liar_count_) {
      return prior;
    }
    // Intervals with a common point exclude no other point from both sides.
    const auto [common, ranked] = find_ranked_ends();
    if (const Interval<Value> limits = ranked.intersect_with(prior);
        !limits.is_empty() &&
        (!common.is_empty() || (is_survivor(limits.low) && is_survivor(limits.high)))) {
      return limits;
    }
    // Each end of the hull is an end of some interval.
    Interval<Value> hull{prior.high, prior.low};
    bool has_survivor = is_survivor(prior.low);
    for (const Interval<Value>& interval : get_intervals()) {
      if (is_survivor(interval.low)) {
        hull.low = std::min(hull.low, interval.low);
        has_survivor |= prior.contains(interval.low);
      }
      if (interval.high > hull.high && is_survivor(interval.high)) {
        hull.high = interval.high;
      }
    }
    return has_survivor ? std::optional(hull.intersect_with(prior)) : std::nullopt;
  }

  /// Returns the largest number of intervals that have a point in common.
  [[nodiscard]] std::size_t count_max_agreement() const {
    std::size_t max_count = 0;
    for (const Interval<Value>& interval : get_intervals()) {
      max_count = std::max(max_count, count_supporters(interval.low));
    }
    return max_count;
  }

 private:
  [[nodiscard]] std::span<const Interval<Value>> get_intervals() const {
    return {intervals_.data(), interval_count_};
  }

  /// Returns the tightest ends, and the tightest after those of the tolerated liars. No point
  /// outside the latter survives, and they are the hull unless one of them is excluded from both
  /// sides.
  [[nodiscard]] std::pair<Interval<Value>, Interval<Value>> find_ranked_ends() const {
    // With the usual counts as constants, the ranks stay in registers.
    switch (tolerated_liar_count_) {
      case 1:
        return rank_ends<2>(1);
      case 2:
        return rank_ends<3>(2);
      default:
        return rank_ends<kMaxServerCount>(tolerated_liar_count_);
    }
  }

  /// Inserts each end into a sorted list of the tightest `liar_count` + 1, without branches.
  template <std::size_t kCapacity>
  [[nodiscard, gnu::always_inline]] std::pair<Interval<Value>, Interval<Value>> rank_ends(
      std::size_t liar_count) const {
    std::array<Interval<Value>, kCapacity> ranks;
    const auto insert_ends = [&ranks](Interval<Value> ends, std::size_t rank_count) {
      for (std::size_t rank = 0; rank < rank_count; ++rank) {
        const Interval<Value> stored = ranks[rank];
        ranks[rank] = stored.intersect_with(ends);
        ends = stored.extend_to(ends);
      }
      return ends;
    };
    for (std::size_t index = 0; index <= liar_count; ++index) {
      ranks[index] = insert_ends(intervals_[index], index);
    }
    for (const Interval<Value>& interval : get_intervals().subspan(liar_count + 1)) {
      insert_ends(interval, liar_count + 1);
    }
    return {ranks[0], ranks[liar_count]};
  }

  [[nodiscard]] std::size_t count_supporters(Value point) const {
    std::size_t count = 0;
    for (const Interval<Value>& interval : get_intervals()) {
      // Not Interval::contains(): its branch is unpredictable here.
      count += static_cast<unsigned>(interval.low <= point) &
               static_cast<unsigned>(point <= interval.high);
    }
    return count;
  }

  [[nodiscard]] bool is_survivor(Value point) const {
    return interval_count_ - count_supporters(point) <= tolerated_liar_count_;
  }

  std::array<Interval<Value>, kMaxServerCount> intervals_;
  std::size_t interval_count_ = 0;
  std::size_t tolerated_liar_count_;
};

}  // namespace curlew
