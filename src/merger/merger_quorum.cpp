#include "merger/merger_quorum.h"

#include <algorithm>
#include <limits>

namespace curlew {

void MergerQuorum::observe_statuses(std::span<const Result<MergerStatus>> statuses, TimePoint now) {
  now_ = now;
  mergers_.resize(statuses.size());
  unreachable_reason_.clear();
  copy_count_ = statuses.size();
  max_source_count_ = 0;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    Merger& merger = mergers_[index];
    const Result<MergerStatus>& status = statuses[index];
    if (!status) {
      unreachable_reason_ = status.error().message;
      merger = {};
      continue;
    }
    // A status of version 1 has no count.
    copy_count_ = std::min<std::size_t>(copy_count_, std::max(status->copy_count, 1U));
    const std::pair heartbeat{status->run_id, status->heartbeat_count};
    if (!merger.is_reachable || heartbeat != merger.heartbeat) {
      merger.has_changed = merger.is_reachable;
      merger.heartbeat = heartbeat;
      merger.heartbeat_time = now;
    }
    merger.is_reachable = true;
    merger.is_refilling = status->is_refilling;
    merger.first_slice = status->first_slice;
    merger.source_count = status->reachable_source_count;
    if (now - merger.heartbeat_time <= kHeartbeatTimeout) {
      max_source_count_ = std::max(max_source_count_, merger.source_count);
    }
  }
}

bool MergerQuorum::has_quorum(std::size_t unread_count) const {
  unread_count += std::ranges::count(mergers_, false, &Merger::is_reachable);
  return unread_count == 0 ||
         unread_count + std::ranges::count(mergers_, true, &Merger::is_refilling) < copy_count_;
}

std::optional<std::int64_t> MergerQuorum::find_first_slice() const {
  if (!has_quorum()) {
    return std::nullopt;
  }
  constexpr std::int64_t kNoSlice = std::numeric_limits<std::int64_t>::max();
  std::int64_t first_slice = kNoSlice;
  std::int64_t first_running_slice = kNoSlice;
  std::int64_t first_unknown_slice = kNoSlice;
  std::int64_t last_first_slice = std::numeric_limits<std::int64_t>::min();
  std::size_t stopped_count = 0;
  for (const Merger& merger : mergers_) {
    if (!merger.is_reachable) {
      continue;
    }
    first_slice = std::min(first_slice, merger.first_slice);
    last_first_slice = std::max(last_first_slice, merger.first_slice);
    if (has_stopped(merger)) {
      stopped_count += merger.is_refilling ? 0 : 1;
    } else {
      std::int64_t& lowest = merger.has_changed ? first_running_slice : first_unknown_slice;
      lowest = std::min(lowest, merger.first_slice);
    }
  }
  if (first_slice == last_first_slice || first_slice == first_running_slice) {
    return first_slice;
  }
  if (first_unknown_slice < first_running_slice) {
    return std::nullopt;
  }
  // A stopped merger has only its share of the slices that the others have since let expire.
  return first_running_slice != kNoSlice && has_quorum(stopped_count) ? first_running_slice
                                                                      : first_slice;
}

}  // namespace curlew
