#include "merger/slice_set.h"

#include <algorithm>

namespace curlew {

void SliceSet::insert_range(SliceRange range) {
  if (range.begin >= range.end) {
    return;
  }
  for (auto next = ranges_.upper_bound(range.end);
       next != ranges_.begin() && std::prev(next)->second >= range.begin;) {
    range.begin = std::min(range.begin, std::prev(next)->first);
    range.end = std::max(range.end, std::prev(next)->second);
    next = ranges_.erase(std::prev(next));
  }
  ranges_.emplace(range.begin, range.end);
  limit_range_count();
}

void SliceSet::limit_range_count() {
  if (ranges_.size() > max_range_count_) {
    const auto get_gap = [](auto entry) { return entry->first - std::prev(entry)->second; };
    auto closest = std::next(ranges_.begin());
    for (auto entry = closest; entry != ranges_.end(); ++entry) {
      closest = get_gap(entry) < get_gap(closest) ? entry : closest;
    }
    std::prev(closest)->second = closest->second;
    ranges_.erase(closest);
  }
}

void SliceSet::erase_range(SliceRange range) {
  while (range.begin < range.end) {
    const auto next = ranges_.lower_bound(range.end);
    if (next == ranges_.begin() || std::prev(next)->second <= range.begin) {
      break;
    }
    const auto [begin, end] = *std::prev(next);
    ranges_.erase(begin);
    if (begin < range.begin) {
      ranges_.emplace(begin, range.begin);
    }
    if (end > range.end) {
      ranges_.emplace(range.end, end);
    }
  }
  limit_range_count();
}

void SliceSet::insert_slices(const SliceSet& slices) {
  for (const auto& [begin, end] : slices.ranges_) {
    insert_range({begin, end});
  }
}

bool SliceSet::move_range(SliceRange range, SliceSet& target) {
  if (!overlaps(range)) {
    return false;
  }
  for (auto entry = ranges_.begin(); entry != ranges_.end() && entry->first < range.end; ++entry) {
    target.insert_range({std::max(entry->first, range.begin), std::min(entry->second, range.end)});
  }
  erase_range(range);
  return true;
}

bool SliceSet::overlaps(SliceRange range) const {
  const auto next = ranges_.lower_bound(range.end);
  return range.begin < range.end && next != ranges_.begin() &&
         std::prev(next)->second > range.begin;
}

std::int64_t SliceSet::count_slices() const {
  std::int64_t slice_count = 0;
  for (const auto& [begin, end] : ranges_) {
    slice_count += end - begin;
  }
  return slice_count;
}

}  // namespace curlew
