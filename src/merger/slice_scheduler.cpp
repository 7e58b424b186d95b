#include "merger/slice_scheduler.h"

#include <algorithm>

#include "merger/slice_membership.h"

namespace curlew {
namespace {

constexpr std::int64_t kSecondNs = 1'000'000'000;
constexpr std::int64_t kMaxTimeStepNs = kSecondNs / 2;
constexpr std::int64_t kMinRetryDelayNs = kSecondNs / 4;
constexpr std::int64_t kMaxRetryDelayNs = 8 * kSecondNs;
constexpr std::int64_t kPeerRetryDelayNs = 2 * kSecondNs;
constexpr std::int64_t kMaxPartialRetryDelayNs = 300 * kSecondNs;
constexpr std::int64_t kIdlePollIntervalNs = 3 * kSecondNs;
constexpr std::int64_t kBusyPollIntervalNs = 15 * kSecondNs;
constexpr std::int64_t kMinPollIntervalNs = kSecondNs / 4;
constexpr std::int64_t kMaxWaitingPollRate = 1000;  ///< Listings a second.
/// A slice that is older than this at the start of its job is late. It exceeds a takeover's delay.
constexpr std::int64_t kMaxLiveAgeNs = 4 * kSecondNs;
/// A source is catching up while slices wait for it, and its watermark has risen within this time.
constexpr std::int64_t kMaxAdvanceIntervalNs = 8 * kSecondNs;
/// A source that lags by more than this, or than half of the retention, defers no revision.
constexpr std::int64_t kMaxDeferralNs = 300 * kSecondNs;
/// A peer that has heartbeats loses its slices after this many takeover timeouts without progress.
constexpr std::int64_t kStallTimeoutFactor = 5;

}  // namespace

std::uint32_t get_preferred_merger(std::int64_t slice_index, std::uint32_t rank,
                                   std::uint32_t merger_count) {
  const std::int64_t offset =
      rank == 0 ? 0 : 1 + (slice_index / merger_count + rank - 1) % (merger_count - 1);
  return static_cast<std::uint32_t>((slice_index + offset) % merger_count);
}

SliceScheduler::SliceScheduler(const SchedulerOptions& options, std::size_t source_count)
    : options_(options),
      status_{.grid = options.grid,
              .merger_index = options.merger_index,
              .merger_count = options.merger_count,
              .run_id = options.run_id,
              .first_slice = options.slices.begin,
              .copy_count = options.copy_count},
      peers_(options.merger_count),
      sources_(source_count) {}

void SliceScheduler::set_table(std::shared_ptr<const SourceTable> table, bool has_new_edit) {
  table_ = std::move(table);
  if (has_new_edit) {
    ++edit_count_;
    get_queue(JobKind::kCheck).insert_range(get_released_slices());
    // The checks find the slices that still wait.
    unlisted_slices_.erase_range({0, kStreamLimit});
    for (SourceProgress& source : sources_) {
      source.waiting_slices.erase_range({0, kStreamLimit});
    }
  }
}

void SliceScheduler::set_source_end(std::size_t source_index, std::int64_t end_ns) {
  sources_[source_index].end_ns = end_ns;
}

void SliceScheduler::withhold_slices(std::int64_t end_slice) {
  if (const std::int64_t previous_end = std::exchange(withheld_end_, end_slice);
      end_slice < previous_end && now_ns_) {
    get_queue(JobKind::kNew).insert_range({start_slice_, std::min(previous_end, released_end_)});
    get_queue(JobKind::kCheck).insert_range(get_released_slices());
  }
}

std::int64_t SliceScheduler::examine_watermarks(std::int64_t now_ns) {
  std::int64_t max_watermark_ns = options_.grid.get_interval(status_.first_slice).begin_ns;
  std::vector<std::int64_t> watermarks_ns;
  for (const SourceProgress& source : sources_) {
    if (source.listing && source.listing->watermark_ns > 0) {
      max_watermark_ns = std::clamp(source.listing->watermark_ns, max_watermark_ns, kStreamLimit);
      // The server of a removed host may keep serving its last listing.
      if (source.is_reachable && source.end_ns > now_ns && options_.retention_ns != kStreamLimit) {
        watermarks_ns.push_back(source.listing->watermark_ns);
      }
    }
  }
  if (!watermarks_ns.empty()) {
    const auto median = watermarks_ns.begin() + std::ssize(watermarks_ns) / 2;
    std::ranges::nth_element(watermarks_ns, median);
    first_retained_slice_ =
        std::max(first_retained_slice_,
                 options_.grid.get_slice_index(std::min(now_ns, *median) - options_.retention_ns));
  }
  return max_watermark_ns;
}

SliceRange SliceScheduler::get_released_slices() const {
  return {status_.first_slice, released_end_};
}

std::int64_t SliceScheduler::count_recent_slices() const {
  return 2 * options_.takeover_timeout_ns / options_.grid.length_ns + 1;
}

void SliceScheduler::begin_run() {
  // While this merger was down, its peers have taken over its slices, except the most recent ones.
  std::optional<std::int64_t> peer_slice;
  for (const Peer& peer : peers_) {
    if (peer.status) {
      peer_slice = std::min(peer_slice.value_or(kStreamLimit), peer.status->next_slice);
    }
  }
  start_slice_ =
      std::min(options_.slices.end, std::max({status_.first_slice, options_.resumed_slice,
                                              peer_slice.value_or(0) - count_recent_slices()}));
  released_end_ = start_slice_;
  get_queue(JobKind::kCheck).insert_range(get_released_slices());
}

void SliceScheduler::advance_time(std::int64_t now_ns) {
  const SliceGrid& grid = options_.grid;
  if (!now_ns_) {
    begin_run();
  }
  elapsed_ns_ += std::clamp<std::int64_t>(now_ns - now_ns_.value_or(now_ns), 0, kMaxTimeStepNs);
  now_ns_ = now_ns;
  const std::int64_t max_watermark_ns = examine_watermarks(now_ns);
  status_.first_slice = std::max(status_.first_slice, first_retained_slice_);
  const std::int64_t due_ns =
      std::min(now_ns - options_.start_delay_ns, max_watermark_ns + kMaxClockLeadNs);
  const std::int64_t due_end = std::min(
      grid.get_slice_index(due_ns - due_ns % options_.watermark_step_ns), options_.slices.end);
  get_queue(JobKind::kNew).insert_range({released_end_, due_end});
  released_end_ = std::max(released_end_, due_end);
  update_availability();
  first_deferred_slice_ = find_first_deferred_slice();
  unlisted_slices_.erase_range({0, status_.first_slice});
  for (SourceProgress& source : sources_) {
    if (!source.waiting_slices.is_empty()) {
      release_waiting_slices(source, now_ns);
    }
  }
  if (elapsed_ns_ >= retry_time_ns_) {
    retried_slices_.move_prefix(kStreamLimit, get_queue(JobKind::kCheck));
    retry_time_ns_ = elapsed_ns_ + kPeerRetryDelayNs;
  }
}

std::int64_t SliceScheduler::find_first_deferred_slice() const {
  const std::int64_t max_lag_ns = std::min(kMaxDeferralNs, options_.retention_ns / 2);
  std::int64_t watermark_ns = kStreamLimit;
  for (const SourceProgress& source : sources_) {
    if (!source.waiting_slices.is_empty() &&
        elapsed_ns_ - source.advance_time_ns < kMaxAdvanceIntervalNs &&
        source.listing->watermark_ns > *now_ns_ - max_lag_ns) {
      watermark_ns = std::min(watermark_ns, source.listing->watermark_ns);
    }
  }
  return options_.grid.get_slice_index(watermark_ns);
}

void SliceScheduler::update_availability() {
  const std::int64_t own_next_slice = get_next_slice();
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    Peer& peer = peers_[index];
    const std::int64_t next_slice = peer.status ? peer.status->next_slice : start_slice_;
    if (next_slice >= own_next_slice) {
      peer.progress_time_ns = elapsed_ns_;
    }
    const bool is_available =
        index == options_.merger_index ||
        (elapsed_ns_ - peer.heartbeat_time_ns <= options_.takeover_timeout_ns &&
         elapsed_ns_ - peer.progress_time_ns <= kStallTimeoutFactor * options_.takeover_timeout_ns);
    if (std::exchange(peer.is_available, is_available) != is_available) {
      get_queue(JobKind::kCheck).insert_range(get_released_slices());
      if (!is_available) {
        // Its latest slices may have no copy yet, and readers wait for them first.
        get_queue(JobKind::kNew)
            .insert_range(
                {std::max(next_slice - count_recent_slices(), start_slice_), released_end_});
      }
    }
  }
}

void SliceScheduler::observe_peer(std::size_t merger_index, const MergerStatus* status,
                                  bool has_run) {
  Peer& peer = peers_[merger_index];
  peer.has_run = has_run;
  const bool was_reachable = std::exchange(peer.is_reachable, status != nullptr);
  if (status == nullptr) {
    return;
  }
  // A merger with an empty disk thus learns where the stream starts.
  if (const std::int64_t first_slice = std::max(status->first_slice, first_retained_slice_);
      first_slice < status_.first_slice) {
    get_queue(JobKind::kCheck)
        .insert_range({first_slice, std::min(status_.first_slice, released_end_)});
    status_.first_slice = first_slice;
  }
  // Jobs have ignored the revisions of an unreachable peer.
  const bool is_continuous = was_reachable && peer.status->run_id == status->run_id;
  status->list_changes(is_continuous ? peer.status : std::nullopt,
                       get_queue(is_continuous ? JobKind::kRevision : JobKind::kCheck),
                       get_released_slices());
  const bool has_heartbeat = !peer.status || peer.status->run_id != status->run_id ||
                             peer.status->heartbeat_count != status->heartbeat_count;
  // A peer that is cut off from most sources would seal its slices without them.
  const bool is_connected = 2 * status->reachable_source_count >= status_.reachable_source_count;
  const bool has_finished = status->is_finished && status->next_slice >= options_.slices.end;
  if (((has_heartbeat && is_connected) || has_finished) && is_compatible(merger_index, *status)) {
    peer.heartbeat_time_ns = elapsed_ns_;
  }
  if (!peer.status || status->next_slice > peer.status->next_slice) {
    peer.progress_time_ns = elapsed_ns_;
  }
  peer.status = *status;
}

void SliceScheduler::observe_source(std::size_t source_index, const SourceListing* listing) {
  SourceProgress& source = sources_[source_index];
  source.contact_time_ns = elapsed_ns_;
  status_.reachable_source_count += (listing != nullptr ? 1 : 0) - (source.is_reachable ? 1 : 0);
  const bool was_reachable = std::exchange(source.is_reachable, listing != nullptr);
  if (listing == nullptr) {
    return;
  }
  const SourceListing* previous = source.listing.get();
  if (previous == nullptr || previous->version.index_id != listing->version.index_id) {
    get_queue(JobKind::kCheck).insert_range(get_released_slices());
  } else if (std::pair(listing->version.late_change_count, listing->watermark_ns) <
             std::pair(previous->version.late_change_count, previous->watermark_ns)) {
    return;  // A concurrent request has overtaken this one.
  } else {
    queue_unannounced_changes(source, *listing, was_reachable);
    for (const LateChange& change : listing->late_changes) {
      if (change.number > previous->version.late_change_count) {
        const SliceRange slices = options_.grid.get_slices(change.interval);
        get_queue(JobKind::kRevision)
            .insert_range({slices.begin, std::min(slices.end, released_end_)});
      }
    }
  }
  if (previous == nullptr || listing->watermark_ns > previous->watermark_ns) {
    source.advance_time_ns = elapsed_ns_;
  }
  auto summary = std::make_shared<SourceListing>();
  summary->version = listing->version;
  summary->watermark_ns = listing->watermark_ns;
  summary->max_time_ns = listing->max_time_ns;
  summary->late_changes = listing->late_changes;
  summary->boots = listing->boots;
  summary->unproved_gaps = listing->unproved_gaps;
  source.listing = std::move(summary);
}

void SliceScheduler::queue_unannounced_changes(const SourceProgress& source,
                                               const SourceListing& listing, bool was_reachable) {
  const SourceListing& previous = *source.listing;
  const auto queue_interval = [this](const StreamInterval& interval) {
    const SliceRange slices = options_.grid.get_slices(interval);
    get_queue(JobKind::kRevision).insert_range({slices.begin, std::min(slices.end, released_end_)});
  };
  // No slice waits for events after the source's `to`.
  if (const StreamInterval overrun{
          was_reachable ? std::max(source.end_ns, previous.watermark_ns) : source.end_ns,
          get_event_end_ns(listing)};
      overrun.begin_ns < overrun.end_ns &&
      (!was_reachable || listing.watermark_ns != previous.watermark_ns)) {
    queue_interval(overrun);
  }
  for (const StreamInterval& gap : previous.unproved_gaps) {
    if (std::ranges::count(listing.unproved_gaps, gap) == 0) {
      queue_interval(gap);
    }
  }
}

void SliceScheduler::release_waiting_slices(SourceProgress& source, std::int64_t now_ns) {
  source.waiting_slices.erase_range({0, status_.first_slice});
  if (!source.is_reachable || elapsed_ns_ < source.retry_time_ns) {
    return;
  }
  const std::int64_t watermark_ns =
      std::clamp<std::int64_t>(source.listing->watermark_ns, 0, kStreamLimit);
  std::int64_t end_slice = options_.grid.get_slice_index(watermark_ns);
  // One hung writer stops its host's watermark. The host's other events are merged ever more
  // rarely.
  if (elapsed_ns_ >= source.partial_retry_time_ns) {
    end_slice = std::max(end_slice, options_.grid.get_slice_index(source.listing->max_time_ns) + 1);
    source.partial_retry_time_ns =
        elapsed_ns_ + std::clamp(now_ns - watermark_ns, kMaxRetryDelayNs, kMaxPartialRetryDelayNs);
  }
  if (source.waiting_slices.move_prefix(std::min(end_slice, first_deferred_slice_),
                                        get_queue(JobKind::kRevision))) {
    source.retry_time_ns = elapsed_ns_ + source.retry_delay_ns;
  }
}

std::vector<std::size_t> SliceScheduler::list_sources_to_poll() const {
  // Each new slice lists all sources, and a listing costs as much as merging 3,000 events.
  const bool has_new_slices = get_next_slice() < options_.slices.end;
  const std::int64_t idle_interval_ns = has_new_slices ? kBusyPollIntervalNs : kIdlePollIntervalNs;
  const std::int64_t waiting_count = std::ranges::count_if(
      sources_, [](const SourceProgress& source) { return !source.waiting_slices.is_empty(); });
  const std::int64_t waiting_interval_ns =
      std::max(kMinPollIntervalNs, waiting_count * kSecondNs / kMaxWaitingPollRate);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const SourceProgress& source = sources_[index];
    if (elapsed_ns_ - source.contact_time_ns >=
        (source.waiting_slices.is_empty() ? idle_interval_ns : waiting_interval_ns)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::uint32_t SliceScheduler::get_rank(std::int64_t slice_index) const {
  std::uint32_t available_count = 0;
  for (std::uint32_t rank = 0;; ++rank) {
    const std::uint32_t index = get_preferred_merger(slice_index, rank, options_.merger_count);
    if (index == options_.merger_index) {
      return available_count;
    }
    available_count += peers_[index].is_available ? 1 : 0;
  }
}

// A recent slice is the most likely to need its check. Every second turn continues a descending
// sweep instead, which reaches the old ones however often all slices are queued again.
std::int64_t SliceScheduler::choose_checked_slice() {
  const auto& ranges = get_queue(JobKind::kCheck).get_ranges();
  const std::int64_t newest_slice = ranges.rbegin()->second - 1;
  is_sweep_turn_ = !is_sweep_turn_;
  if (!is_sweep_turn_) {
    return newest_slice;
  }
  const auto next = ranges.lower_bound(swept_slice_);
  swept_slice_ =
      next == ranges.begin() ? newest_slice : std::min(std::prev(next)->second, swept_slice_) - 1;
  return swept_slice_;
}

std::optional<std::int64_t> SliceScheduler::take_slice(JobKind kind) {
  SliceSet& queue = get_queue(kind);
  queue.erase_range({0, std::max(status_.first_slice, withheld_end_)});
  std::vector<std::int64_t> running_slices;
  std::optional<std::int64_t> taken_slice;
  while (!taken_slice && !queue.is_empty()) {
    const std::int64_t slice =
        kind == JobKind::kCheck ? choose_checked_slice() : queue.get_ranges().begin()->first;
    queue.erase_range({slice, slice + 1});
    const std::uint32_t rank = get_rank(slice);
    if (running_jobs_.contains(slice)) {
      running_slices.push_back(slice);
    } else if (rank < (kind == JobKind::kNew ? 1 : options_.copy_count)) {
      taken_slice = slice;
    } else if (rank < options_.copy_count) {
      // The owner may have stored it before it was due here.
      get_queue(JobKind::kRevision).insert_range({slice, slice + 1});
    }
  }
  for (const std::int64_t slice : running_slices) {
    queue.insert_range({slice, slice + 1});
  }
  return taken_slice;
}

std::optional<SliceJob> SliceScheduler::start_job() {
  const std::size_t background_count = running_jobs_.size() - count_running_jobs(JobKind::kNew);
  for (const JobKind kind : {JobKind::kNew, JobKind::kCheck, JobKind::kRevision}) {
    // Checks can last long, so they take one core at most. They must not wait for the revisions to
    // end, because after a restart only a check finds the sealed slice for which readers wait.
    if ((kind != JobKind::kNew && background_count >= options_.max_background_job_count) ||
        (kind == JobKind::kCheck && count_running_jobs(kind) != 0)) {
      continue;
    }
    const std::optional<std::int64_t> slice = take_slice(kind);
    if (!slice) {
      continue;
    }
    // The job sees everything that has been reported so far.
    for (SliceSet& queue : queues_) {
      queue.erase_range({*slice, *slice + 1});
    }
    running_jobs_.emplace(*slice, kind);
    SliceJob job{.slice_index = *slice,
                 .interval = options_.grid.get_interval(*slice),
                 .kind = kind,
                 .is_owner = get_rank(*slice) == 0,
                 .is_revision_deferred = *slice >= first_deferred_slice_,
                 .table = table_,
                 .edit_count = edit_count_};
    // Waiting is cheaper than merging the slice twice, and adds little to the delay of a late one.
    job.max_extension_ns =
        std::max<std::int64_t>(now_ns_.value_or(0) - job.interval.end_ns - kMaxLiveAgeNs, 0) / 2;
    const bool is_live = kind == JobKind::kNew && job.max_extension_ns == 0;
    for (std::size_t index = 0; job.is_owner && index < sources_.size(); ++index) {
      const SourceProgress& source = sources_[index];
      job.sources.push_back({source.listing, is_live && source.is_slow, source.is_reachable});
    }
    return job;
  }
  return std::nullopt;
}

void SliceScheduler::finish_job(const SliceJob& job, const SliceOutcome& outcome) {
  const SliceRange slice{job.slice_index, job.slice_index + 1};
  running_jobs_.erase(job.slice_index);
  if (outcome.stored_manifest) {
    status_.add_change(job.slice_index);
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
  for (const SourceOutcome& result : outcome.sources) {
    SourceProgress& source = sources_[result.source_index];
    if (is_current &&
        (!result.version ||
         (source.listing && has_changed(*source.listing, *result.version, job.interval)))) {
      if (source.waiting_slices.is_empty()) {
        source.partial_retry_time_ns =
            std::max(source.partial_retry_time_ns, elapsed_ns_ + kMaxRetryDelayNs);
      }
      source.waiting_slices.insert_range(slice);
    }
    if (!result.was_contacted) {
      continue;
    }
    source.is_slow = result.has_timed_out;
    if (result.error.empty()) {
      source.retry_delay_ns = job.kind == JobKind::kNew ? source.retry_delay_ns : 0;
    } else if (source.is_reachable) {
      source.retry_delay_ns =
          std::clamp(2 * source.retry_delay_ns, kMinRetryDelayNs, kMaxRetryDelayNs);
      source.retry_time_ns = std::max(source.retry_time_ns, elapsed_ns_ + kMinRetryDelayNs);
    }
  }
  first_deferred_slice_ = find_first_deferred_slice();
}

std::size_t SliceScheduler::count_running_jobs(JobKind kind) const {
  return std::ranges::count_if(running_jobs_,
                               [kind](const auto& job) { return job.second == kind; });
}

std::int64_t SliceScheduler::get_next_slice() const {
  const auto& queued_ranges = queues_[static_cast<int>(JobKind::kNew)].get_ranges();
  std::int64_t next_slice = queued_ranges.empty() ? released_end_ : queued_ranges.begin()->first;
  for (const auto& [slice, kind] : running_jobs_) {
    next_slice = kind == JobKind::kNew ? std::min(next_slice, slice) : next_slice;
  }
  return next_slice;
}

std::int64_t SliceScheduler::get_oldest_used_slice() const {
  return std::min(first_retained_slice_,
                  running_jobs_.empty() ? kStreamLimit : running_jobs_.begin()->first);
}

const MergerStatus& SliceScheduler::update_status() {
  ++status_.heartbeat_count;
  status_.next_slice = get_next_slice();
  status_.is_finished = is_finished();
  status_.first_pending_slice = find_first_pending_slice();
  return status_;
}

std::int64_t SliceScheduler::find_first_pending_slice() const {
  std::int64_t first_slice = running_jobs_.empty() ? kStreamLimit : running_jobs_.begin()->first;
  const auto add_slices = [&first_slice](const SliceSet& slices) {
    if (!slices.is_empty()) {
      first_slice = std::min(first_slice, slices.get_ranges().begin()->first);
    }
  };
  std::ranges::for_each(queues_, add_slices);
  std::ranges::for_each(sources_, add_slices, &SourceProgress::waiting_slices);
  add_slices(retried_slices_);
  add_slices(unlisted_slices_);
  return withheld_end_ > status_.first_slice ? status_.first_slice : first_slice;
}

bool SliceScheduler::is_finished() const {
  const auto has_finished = [this](const Peer& peer) {
    return &peer == &peers_[options_.merger_index] || !peer.is_available ||
           (peer.status && peer.status->next_slice >= options_.slices.end &&
            peer.status->first_pending_slice >= options_.slices.end);
  };
  return released_end_ >= options_.slices.end && find_first_pending_slice() == kStreamLimit &&
         std::ranges::all_of(peers_, has_finished);
}

bool SliceScheduler::has_checked_all_slices() const {
  const auto has_answered = [this](const Peer& peer) {
    return &peer == &peers_[options_.merger_index] || peer.is_reachable || !peer.has_run;
  };
  return now_ns_ && count_queued_slices(JobKind::kCheck) == 0 &&
         std::ranges::all_of(peers_, has_answered);
}

std::int64_t SliceScheduler::count_queued_slices(JobKind kind) const {
  std::int64_t count = queues_[static_cast<int>(kind)].count_slices() +
                       static_cast<std::int64_t>(count_running_jobs(kind));
  if (kind == JobKind::kCheck) {
    count += retried_slices_.count_slices() +
             std::max<std::int64_t>(withheld_end_ - status_.first_slice, 0);
  }
  return count;
}

}  // namespace curlew
