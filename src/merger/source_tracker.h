#pragma once

#include "merger/failed_slices.h"
#include "merger/scheduler_checkpoint.h"
#include "merger/scheduler_options.h"

// Invariant: sources that lag by under five minutes cause one revision of a slice together. It is
// deferred until each of them has passed the slice or has stopped advancing.
//
// Invariant: a source's outage, a stuck watermark or an unreadable file costs each slice that it
// concerns a bounded number of jobs.

namespace curlew {

struct SourceProgress {
  std::shared_ptr<const SourceListing> listing;  ///< The latest one, without ranges; or null.
  /// From a checkpoint, until there is a `listing`.
  std::optional<ListingPosition> resumed_position;
  SliceSet resumed_slices{16};  ///< Earlier runs have updated them without a `listing`.
  bool is_reachable = false;
  bool is_slow = false;     ///< Its last transfer timed out, so live slices do not wait for it.
  bool is_failing = false;  ///< No revision has read its blocks since a job failed to.
  std::int64_t end_ns = kStreamLimit;  ///< The `to` of its line.
  SliceSet waiting_slices{16};
  SliceSet unverified_slices{16};  ///< They are complete, but a check could not reach it.
  FailedSlices failed_slices;
  std::int64_t partial_begin_slice = 0;  ///< Of the next pass beyond a stuck watermark.
  // These are times of the scheduler's monotonic clock.
  std::int64_t contact_time_ns = -kStreamLimit;
  std::int64_t advance_time_ns = -kStreamLimit;  ///< When its watermark last rose.
  std::int64_t retry_time_ns = 0;
  std::int64_t partial_retry_time_ns = 0;

  /// Returns the first slice that lacks something of it, or kStreamLimit.
  [[nodiscard]] std::int64_t find_first_waiting_slice() const;
  [[nodiscard]] bool has_waiting_slices() const {
    return !waiting_slices.is_empty() || !failed_slices.get_slices().is_empty();
  }
};

/// Queues the slices that the sources' listings concern, and keeps those that wait for a source.
class SourceTracker {
 public:
  SourceTracker(const SchedulerOptions& options, std::size_t source_count)
      : options_(options), sources_(source_count) {}

  /// Ignores the slices from `end_slice` on, which get a job anyway.
  void resume_sources(std::span<const SourceCheckpoint> checkpoints, std::int64_t end_slice);
  [[nodiscard]] std::vector<SourceCheckpoint> make_checkpoints() const;

  void set_source_end(std::size_t index, std::int64_t end_ns) { sources_[index].end_ns = end_ns; }
  /// `now_ns` is the system clock, and `elapsed_ns` the scheduler's monotonic one.
  void advance_time(std::int64_t now_ns, std::int64_t elapsed_ns, SliceQueues& queues);
  /// `listing` is null if the source is unreachable.
  void observe_source(std::size_t index, const SourceListing* listing, SliceQueues& queues);
  /// `is_current` is false if the table has been edited since the job's start.
  void observe_job(const SliceJob& job, QueueKind kind, const SliceOutcome& outcome,
                   bool is_current);
  void clear_waiting_slices();

  [[nodiscard]] std::vector<std::size_t> list_sources_to_poll(bool has_new_slices) const;
  [[nodiscard]] const std::vector<SourceProgress>& get_sources() const { return sources_; }
  [[nodiscard]] std::uint32_t get_reachable_count() const { return reachable_count_; }
  [[nodiscard]] std::int64_t get_first_deferred_slice() const { return first_deferred_slice_; }
  /// Returns kStreamLimit if no slice depends on a source.
  [[nodiscard]] std::int64_t find_first_pending_slice() const;
  /// Returns 0 if no source has one.
  [[nodiscard]] std::int64_t find_max_watermark() const;
  /// Of the reachable sources that have not passed their `to` at `now_ns`.
  [[nodiscard]] std::optional<std::int64_t> find_median_watermark(std::int64_t now_ns) const;

 private:
  void queue_changes(const SourceProgress& source, const ListingPosition& previous,
                     const SourceListing& listing, bool was_reachable, SliceQueues& queues) const;
  void record_wait(SourceProgress& source, const SliceJob& job, QueueKind kind,
                   const SourceOutcome& result) const;
  void release_waiting_slices(SourceProgress& source, SliceQueues& queues) const;
  [[nodiscard]] std::int64_t find_first_deferred_slice() const;

  SchedulerOptions options_;
  std::vector<SourceProgress> sources_;
  std::uint32_t reachable_count_ = 0;
  std::int64_t first_deferred_slice_ = kStreamLimit;
  /// The slices that this run has updated as their owner. A job knows no late change of a source
  /// that has not answered since the start.
  SliceSet updated_slices_{16};
  std::int64_t now_ns_ = 0;
  std::int64_t elapsed_ns_ = 0;
};

}  // namespace curlew
