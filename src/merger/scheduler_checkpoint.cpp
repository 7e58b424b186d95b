#include <algorithm>

#include "merger/slice_scheduler.h"

// The members of SliceScheduler that make a checkpoint, and resume from one.

namespace curlew {

void SliceScheduler::resume_run(const SchedulerCheckpoint& checkpoint) {
  const std::int64_t end_slice = std::min(checkpoint.slices.end, options_.slices.end);
  queues_.release_slices(QueueKind::kCheck, end_slice);
  queues_.get_queue(QueueKind::kCheck)
      .erase_range({checkpoint.slices.begin, end_slice - options_.rechecked_slice_count});
  queues_.add_slices(QueueKind::kCheck, checkpoint.pending_slices);
  unlisted_slices_.insert_slices(checkpoint.unlisted_slices);
  unlisted_slices_.erase_range({end_slice, kStreamLimit});
  unlocated_slices_ = queues_.get_released_slices();
  peers_.resume_peers(checkpoint.peers, queues_);
  sources_.resume_sources(checkpoint.sources, end_slice);
  status_.changes = checkpoint.changes;
  status_.previous_runs = checkpoint.runs;
  if (status_.previous_runs.size() > MergerStatus::kMaxPreviousRunCount) {
    status_.previous_runs.erase(status_.previous_runs.begin());
  }
  for (const auto& [begin, end] : checkpoint.writable_slices.get_ranges()) {
    status_.add_change({begin, end});
  }
}

SchedulerCheckpoint SliceScheduler::make_checkpoint() {
  SchedulerCheckpoint checkpoint{.slices = {status_.first_slice, get_next_slice()},
                                 .pending_slices = retried_slices_,
                                 .unlisted_slices = unlisted_slices_,
                                 .changes = status_.changes,
                                 .runs = status_.previous_runs,
                                 .sources = sources_.make_checkpoints(),
                                 .peers = peers_.make_checkpoints(queues_)};
  checkpoint.runs.push_back(status_.get_change_position());
  checkpoint.pending_slices.insert_range({status_.first_slice, withheld_end_});
  for (const QueueKind kind : queues_.list_kinds()) {
    if (kind < QueueKind::kRepair) {
      checkpoint.pending_slices.insert_slices(queues_.get_queue(kind));
    }
  }
  for (const auto& [slice, job] : queues_.get_running_jobs()) {
    checkpoint.pending_slices.insert_range({slice, slice + 1});
    started_slices_.insert_range({slice, slice + 1});
  }
  // With the neighbours of the latest jobs, a sweep needs few checkpoints.
  const std::int64_t margin = options_.rechecked_slice_count;
  checkpoint.writable_slices.insert_range({checkpoint.slices.end - margin, kStreamLimit});
  for (const auto& [begin, end] : started_slices_.get_ranges()) {
    checkpoint.writable_slices.insert_range({begin - margin, end + margin});
  }
  started_slices_.clear();
  writable_slices_ = checkpoint.writable_slices;
  return checkpoint;
}

void SliceScheduler::observe_stored_slices(std::int64_t begin_slice,
                                           std::span<const std::int64_t> stored_slices) {
  const std::vector<std::uint32_t> unavailable_mergers = peers_.list_unavailable_mergers();
  for (std::int64_t slice = begin_slice; slice < unlocated_slices_.end; ++slice) {
    if (!is_holder(slice) || std::ranges::binary_search(stored_slices, slice)) {
      continue;
    }
    if (peers_.is_preferred_holder(slice) || unavailable_mergers.empty()) {
      queues_.add_range(QueueKind::kCheck, {slice, slice + 1});
      continue;
    }
    for (const std::uint32_t index : unavailable_mergers) {
      queues_.add_range(get_repair_queue(index), {slice, slice + 1});
    }
  }
  unlocated_slices_.end = std::min(unlocated_slices_.end, begin_slice);
}

}  // namespace curlew
