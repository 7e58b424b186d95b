#include "merger/merger_status.h"

#include <algorithm>

#include "stamp_source/change_log.h"

namespace curlew {

void MergerStatus::add_change(SliceRange slices) {
  changes.push_back({get_change_position().number + 1, slices});
  if (changes.size() > kMaxChangeCount) {
    compact_change_log(changes, [](SliceChange& change) {
      return std::tie(change.slices.begin, change.slices.end);
    });
  }
}

ChangePosition MergerStatus::get_change_position() const {
  return {run_id, changes.empty() ? 0 : changes.back().number};
}

void MergerStatus::list_changes(const ChangePosition& position, SliceSet& slices,
                                SliceRange limits) const {
  std::uint64_t known_count = position.number;
  if (position.run_id != run_id) {
    const auto run = std::ranges::find(previous_runs, position.run_id, &ChangePosition::run_id);
    if (run == previous_runs.end()) {
      slices.insert_range(limits);
      return;
    }
    // After a crash or on an old disk, the later numbers of that run were used again.
    known_count = std::min(known_count, run->number);
  }
  for (const auto& [number, range] : changes) {
    if (number > known_count) {
      slices.insert_range({std::max(range.begin, limits.begin), std::min(range.end, limits.end)});
    }
  }
}

void MergerStatus::list_changes(const std::optional<MergerStatus>& previous, SliceSet& slices,
                                SliceRange limits) const {
  if (previous) {
    list_changes(previous->get_change_position(), slices, limits);
  } else {
    slices.insert_range(limits);
  }
}

}  // namespace curlew
