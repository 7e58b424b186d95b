#include "merger/surplus_remover.h"

#include "merger/checkpoint_store.h"

namespace curlew {
namespace {

constexpr std::chrono::seconds kPassInterval{2};

}  // namespace

bool SurplusRemover::examine_next_group(bool keeps_takeovers) {
  std::unique_lock lock(state_.mutex);
  if (state_.is_stopping) {
    return false;
  }
  if (const SteadyTime now = std::chrono::steady_clock::now(); !pass_slices_.is_empty()) {
    next_pass_time_ = now + kPassInterval;
  } else if (now >= next_pass_time_) {
    state_.surplus_slices.move_prefix(kStreamLimit, pass_slices_);
    next_pass_time_ = now + kPassInterval;
  }
  pass_slices_.erase_range({0, state_.scheduler->get_oldest_used_slice()});
  lock.unlock();
  if (pass_slices_.is_empty()) {
    return false;
  }
  const SliceRange range{*pass_slices_.find_first_slice(),
                         pass_slices_.get_ranges().rbegin()->second};
  const StoredSlices stored = list_stored_slices(context_.store->get_directory(), range);
  for (const std::int64_t slice_index : stored.slices) {
    if (pass_slices_.contains(slice_index) && !remove_slice(slice_index, keeps_takeovers)) {
      const std::scoped_lock retry_lock(state_.mutex);
      state_.surplus_slices.insert_range({slice_index, slice_index + 1});
    }
  }
  pass_slices_.erase_range({stored.begin_slice, kStreamLimit});
  return true;
}

bool SurplusRemover::remove_slice(std::int64_t slice_index, bool keeps_takeovers) {
  std::unique_lock lock(state_.mutex);
  const SliceScheduler& scheduler = *state_.scheduler;
  if (scheduler.get_peers().is_preferred_holder(slice_index)) {
    return true;
  }
  if (state_.is_stopping || !scheduler.get_peers().is_held_by_peers(slice_index) ||
      (keeps_takeovers && scheduler.is_holder(slice_index)) ||
      scheduler.has_running_job(slice_index)) {
    return false;
  }
  state_.removed_slice = slice_index;
  lock.unlock();
  const auto own = context_.store->read_manifest(slice_index);
  const bool is_removed = own && (!*own || (is_stored_by_peers(slice_index, **own) &&
                                            context_.store->remove_slice(slice_index, **own)));
  lock.lock();
  state_.removed_slice.reset();
  state_.removal_condition.notify_all();
  return is_removed;
}

bool SurplusRemover::is_stored_by_peers(std::int64_t slice_index, const SliceManifest& own) const {
  MergerSet& peers = *context_.peers;
  const RevisionList list = peers.fetch_revisions(slice_index, context_.grid);
  const auto merger_count = static_cast<std::uint32_t>(state_.options.merger_locations.size());
  for (std::uint32_t rank = 0; rank < state_.options.copy_count; ++rank) {
    const std::size_t index = get_preferred_merger(slice_index, rank, merger_count);
    if (!peers.has_copy(slice_index, list, index, own)) {
      return false;
    }
  }
  return true;
}

}  // namespace curlew
