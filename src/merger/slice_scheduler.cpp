#include "merger/slice_scheduler.h"

#include <algorithm>

namespace curlew {
namespace {

constexpr std::int64_t kMaxTimeStepNs = 500'000'000;
constexpr std::int64_t kPeerRetryDelayNs = 2'000'000'000;
/// A slice that is older than this at the start of its job is late. It exceeds a takeover's delay.
constexpr std::int64_t kMaxLiveAgeNs = 4'000'000'000;
/// Between repairs while several new slices are running, as just after a takeover.
constexpr std::int64_t kBusyRepairIntervalNs = 500'000'000;
/// While new slices wait.
constexpr std::size_t kMaxBusyCopyJobCount = 2;

}  // namespace

SliceScheduler::SliceScheduler(const SchedulerOptions& options, std::size_t source_count)
    : options_(options),
      status_{.grid = options.grid,
              .merger_index = options.merger_index,
              .merger_count = options.merger_count,
              .run_id = options.run_id,
              .first_slice = options.slices.begin,
              .copy_count = options.copy_count,
              .retention_ns = options.retention_ns},
      queues_(options.merger_count, options.slices.begin),
      peers_(options),
      sources_(options, source_count),
      router_(options),
      background_kinds_(queues_.list_kinds()) {
  std::erase(background_kinds_, QueueKind::kNew);
}

void SliceScheduler::set_table(std::shared_ptr<const SourceTable> table, bool has_new_edit) {
  table_ = std::move(table);
  if (has_new_edit) {
    ++edit_count_;
    // The checks find the slices that still wait.
    queues_.add_all_slices(QueueKind::kCheck);
    unlisted_slices_.clear();
    sources_.clear_waiting_slices();
  }
}

void SliceScheduler::withhold_slices(std::int64_t end_slice) {
  if (const std::int64_t previous_end = std::exchange(withheld_end_, end_slice);
      end_slice < previous_end && now_ns_) {
    queues_.add_range(QueueKind::kNew, {start_slice_, previous_end});
    queues_.add_all_slices(QueueKind::kCheck);
  }
}

void SliceScheduler::set_first_slice(std::int64_t slice) {
  const std::int64_t previous_slice = std::exchange(status_.first_slice, slice);
  queues_.set_first_slice(slice);
  queues_.add_range(QueueKind::kCheck, {slice, previous_slice});
}

void SliceScheduler::begin_run() {
  // While this merger was down, its peers have taken over its slices, except the most recent ones.
  const std::int64_t peer_slice = peers_.find_min_next_slice().value_or(0);
  start_slice_ = std::min(
      options_.slices.end,
      std::max({status_.first_slice, options_.resumed_slice, queues_.get_released_slices().end,
                peer_slice - options_.count_recent_slices()}));
  queues_.release_slices(QueueKind::kCheck, start_slice_);
}

void SliceScheduler::release_due_slices(std::int64_t now_ns) {
  const SliceGrid& grid = options_.grid;
  const std::int64_t max_watermark_ns =
      std::max(sources_.find_max_watermark(), grid.get_interval(status_.first_slice).begin_ns);
  if (const auto median_ns = options_.retention_ns != kStreamLimit
                                 ? sources_.find_median_watermark(now_ns)
                                 : std::nullopt) {
    first_retained_slice_ =
        std::max(first_retained_slice_,
                 grid.get_slice_index(std::min(now_ns, *median_ns) - options_.retention_ns));
    set_first_slice(std::max(status_.first_slice, first_retained_slice_));
  }
  const std::int64_t due_ns =
      std::min(now_ns - options_.start_delay_ns, max_watermark_ns + kMaxClockLeadNs);
  queues_.release_slices(
      QueueKind::kNew, std::min(grid.get_slice_index(due_ns - due_ns % options_.watermark_step_ns),
                                options_.slices.end));
}

PeerTracker::OwnProgress SliceScheduler::get_own_progress() const {
  const auto* first_job = queues_.find_first_new_job();
  return {.next_slice = std::min(get_next_unstarted_slice(),
                                 first_job != nullptr ? first_job->first : kStreamLimit),
          .first_new_slice = std::max(start_slice_, router_.get_skipped_end()),
          .job_duration_ns =
              std::max(new_job_duration_ns_,
                       first_job != nullptr ? elapsed_ns_ - first_job->second.start_time_ns : 0)};
}

void SliceScheduler::advance_time(std::int64_t now_ns) {
  if (!now_ns_) {
    begin_run();
  }
  elapsed_ns_ += std::clamp<std::int64_t>(now_ns - now_ns_.value_or(now_ns), 0, kMaxTimeStepNs);
  now_ns_ = now_ns;
  release_due_slices(now_ns);
  queues_.expire_late_changes(elapsed_ns_);
  peers_.update_availability(get_own_progress(), elapsed_ns_, queues_);
  router_.reclaim_slices(peers_, elapsed_ns_, queues_);
  std::ignore = route_new_slices();
  sources_.advance_time(now_ns, elapsed_ns_, queues_);
  unlisted_slices_.erase_range({0, status_.first_slice});
  if (elapsed_ns_ >= retry_time_ns_) {
    retried_slices_.move_prefix(kStreamLimit, queues_.get_queue(QueueKind::kCheck));
    retry_time_ns_ = elapsed_ns_ + kPeerRetryDelayNs;
  }
}

void SliceScheduler::observe_peer(std::size_t merger_index, const MergerStatus* status,
                                  bool has_run) {
  if (status == nullptr) {
    peers_.observe_failure(merger_index, has_run);
    return;
  }
  // A merger with an empty disk thus learns where the stream starts.
  set_first_slice(
      std::min(status_.first_slice, std::max(status->first_slice, first_retained_slice_)));
  const SliceSet changed_slices = peers_.observe_status(
      merger_index, *status, sources_.get_reachable_count(), elapsed_ns_, queues_);
  if (peers_.is_compatible(merger_index, *status)) {
    router_.observe_peer(*status, changed_slices, queues_);
  }
}

std::optional<std::int64_t> SliceScheduler::route_new_slices() {
  queues_.get_queue(QueueKind::kNew).erase_range({0, std::max(status_.first_slice, withheld_end_)});
  return router_.route_slices(peers_, elapsed_ns_, queues_);
}

bool SliceScheduler::has_awaited_slices(QueueKind kind) const {
  return kind < QueueKind::kRepair ||
         peers_.has_unfinished_repair(get_repaired_merger(kind), queues_);
}

bool SliceScheduler::can_start_job(QueueKind kind) const {
  const bool has_new_slices = !queues_.get_queue(QueueKind::kNew).is_empty();
  const std::size_t new_count = queues_.count_running_jobs(QueueKind::kNew);
  const std::size_t copy_count = queues_.count_running_jobs(QueueKind::kCopy);
  if (kind == QueueKind::kCopy) {
    return copy_count < options_.max_copy_job_count &&
           (!has_new_slices || copy_count < kMaxBusyCopyJobCount);
  }
  const std::size_t background_count = queues_.get_running_jobs().size() - new_count - copy_count;
  if (background_count >= options_.max_background_job_count) {
    return false;
  }
  // Readers cannot use the new slices until the earlier ones are complete, and an overload can last
  // for hours. MergeQueue limits these jobs' share of the threads.
  if (has_new_slices) {
    return has_awaited_slices(kind) && queues_.count_running_jobs(kind) == 0;
  }
  // Checks can last long, and a retry can time out, so each takes one job at most.
  if (kind == QueueKind::kRetry) {
    return queues_.count_running_jobs(kind) == 0;
  }
  return kind < QueueKind::kCheck ||
         (count_running_jobs(JobKind::kCheck) == 0 &&
          (has_awaited_slices(kind) || new_count <= 1 || elapsed_ns_ >= repair_time_ns_));
}

std::optional<std::int64_t> SliceScheduler::take_slice(QueueKind kind) {
  SliceSet& queue = queues_.get_queue(kind);
  queue.erase_range({0, std::max(status_.first_slice, withheld_end_)});
  SliceSet running_slices;
  std::optional<std::int64_t> taken_slice;
  while (!taken_slice && !queue.is_empty()) {
    const bool omits_extra_copy = is_disk_nearly_full_ && !has_awaited_slices(kind);
    const std::int64_t slice = queues_.choose_slice(kind);
    queue.erase_range({slice, slice + 1});
    // A slice that is still new gets a job anyway.
    if (queues_.get_running_jobs().contains(slice)) {
      running_slices.insert_range({slice, slice + 1});
    } else if (is_holder(slice) && (!omits_extra_copy || peers_.is_preferred_holder(slice)) &&
               !router_.is_delegated(slice) &&
               !queues_.get_queue(QueueKind::kNew).contains(slice)) {
      taken_slice = slice;
    }
  }
  queue.insert_slices(running_slices);
  return taken_slice;
}

std::optional<SliceJob> SliceScheduler::start_job() {
  if (const std::optional<std::int64_t> slice = route_new_slices()) {
    router_.observe_start(*slice);
    return make_job(*slice, QueueKind::kNew);
  }
  for (auto entry = background_kinds_.begin(); entry != background_kinds_.end(); ++entry) {
    const QueueKind kind = *entry;
    if (queues_.get_queue(kind).is_empty() || !can_start_job(kind)) {
      continue;
    }
    if (const std::optional<std::int64_t> slice = take_slice(kind)) {
      std::rotate(entry, entry + 1, background_kinds_.end());
      return make_job(*slice, kind);
    }
  }
  return std::nullopt;
}

SliceJob SliceScheduler::make_job(std::int64_t slice, QueueKind kind) {
  queues_.start_job(slice, kind, elapsed_ns_);
  started_slices_.insert_range({slice, slice + 1});
  if (kind >= QueueKind::kRepair) {
    repair_time_ns_ = elapsed_ns_ + kBusyRepairIntervalNs;
  }
  SliceJob job{.slice_index = slice,
               .interval = options_.grid.get_interval(slice),
               .kind = get_job_kind(kind),
               .is_owner = kind == QueueKind::kNew || peers_.get_rank(slice) == 0,
               .is_revision_deferred = slice >= sources_.get_first_deferred_slice(),
               .table = table_,
               .edit_count = edit_count_};
  // Waiting is cheaper than merging the slice twice, and adds little to the delay of a late one.
  job.max_extension_ns =
      std::max<std::int64_t>(now_ns_.value_or(0) - job.interval.end_ns - kMaxLiveAgeNs, 0) / 2;
  const bool is_live = kind == QueueKind::kNew && job.max_extension_ns == 0;
  if (job.is_owner) {
    for (const SourceProgress& source : sources_.get_sources()) {
      job.sources.push_back({source.listing, is_live && source.is_slow, source.is_reachable});
    }
  }
  return job;
}

void SliceScheduler::finish_job(const SliceJob& job, const SliceOutcome& outcome) {
  const SliceRange slice{job.slice_index, job.slice_index + 1};
  const SliceQueues::RunningJob running_job = queues_.finish_job(job.slice_index);
  // A takeover also queues slices that are stored already, whose jobs say nothing of the load.
  if (job.kind == JobKind::kNew && outcome.stored_manifest) {
    new_job_duration_ns_ =
        std::max(elapsed_ns_ - running_job.start_time_ns, new_job_duration_ns_ / 2);
  }
  if (outcome.stored_manifest) {
    status_.add_change(slice);
    ++status_.stored_count;
  }
  if (outcome.needs_retry) {
    retried_slices_.insert_range(slice);
  }
  // After an edit of the table, a check of this slice is already queued.
  const bool is_current = job.edit_count == edit_count_;
  if (is_current && outcome.lacks_unlisted_source) {
    unlisted_slices_.insert_range(slice);
  } else {
    unlisted_slices_.erase_range(slice);
  }
  peers_.observe_job(job.slice_index, running_job);
  sources_.observe_job(job, running_job.kind, outcome, is_current);
}

std::size_t SliceScheduler::count_running_jobs(JobKind kind) const {
  return std::ranges::count_if(queues_.get_running_jobs(), [kind](const auto& job) {
    return get_job_kind(job.second.kind) == kind;
  });
}

std::int64_t SliceScheduler::get_next_unstarted_slice() const {
  return queues_.get_queue(QueueKind::kNew)
      .find_first_slice()
      .value_or(queues_.get_released_slices().end);
}

std::int64_t SliceScheduler::get_next_slice() const {
  const auto* first_job = queues_.find_first_new_job();
  return std::min({get_next_unstarted_slice(), router_.find_first_delegated_slice(),
                   first_job != nullptr ? first_job->first : kStreamLimit});
}

std::int64_t SliceScheduler::get_oldest_used_slice() const {
  const auto& jobs = queues_.get_running_jobs();
  return std::min(first_retained_slice_, jobs.empty() ? kStreamLimit : jobs.begin()->first);
}

const MergerStatus& SliceScheduler::update_status() {
  ++status_.heartbeat_count;
  status_.next_slice = get_next_slice();
  status_.reachable_source_count = sources_.get_reachable_count();
  status_.is_finished = is_finished();
  status_.first_pending_slice = find_first_pending_slice();
  status_.running_slices.clear();
  for (const auto& [slice, job] : queues_.get_running_jobs()) {
    if (job.kind == QueueKind::kNew) {
      status_.running_slices.push_back({.slice_index = slice});
    }
  }
  const bool is_withholding = withheld_end_ > status_.first_slice;
  status_.next_unstarted_slice = is_withholding ? status_.first_slice : get_next_unstarted_slice();
  status_.is_accepting = !is_withholding && queues_.get_queue(QueueKind::kNew).is_empty() &&
                         status_.running_slices.size() < options_.max_new_job_count;
  status_.delegated_slices = router_.list_delegated_slices();
  status_.unavailable_mergers = peers_.list_unavailable_mergers();
  return status_;
}

std::int64_t SliceScheduler::find_first_pending_slice() const {
  if (withheld_end_ > status_.first_slice || unlocated_slices_.begin < unlocated_slices_.end) {
    return status_.first_slice;
  }
  const auto& jobs = queues_.get_running_jobs();
  std::int64_t first_slice =
      std::min({jobs.empty() ? kStreamLimit : jobs.begin()->first,
                router_.find_first_delegated_slice(), sources_.find_first_pending_slice(),
                retried_slices_.find_first_slice().value_or(kStreamLimit),
                unlisted_slices_.find_first_slice().value_or(kStreamLimit)});
  for (const QueueKind kind : queues_.list_kinds()) {
    first_slice =
        std::min(first_slice, queues_.get_queue(kind).find_first_slice().value_or(kStreamLimit));
  }
  return first_slice;
}

bool SliceScheduler::is_finished() const {
  return queues_.get_released_slices().end >= options_.slices.end &&
         find_first_pending_slice() == kStreamLimit && peers_.have_all_finished();
}

bool SliceScheduler::has_checked_all_slices() const {
  return now_ns_ && count_queued_slices(JobKind::kCheck) == 0 && peers_.have_all_answered();
}

std::int64_t SliceScheduler::count_queued_slices(JobKind kind) const {
  auto count = static_cast<std::int64_t>(count_running_jobs(kind));
  for (const QueueKind queue_kind : queues_.list_kinds()) {
    count += get_job_kind(queue_kind) == kind ? queues_.get_queue(queue_kind).count_slices() : 0;
  }
  if (kind == JobKind::kNew) {
    count += router_.count_delegated_slices();
  } else if (kind == JobKind::kCheck) {
    count += retried_slices_.count_slices() +
             std::max<std::int64_t>(withheld_end_ - status_.first_slice, 0) +
             std::max<std::int64_t>(unlocated_slices_.end - unlocated_slices_.begin, 0);
  }
  return count;
}

}  // namespace curlew
