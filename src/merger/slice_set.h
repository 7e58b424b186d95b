#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>

namespace curlew {

/// The slice indexes from `begin` up to, but not including, `end`.
struct SliceRange {
  std::int64_t begin = 0;
  std::int64_t end = 0;

  bool operator==(const SliceRange&) const = default;
};

/// A set of slice indexes in bounded memory. It may gain further indexes, and never loses one.
class SliceSet {
 public:
  SliceSet() = default;
  /// Past `max_range_count` ranges, it fills the smallest gap.
  explicit SliceSet(std::size_t max_range_count) : max_range_count_(max_range_count) {}

  void insert_range(SliceRange range);
  void insert_slices(const SliceSet& slices);
  void erase_range(SliceRange range);
  void clear() { ranges_.clear(); }
  /// Moves the indexes in `range` to `target`. Returns whether there were any.
  bool move_range(SliceRange range, SliceSet& target);
  /// Moves the indexes below `end` to `target`. Returns whether there were any.
  bool move_prefix(std::int64_t end, SliceSet& target) {
    return move_range({std::numeric_limits<std::int64_t>::min(), end}, target);
  }

  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  [[nodiscard]] std::optional<std::int64_t> find_first_slice() const {
    return ranges_.empty() ? std::nullopt : std::optional(ranges_.begin()->first);
  }
  [[nodiscard]] bool overlaps(SliceRange range) const;
  [[nodiscard]] bool contains(std::int64_t slice) const { return overlaps({slice, slice + 1}); }
  [[nodiscard]] std::int64_t count_slices() const;
  /// Maps each `begin` to its `end`. The ranges are disjoint and not adjacent.
  [[nodiscard]] const std::map<std::int64_t, std::int64_t>& get_ranges() const { return ranges_; }

 private:
  void limit_range_count();

  std::size_t max_range_count_ = 1024;
  std::map<std::int64_t, std::int64_t> ranges_;
};

}  // namespace curlew
