#pragma once

#include <cstdint>
#include <functional>
#include <limits>

namespace curlew {

/// A group that differs from every group, itself included.
inline constexpr std::uint32_t kUnorderedGroup = std::numeric_limits<std::uint32_t>::max() - 1;

/// Finds the most extreme of a set of interval ends, leaving out any one group of them.
template <typename IsBeyond>
class ExtremeEnds {
 public:
  static constexpr std::uint32_t kNoGroup = std::numeric_limits<std::uint32_t>::max();

  void add_end(std::int64_t time_ns, std::uint32_t group) {
    // The order of nearby ends is random, so this has no branches.
    const bool is_first = !IsBeyond{}(first_.time_ns, time_ns);
    const End other = select_end(is_first, first_, {time_ns, group});
    const bool is_other_group = differs_from_first(group);
    const bool is_second = !IsBeyond{}(second_.time_ns, other.time_ns);
    second_ = select_end(is_other_group & is_second, other, second_);
    first_ = select_end(is_first, {time_ns, group}, first_);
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
    const End end = select_end(differs_from_first(group), first_, second_);
    return (end.group != kNoGroup) & !IsBeyond{}(time_ns, end.time_ns);
  }

  /// Returns false if add_end() of `time_ns` changes nothing, whatever the group.
  [[nodiscard]] bool is_candidate(std::int64_t time_ns) const {
    return !IsBeyond{}(second_.time_ns, time_ns);
  }
  /// The same for one group.
  [[nodiscard]] bool is_candidate(std::int64_t time_ns, std::uint32_t group) const {
    return is_candidate(time_ns) &&
           (differs_from_first(group) || IsBeyond{}(time_ns, first_.time_ns));
  }

  /// Returns whether reaches_time() holds for every group.
  [[nodiscard]] bool reaches_time_twice(std::int64_t time_ns) const {
    return second_.group != kNoGroup && !IsBeyond{}(time_ns, second_.time_ns);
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

  [[nodiscard]] static End select_end(bool condition, End if_true, End if_false) {
    const std::int64_t mask = -std::int64_t{condition};
    return {if_false.time_ns ^ ((if_true.time_ns ^ if_false.time_ns) & mask),
            if_false.group ^ ((if_true.group ^ if_false.group) & static_cast<std::uint32_t>(mask))};
  }

  [[nodiscard]] bool differs_from_first(std::uint32_t group) const {
    return (group != first_.group) | (group == kUnorderedGroup);
  }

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
