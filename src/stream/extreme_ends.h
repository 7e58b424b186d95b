#pragma once

#include <cstdint>
#include <functional>
#include <limits>

namespace curlew {

/// Finds the most extreme of a set of interval ends, leaving out any one group of them.
template <typename IsBeyond>
class ExtremeEnds {
 public:
  static constexpr std::uint32_t kNoGroup = std::numeric_limits<std::uint32_t>::max();

  void add_end(std::int64_t time_ns, std::uint32_t group) {
    if (IsBeyond{}(second_.time_ns, time_ns)) {
      return;
    }
    if (!IsBeyond{}(first_.time_ns, time_ns)) {
      if (first_.group != group) {
        second_ = first_;
      }
      first_ = {time_ns, group};
    } else if (group != first_.group) {
      second_ = {time_ns, group};
    }
  }

  /// Calls `visit_end` with the time and group of each end that can affect a result.
  void visit_ends(const auto& visit_end) const {
    for (const End& end : {first_, second_}) {
      if (end.group != kNoGroup) {
        visit_end(end.time_ns, end.group);
      }
    }
  }

  void add_ends(const ExtremeEnds& other) {
    other.visit_ends(
        [this](std::int64_t time_ns, std::uint32_t group) { add_end(time_ns, group); });
  }

  /// Returns whether a group other than `group` has an end at or beyond `time_ns`.
  [[nodiscard]] bool reaches_time(std::int64_t time_ns, std::uint32_t group) const {
    const End end = first_.group != group ? first_ : second_;
    return end.group != kNoGroup && !IsBeyond{}(time_ns, end.time_ns);
  }

  /// Returns whether an end in `opposite` meets one of these from another group.
  template <typename Opposite>
  [[nodiscard]] bool meets_ends(const Opposite& opposite) const {
    return (first_.group != kNoGroup && opposite.reaches_time(first_.time_ns, first_.group)) ||
           (second_.group != kNoGroup && opposite.reaches_time(second_.time_ns, second_.group));
  }

 private:
  using TimeLimits = std::numeric_limits<std::int64_t>;

  struct End {
    std::int64_t time_ns = IsBeyond{}(0, 1) ? TimeLimits::max() : TimeLimits::min();
    std::uint32_t group = kNoGroup;
  };

  End first_;
  End second_;  ///< From another group than `first_`.
};

using EarliestEnds = ExtremeEnds<std::less<>>;
using LatestEnds = ExtremeEnds<std::greater<>>;

/// The interval ends of one input's events outside a slice, grouped by interface.
struct OutsideEnds {
  LatestEnds latest_before;
  EarliestEnds earliest_after;
};

}  // namespace curlew
