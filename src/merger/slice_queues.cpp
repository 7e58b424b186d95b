#include "merger/slice_queues.h"

#include <algorithm>

namespace curlew {

QueueKind get_repair_queue(std::size_t merger_index) {
  return static_cast<QueueKind>(static_cast<std::size_t>(QueueKind::kRepair) + merger_index);
}

std::size_t get_repaired_merger(QueueKind kind) {
  return static_cast<std::size_t>(kind) - static_cast<std::size_t>(QueueKind::kRepair);
}

JobKind get_job_kind(QueueKind kind) {
  if (kind == QueueKind::kNew) {
    return JobKind::kNew;
  }
  return kind < QueueKind::kCheck ? JobKind::kRevision : JobKind::kCheck;
}

SliceQueues::SliceQueues(std::size_t merger_count, std::int64_t first_slice)
    : queues_(static_cast<std::size_t>(get_repair_queue(merger_count))),
      released_slices_{first_slice, 0} {}

void SliceQueues::release_slices(QueueKind kind, std::int64_t end_slice) {
  if (end_slice > released_slices_.end) {
    add_range(kind, {std::exchange(released_slices_.end, end_slice), end_slice});
  }
}

void SliceQueues::add_range(QueueKind kind, SliceRange range) {
  range = {std::max(range.begin, released_slices_.begin),
           std::min(range.end, released_slices_.end)};
  get_queue(kind).insert_range(range);
  if (kind == QueueKind::kLate) {
    late_slices_[0].insert_range(range);
  }
}

void SliceQueues::repeat_late_changes() {
  for (const SliceSet& slices : late_slices_) {
    get_queue(QueueKind::kLate).insert_slices(slices);
  }
}

void SliceQueues::expire_late_changes(std::int64_t time_ns) {
  constexpr std::int64_t kPeriodNs = 60'000'000'000;
  if (std::exchange(late_period_number_, time_ns / kPeriodNs) != time_ns / kPeriodNs) {
    late_slices_[1] = std::exchange(late_slices_[0], SliceSet());
  }
}

void SliceQueues::add_slices(QueueKind kind, const SliceSet& slices) {
  for (const auto& [begin, end] : slices.get_ranges()) {
    add_range(kind, {begin, end});
  }
}

const SliceSet& SliceQueues::get_queue(QueueKind kind) const {
  return queues_[static_cast<std::size_t>(kind)].slices;
}

std::vector<QueueKind> SliceQueues::list_kinds() const {
  std::vector<QueueKind> kinds;
  kinds.reserve(queues_.size());
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    kinds.push_back(static_cast<QueueKind>(index));
  }
  return kinds;
}

// Every second turn takes the newest slice, so that the live readers wait for no backlog. The
// others take the oldest revision, where a reader of that backlog waits, or else continue a
// descending sweep, which reaches the old slices however often all are queued again.
std::int64_t SliceQueues::choose_slice(QueueKind kind) {
  Queue& queue = get_entry(kind);
  const auto& ranges = queue.slices.get_ranges();
  const std::int64_t newest_slice = ranges.rbegin()->second - 1;
  const bool is_revision = kind == QueueKind::kAwaited || kind == QueueKind::kLate;
  if (std::exchange(queue.is_newest_turn, !queue.is_newest_turn)) {
    return newest_slice;
  }
  if (is_revision) {
    return ranges.begin()->first;
  }
  const auto next = ranges.lower_bound(queue.swept_slice);
  queue.swept_slice = next == ranges.begin()
                          ? newest_slice
                          : std::min(std::prev(next)->second, queue.swept_slice) - 1;
  return queue.swept_slice;
}

void SliceQueues::start_job(std::int64_t slice, QueueKind kind, std::int64_t time_ns) {
  RunningJob job{.kind = kind, .start_time_ns = time_ns};
  for (Queue& queue : queues_) {
    job.has_other_reason =
        job.has_other_reason || (&queue != &get_entry(kind) && queue.slices.contains(slice));
    queue.slices.erase_range({slice, slice + 1});
  }
  running_jobs_.emplace(slice, job);
}

SliceQueues::RunningJob SliceQueues::finish_job(std::int64_t slice) {
  return running_jobs_.extract(slice).mapped();
}

std::size_t SliceQueues::count_running_jobs(QueueKind kind) const {
  return std::ranges::count_if(running_jobs_,
                               [kind](const auto& job) { return job.second.kind == kind; });
}

const std::pair<const std::int64_t, SliceQueues::RunningJob>* SliceQueues::find_first_new_job()
    const {
  const auto job = std::ranges::find_if(
      running_jobs_, [](const auto& entry) { return entry.second.kind == QueueKind::kNew; });
  return job != running_jobs_.end() ? &*job : nullptr;
}

bool SliceQueues::is_pending(QueueKind kind, SliceRange range) const {
  return get_queue(kind).overlaps(range) ||
         running_jobs_.lower_bound(range.begin) != running_jobs_.lower_bound(range.end);
}

}  // namespace curlew
