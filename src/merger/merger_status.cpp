#include "merger/merger_status.h"

#include <algorithm>

namespace curlew {

void MergerStatus::add_change(std::int64_t slice_index) {
  changes.push_back(
      {changes.empty() ? 1 : changes.back().number + 1, {slice_index, slice_index + 1}});
  if (changes.size() > kMaxChangeCount) {
    changes[1].slices = {std::min(changes[0].slices.begin, changes[1].slices.begin),
                         std::max(changes[0].slices.end, changes[1].slices.end)};
    changes.erase(changes.begin());
  }
}

void MergerStatus::list_changes(const std::optional<MergerStatus>& previous, SliceSet& slices,
                                SliceRange limits) const {
  if (!previous || previous->run_id != run_id) {
    slices.insert_range(limits);
    return;
  }
  const std::uint64_t known_count = previous->changes.empty() ? 0 : previous->changes.back().number;
  for (const auto& [number, range] : changes) {
    if (number > known_count) {
      slices.insert_range({std::max(range.begin, limits.begin), std::min(range.end, limits.end)});
    }
  }
}

}  // namespace curlew
