#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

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
  /// Past `max_range_count` ranges, it fills the smallest gap.
  explicit SliceSet(std::size_t max_range_count = 1024) : max_range_count_(max_range_count) {}

  void insert_range(SliceRange range);
  void erase_range(SliceRange range);
  /// Moves the indexes below `end` to `target`. Returns whether there were any.
  bool move_prefix(std::int64_t end, SliceSet& target);

  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  [[nodiscard]] std::int64_t count_slices() const;
  /// Maps each `begin` to its `end`. The ranges are disjoint and not adjacent.
  [[nodiscard]] const std::map<std::int64_t, std::int64_t>& get_ranges() const { return ranges_; }

 private:
  void limit_range_count();

  std::size_t max_range_count_;
  std::map<std::int64_t, std::int64_t> ranges_;
};

}  // namespace curlew
