#pragma once

#include <algorithm>
#include <limits>
#include <vector>

// A change log has a bounded number of entries in ascending order of `number`. Each says that a
// range may have changed at or before that number, so two entries can always be united.
//
// Invariant: what the unions add for a reader is proportional to the number of changes that it has
// missed, and not to the log's age. The groups thus grow geometrically, and an outlier stays apart.

namespace curlew {

/// Unites two entries of `changes`, which has at least two. `get_bounds(change)` ties the two ends
/// of its range.
template <typename Change>
void compact_change_log(std::vector<Change>& changes, const auto& get_bounds) {
  constexpr std::size_t kMaxPairDistance = 32;
  std::pair<std::size_t, std::size_t> best_pair{0, 1};
  double min_cost = std::numeric_limits<double>::infinity();
  for (std::size_t newer = 1; newer < changes.size(); ++newer) {
    const auto [begin, end] = get_bounds(changes[newer]);
    const double age = static_cast<double>(changes.back().number - changes[newer].number) + 1;
    for (std::size_t older = newer - std::min(newer, kMaxPairDistance); older < newer; ++older) {
      const auto [older_begin, older_end] = get_bounds(changes[older]);
      const double added_size =
          std::max(static_cast<double>(begin) - static_cast<double>(older_begin), 0.0) +
          std::max(static_cast<double>(older_end) - static_cast<double>(end), 0.0);
      if (added_size < min_cost * age) {
        min_cost = added_size / age;
        best_pair = {older, newer};
      }
    }
  }
  const auto [older_begin, older_end] = get_bounds(changes[best_pair.first]);
  const auto [begin, end] = get_bounds(changes[best_pair.second]);
  begin = std::min(begin, older_begin);
  end = std::max(end, older_end);
  changes.erase(changes.begin() + static_cast<std::ptrdiff_t>(best_pair.first));
}

}  // namespace curlew
