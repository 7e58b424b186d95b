#include "merger/source_tracker.h"

#include <algorithm>

#include "merger/slice_membership.h"

namespace curlew {
namespace {

constexpr std::int64_t kSecondNs = 1'000'000'000;
constexpr std::int64_t kMinRetryDelayNs = kSecondNs / 4;
constexpr std::int64_t kMinPartialRetryDelayNs = 8 * kSecondNs;
constexpr std::int64_t kMaxPartialRetryDelayNs = 300 * kSecondNs;
constexpr std::int64_t kIdlePollIntervalNs = 3 * kSecondNs;
constexpr std::int64_t kBusyPollIntervalNs = 15 * kSecondNs;
constexpr std::int64_t kMinPollIntervalNs = kSecondNs / 4;
constexpr std::int64_t kMaxWaitingPollRate = 1000;  ///< Listings a second.
/// A source is catching up while slices wait for it, and its watermark has risen within this time.
constexpr std::int64_t kMaxAdvanceIntervalNs = 8 * kSecondNs;
/// A source that lags by more than this, or than half of the retention, defers no revision.
constexpr std::int64_t kMaxDeferralNs = 300 * kSecondNs;

std::optional<ListingPosition> get_position(const SourceProgress& source) {
  if (!source.listing) {
    return source.resumed_position;
  }
  return {{source.listing->version, source.listing->watermark_ns, source.listing->begin_ns,
           source.listing->unproved_gaps}};
}

std::shared_ptr<const SourceListing> summarize_listing(const SourceListing& listing) {
  auto summary = std::make_shared<SourceListing>();
  summary->version = listing.version;
  summary->watermark_ns = listing.watermark_ns;
  summary->max_time_ns = listing.max_time_ns;
  summary->late_changes = listing.late_changes;
  summary->begin_ns = listing.begin_ns;
  summary->boots = listing.boots;
  summary->unproved_gaps = listing.unproved_gaps;
  return summary;
}

}  // namespace

std::int64_t SourceProgress::find_first_waiting_slice() const {
  return std::min(waiting_slices.find_first_slice().value_or(kStreamLimit),
                  failed_slices.get_slices().find_first_slice().value_or(kStreamLimit));
}

void SourceTracker::resume_sources(std::span<const SourceCheckpoint> checkpoints,
                                   std::int64_t end_slice) {
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    SourceProgress& source = sources_[index];
    source.resumed_position = checkpoints[index].position;
    source.waiting_slices.insert_slices(checkpoints[index].waiting_slices);
    source.resumed_slices.insert_slices(checkpoints[index].unverified_slices);
    source.waiting_slices.erase_range({end_slice, kStreamLimit});
    source.partial_begin_slice = checkpoints[index].partial_begin_slice;
  }
}

std::vector<SourceCheckpoint> SourceTracker::make_checkpoints() const {
  std::vector<SourceCheckpoint> checkpoints;
  checkpoints.reserve(sources_.size());
  for (const SourceProgress& source : sources_) {
    SourceCheckpoint& checkpoint = checkpoints.emplace_back(
        SourceCheckpoint{get_position(source), source.waiting_slices, source.unverified_slices,
                         source.partial_begin_slice});
    checkpoint.waiting_slices.insert_slices(source.failed_slices.get_slices());
    if (source.resumed_position) {
      checkpoint.unverified_slices.insert_slices(source.resumed_slices);
      checkpoint.unverified_slices.insert_slices(updated_slices_);
    }
  }
  return checkpoints;
}

void SourceTracker::clear_waiting_slices() {
  for (SourceProgress& source : sources_) {
    source.waiting_slices.clear();
    source.unverified_slices.clear();
    source.failed_slices = {};
  }
}

void SourceTracker::advance_time(std::int64_t now_ns, std::int64_t elapsed_ns,
                                 SliceQueues& queues) {
  now_ns_ = now_ns;
  elapsed_ns_ = elapsed_ns;
  first_deferred_slice_ = find_first_deferred_slice();
  const SliceRange expired_slices{0, queues.get_released_slices().begin};
  for (SourceProgress& source : sources_) {
    if (!source.has_waiting_slices() && source.unverified_slices.is_empty()) {
      continue;
    }
    source.waiting_slices.erase_range(expired_slices);
    source.unverified_slices.erase_range(expired_slices);
    source.failed_slices.erase_range(expired_slices);
    if (source.is_reachable) {
      source.unverified_slices.move_prefix(kStreamLimit, queues.get_queue(QueueKind::kCheck));
      source.failed_slices.queue_retries(elapsed_ns, options_.merger_count, queues);
      release_waiting_slices(source, queues);
    }
  }
}

std::int64_t SourceTracker::find_first_deferred_slice() const {
  const std::int64_t max_lag_ns = std::min(kMaxDeferralNs, options_.retention_ns / 2);
  std::int64_t watermark_ns = kStreamLimit;
  for (const SourceProgress& source : sources_) {
    if (!source.waiting_slices.is_empty() &&
        elapsed_ns_ - source.advance_time_ns < kMaxAdvanceIntervalNs &&
        source.listing->watermark_ns > now_ns_ - max_lag_ns) {
      watermark_ns = std::min(watermark_ns, source.listing->watermark_ns);
    }
  }
  return options_.grid.get_slice_index(watermark_ns);
}

void SourceTracker::release_waiting_slices(SourceProgress& source, SliceQueues& queues) const {
  if (source.waiting_slices.is_empty() || elapsed_ns_ < source.retry_time_ns) {
    return;
  }
  const SliceGrid& grid = options_.grid;
  const std::int64_t watermark_ns =
      std::clamp<std::int64_t>(source.listing->watermark_ns, 0, kStreamLimit);
  source.waiting_slices.move_prefix(
      std::min(grid.get_slice_index(watermark_ns), first_deferred_slice_),
      queues.get_queue(QueueKind::kAwaited));
  // One hung writer stops its host's watermark. The host's other events are merged ever more
  // rarely, and each pass starts shortly before the end of the previous one.
  if (elapsed_ns_ >= source.partial_retry_time_ns) {
    const std::int64_t end_slice =
        std::min({grid.get_slice_index(source.listing->max_time_ns) + 1, first_deferred_slice_,
                  queues.get_released_slices().end});
    source.waiting_slices.move_range({source.partial_begin_slice, end_slice},
                                     queues.get_queue(QueueKind::kLate));
    source.partial_begin_slice = end_slice - kMaxPartialRetryDelayNs / grid.length_ns - 1;
    source.partial_retry_time_ns =
        elapsed_ns_ +
        std::clamp(now_ns_ - watermark_ns, kMinPartialRetryDelayNs, kMaxPartialRetryDelayNs);
  }
}

void SourceTracker::observe_source(std::size_t index, const SourceListing* listing,
                                   SliceQueues& queues) {
  SourceProgress& source = sources_[index];
  source.contact_time_ns = elapsed_ns_;
  reachable_count_ += (listing != nullptr ? 1 : 0) - (source.is_reachable ? 1 : 0);
  const bool was_reachable = std::exchange(source.is_reachable, listing != nullptr);
  if (listing == nullptr) {
    return;
  }
  const std::optional<ListingPosition> previous = get_position(source);
  const bool is_same_index = previous && previous->version.index_id == listing->version.index_id;
  const bool is_older =
      is_same_index && std::pair(listing->version.late_change_count, listing->watermark_ns) <
                           std::pair(previous->version.late_change_count, previous->watermark_ns);
  if (is_older && source.listing) {
    return;  // A concurrent request has overtaken this one.
  }
  if (!previous || is_older) {
    queues.add_all_slices(QueueKind::kCheck);
  } else if (!is_same_index) {
    // It adds nothing to the earlier slices, apart from a gap to those that wait for the source.
    queues.add_range(QueueKind::kCheck,
                     {options_.grid.get_slice_index(listing->begin_ns), kStreamLimit});
  } else {
    // A new index may still be reading old files.
    if (listing->begin_ns < previous->begin_ns) {
      queues.add_range(QueueKind::kCheck,
                       options_.grid.get_slices({listing->begin_ns, previous->begin_ns}));
    }
    queue_changes(source, *previous, *listing, was_reachable, queues);
  }
  if (std::exchange(source.resumed_position, std::nullopt)) {
    queues.add_slices(QueueKind::kCheck, source.resumed_slices);
    queues.add_slices(QueueKind::kCheck, updated_slices_);
    for (const auto& [slice, job] : queues.get_running_jobs()) {
      queues.add_range(QueueKind::kCheck, {slice, slice + 1});
    }
  }
  if (!source.listing || listing->watermark_ns > source.listing->watermark_ns) {
    source.advance_time_ns = elapsed_ns_;
  }
  source.listing = summarize_listing(*listing);
}

void SourceTracker::queue_changes(const SourceProgress& source, const ListingPosition& previous,
                                  const SourceListing& listing, bool was_reachable,
                                  SliceQueues& queues) const {
  const auto queue_interval = [&](const StreamInterval& interval) {
    queues.add_range(QueueKind::kLate, options_.grid.get_slices(interval));
  };
  for (const LateChange& change : listing.late_changes) {
    if (change.number > previous.version.late_change_count) {
      queue_interval(change.interval);
    }
  }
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

void SourceTracker::observe_job(const SliceJob& job, QueueKind kind, const SliceOutcome& outcome,
                                bool is_current) {
  if (job.is_owner) {
    updated_slices_.insert_range({job.slice_index, job.slice_index + 1});
  }
  for (const SourceOutcome& result : outcome.sources) {
    SourceProgress& source = sources_[result.source_index];
    if (is_current &&
        (!result.version ||
         (source.listing && has_changed(*source.listing, *result.version, job.interval)))) {
      record_wait(source, job, kind, result);
    }
    if (!result.was_contacted) {
      continue;
    }
    source.is_slow = result.has_timed_out;
    if (kind == QueueKind::kRetry && (result.error.empty() || outcome.stored_manifest)) {
      source.failed_slices.observe_progress(job.slice_index);
    }
    if (result.error.empty()) {
      source.is_failing = source.is_failing && kind == QueueKind::kNew;
    } else if (source.is_reachable) {
      source.is_failing = true;
      if (source.retry_time_ns <= elapsed_ns_) {
        source.retry_time_ns = elapsed_ns_ + kMinRetryDelayNs;
      }
    }
  }
  first_deferred_slice_ = find_first_deferred_slice();
}

void SourceTracker::record_wait(SourceProgress& source, const SliceJob& job, QueueKind kind,
                                const SourceOutcome& result) const {
  const SliceRange slice{job.slice_index, job.slice_index + 1};
  if (source.is_reachable && !result.error.empty() && kind != QueueKind::kNew) {
    source.failed_slices.add_slice(job.slice_index, kind == QueueKind::kRetry);
  } else if (!source.is_reachable && result.is_complete && kind != QueueKind::kLate) {
    source.unverified_slices.insert_range(slice);
  } else {
    if (source.waiting_slices.is_empty()) {
      source.partial_retry_time_ns =
          std::max(source.partial_retry_time_ns, elapsed_ns_ + kMinPartialRetryDelayNs);
    }
    source.waiting_slices.insert_range(slice);
  }
}

std::vector<std::size_t> SourceTracker::list_sources_to_poll(bool has_new_slices) const {
  // Each new slice lists all sources, and a listing costs as much as merging 3,000 events.
  const std::int64_t idle_interval_ns = has_new_slices ? kBusyPollIntervalNs : kIdlePollIntervalNs;
  const std::int64_t waiting_count =
      std::ranges::count_if(sources_, &SourceProgress::has_waiting_slices);
  const std::int64_t waiting_interval_ns =
      std::max(kMinPollIntervalNs, waiting_count * kSecondNs / kMaxWaitingPollRate);
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    const SourceProgress& source = sources_[index];
    if (elapsed_ns_ - source.contact_time_ns >=
        (source.has_waiting_slices() ? waiting_interval_ns : idle_interval_ns)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::int64_t SourceTracker::find_first_pending_slice() const {
  std::int64_t first_slice = kStreamLimit;
  for (const SourceProgress& source : sources_) {
    first_slice = std::min({first_slice, source.find_first_waiting_slice(),
                            source.unverified_slices.find_first_slice().value_or(kStreamLimit)});
  }
  return first_slice;
}

std::int64_t SourceTracker::find_max_watermark() const {
  std::int64_t watermark_ns = 0;
  for (const SourceProgress& source : sources_) {
    watermark_ns = std::max(watermark_ns, source.listing ? source.listing->watermark_ns : 0);
  }
  return std::min(watermark_ns, kStreamLimit);
}

std::optional<std::int64_t> SourceTracker::find_median_watermark(std::int64_t now_ns) const {
  std::vector<std::int64_t> watermarks_ns;
  for (const SourceProgress& source : sources_) {
    // The server of a removed host may keep serving its last listing.
    if (source.is_reachable && source.listing->watermark_ns > 0 && source.end_ns > now_ns) {
      watermarks_ns.push_back(source.listing->watermark_ns);
    }
  }
  if (watermarks_ns.empty()) {
    return std::nullopt;
  }
  const auto median = watermarks_ns.begin() + std::ssize(watermarks_ns) / 2;
  std::ranges::nth_element(watermarks_ns, median);
  return *median;
}

}  // namespace curlew
