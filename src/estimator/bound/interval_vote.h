#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>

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
    if (const Interval<Value> limits = find_ranked_ends().intersect_with(prior);
        !limits.is_empty() &&
        (has_common_point() || (is_survivor(limits.low) && is_survivor(limits.high)))) {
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

  /// Returns the tightest ends after those of the tolerated liars. No point outside them survives,
  /// and they are the hull unless one of them is excluded from both sides.
  [[nodiscard]] Interval<Value> find_ranked_ends() const {
    // Each pass of this selection sort takes the tightest ends, and leaves the others to the next.
    std::array<Interval<Value>, kMaxServerCount> looser;
    std::span<const Interval<Value>> remaining = get_intervals();
    Interval<Value> tightest;
    for (std::size_t rank = 0; rank <= tolerated_liar_count_; ++rank) {
      tightest = remaining.front();
      for (std::size_t index = 1; index < remaining.size(); ++index) {
        const Interval<Value>& other = remaining[index];
        looser[index - 1] = {select_min(tightest.low, other.low),
                             select_max(tightest.high, other.high)};
        tightest = tightest.intersect_with(other);
      }
      remaining = std::span(looser).first(remaining.size() - 1);
    }
    return tightest;
  }

  [[nodiscard]] bool has_common_point() const {
    Interval<Value> common = intervals_[0];
    for (const Interval<Value>& interval : get_intervals()) {
      common = common.intersect_with(interval);
    }
    return !common.is_empty();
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
