#pragma once

#include <optional>
#include <vector>

#include "merger/new_slice_router.h"
#include "merger/source_tracker.h"

// Invariant: each stored slice of this merger that lacks something which a source or a peer has
// reported is in a queue, is running, or waits for that source. A merger that starts without a
// checkpoint checks all of its slices.
//
// Invariant: new slices go first, but stop only the repair of slices that their merger had
// finished. Copies have their own jobs, and the other queues take turns.
//
// Invariant: a slice expires only by its age, according to both the system clock and the sources'
// current watermarks.
//
// Scheduling affects only when and where a revision is made, and never what it has.

namespace curlew {

/// Decides which slice to update next, without I/O. Not thread-safe.
class SliceScheduler {
 public:
  /// No slice is started that is this far ahead of every source's watermark.
  static constexpr std::int64_t kMaxClockLeadNs = 60'000'000'000;

  SliceScheduler(const SchedulerOptions& options, std::size_t source_count);

  /// Precedes every other call. `checkpoint` must be of the same configuration.
  void resume_run(const SchedulerCheckpoint& checkpoint);
  /// Follow it with confirm_checkpoint() once the result is durable, and make no other meanwhile.
  [[nodiscard]] SchedulerCheckpoint make_checkpoint();
  void confirm_checkpoint() { saved_writable_slices_ = writable_slices_; }
  /// Returns whether a new checkpoint must precede the I/O of the slice's running job.
  [[nodiscard]] bool needs_checkpoint(std::int64_t slice) const {
    return !saved_writable_slices_.contains(slice) || !writable_slices_.contains(slice);
  }
  /// The slices that a resumed run has not yet looked for in its directory.
  [[nodiscard]] SliceRange get_unlocated_slices() const { return unlocated_slices_; }
  /// Reports which of the unlocated slices from `begin_slice` on have their files. It is sorted.
  void observe_stored_slices(std::int64_t begin_slice, std::span<const std::int64_t> stored_slices);

  void request_check(std::int64_t slice) {
    queues_.add_range(QueueKind::kCheck, {slice, slice + 1});
  }

  /// Gives the following jobs `table`. After an edit, all slices are checked.
  void set_table(std::shared_ptr<const SourceTable> table, bool has_new_edit);
  void set_source_end(std::size_t source_index, std::int64_t end_ns) {
    sources_.set_source_end(source_index, end_ns);
  }
  /// Starts no job for a slice before `end_slice`, until a later call lowers it.
  void withhold_slices(std::int64_t end_slice);

  /// While set, an unavailable peer's finished slices get no extra copy.
  void set_disk_nearly_full(bool is_nearly_full) { is_disk_nearly_full_ = is_nearly_full; }

  /// `now_ns` is the system clock. Report each peer once before the first call.
  void advance_time(std::int64_t now_ns);
  /// `status` is null if the peer is unreachable, or has answered that it has never run.
  void observe_peer(std::size_t merger_index, const MergerStatus* status, bool has_run = true);
  /// `listing` is null if the source is unreachable.
  void observe_source(std::size_t source_index, const SourceListing* listing) {
    sources_.observe_source(source_index, listing, queues_);
  }

  /// Returns the sources that no job has listed recently.
  [[nodiscard]] std::vector<std::size_t> list_sources_to_poll() const {
    return sources_.list_sources_to_poll(get_next_slice() < options_.slices.end);
  }

  [[nodiscard]] std::optional<SliceJob> start_job();
  void finish_job(const SliceJob& job, const SliceOutcome& outcome);

  /// Each call is a heartbeat.
  [[nodiscard]] const MergerStatus& update_status();
  /// Returns whether a peer waits for the next status.
  [[nodiscard]] bool has_new_delegation() const {
    return router_.list_delegated_slices() != status_.delegated_slices;
  }
  /// Returns whether all mergers have stored the last slice, and none has anything left to revise.
  [[nodiscard]] bool is_finished() const;
  /// Returns whether each slice has been compared with the revisions of every peer that has run.
  [[nodiscard]] bool has_checked_all_slices() const;

  [[nodiscard]] const std::vector<SourceProgress>& get_sources() const {
    return sources_.get_sources();
  }
  [[nodiscard]] const PeerTracker& get_peers() const { return peers_; }
  [[nodiscard]] bool is_holder(std::int64_t slice) const {
    return peers_.get_rank(slice) < options_.copy_count;
  }
  [[nodiscard]] bool has_running_job(std::int64_t slice) const {
    return queues_.get_running_jobs().contains(slice);
  }
  /// Includes running, retried and withheld slices, and those of other mergers.
  [[nodiscard]] std::int64_t count_queued_slices(JobKind kind) const;
  [[nodiscard]] std::size_t count_running_jobs(JobKind kind) const;
  [[nodiscard]] std::int64_t get_next_slice() const;
  /// The slices before it have expired, and no job uses them.
  [[nodiscard]] std::int64_t get_oldest_used_slice() const;
  [[nodiscard]] const SchedulerOptions& get_options() const { return options_; }

 private:
  void begin_run();
  void set_first_slice(std::int64_t slice);
  void release_due_slices(std::int64_t now_ns);
  [[nodiscard]] PeerTracker::OwnProgress get_own_progress() const;
  [[nodiscard]] std::int64_t get_next_unstarted_slice() const;
  [[nodiscard]] std::int64_t find_first_pending_slice() const;
  [[nodiscard]] std::optional<std::int64_t> route_new_slices();
  /// Returns false if the queue has only slices that an unavailable peer had finished.
  [[nodiscard]] bool has_awaited_slices(QueueKind kind) const;
  [[nodiscard]] bool can_start_job(QueueKind kind) const;
  [[nodiscard]] std::optional<std::int64_t> take_slice(QueueKind kind);
  [[nodiscard]] SliceJob make_job(std::int64_t slice, QueueKind kind);

  SchedulerOptions options_;
  MergerStatus status_;
  SliceQueues queues_;
  PeerTracker peers_;
  SourceTracker sources_;
  NewSliceRouter router_;
  std::vector<QueueKind> background_kinds_;  ///< In the order of their turns.
  SliceSet retried_slices_;                  ///< A peer's revision could not be read.
  SliceSet unlisted_slices_{16};  ///< They wait for a source that this merger does not list.
  SliceRange unlocated_slices_;
  /// Those of the latest checkpoint, and of the latest durable one.
  SliceSet writable_slices_;
  SliceSet saved_writable_slices_;
  SliceSet started_slices_;       ///< Since the latest checkpoint.
  std::int64_t start_slice_ = 0;  ///< The first slice that was new in this run.
  std::int64_t first_retained_slice_ = 0;
  std::int64_t withheld_end_ = 0;
  std::uint64_t edit_count_ = 0;
  bool is_disk_nearly_full_ = false;
  std::shared_ptr<const SourceTable> table_ = std::make_shared<SourceTable>();
  std::optional<std::int64_t> now_ns_;
  /// Advances with the system clock, but not across a step of it or a pause of this process.
  std::int64_t elapsed_ns_ = 0;
  std::int64_t retry_time_ns_ = 0;
  std::int64_t repair_time_ns_ = 0;
  std::int64_t new_job_duration_ns_ = 0;  ///< Of the last one.
};

}  // namespace curlew
