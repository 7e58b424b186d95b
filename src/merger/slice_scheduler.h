#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "merger/merger_status.h"
#include "merger/slice_update.h"

// Invariant: each stored slice of this merger that lacks something which a source or a peer has
// reported is in a queue, is running, or waits for that source. No queue is saved: a merger that
// starts, or sees a peer come or go, checks all of its slices.
//
// Invariant: sources that lag by under five minutes cause one revision of a slice together. It is
// deferred until each of them has passed the slice or has stopped advancing.
//
// Invariant: a slice expires only by its age, according to both the system clock and the sources'
// current watermarks.
//
// Scheduling affects only when and where a revision is made, and never what it has.

namespace curlew {

struct SchedulerOptions {
  SliceGrid grid;
  SliceRange slices{0, kStreamLimit};
  std::uint32_t merger_index = 0;
  std::uint32_t merger_count = 1;
  std::uint32_t copy_count = 2;
  std::uint64_t run_id = 0;
  /// A slice's job starts `start_delay_ns` after its end, rounded up to `watermark_step_ns`.
  std::int64_t watermark_step_ns = 1;
  std::int64_t start_delay_ns = 0;
  std::int64_t takeover_timeout_ns = 0;
  std::int64_t retention_ns = kStreamLimit;
  std::size_t max_background_job_count = 1;  ///< Jobs other than JobKind::kNew.
  std::int64_t resumed_slice = 0;            ///< MergerStatus::next_slice of the previous run.
};

/// Returns the merger that holds a slice in position `rank`, if all are available. Position 0 is
/// the slice index modulo the count. The next ones rotate, so that all survivors share a failure.
[[nodiscard]] std::uint32_t get_preferred_merger(std::int64_t slice_index, std::uint32_t rank,
                                                 std::uint32_t merger_count);

/// Decides which slice to update next, without I/O. Not thread-safe.
class SliceScheduler {
 public:
  /// No slice is started that is this far ahead of every source's watermark.
  static constexpr std::int64_t kMaxClockLeadNs = 60'000'000'000;

  struct SourceProgress {
    std::shared_ptr<const SourceListing> listing;  ///< The latest one, without ranges; or null.
    bool is_reachable = false;
    bool is_slow = false;  ///< Its last transfer timed out, so live slices do not wait for it.
    std::int64_t end_ns = kStreamLimit;  ///< The `to` of its line.
    SliceSet waiting_slices{16};
    // These are values of `elapsed_ns_`.
    std::int64_t contact_time_ns = -kStreamLimit;
    std::int64_t advance_time_ns = -kStreamLimit;  ///< When its watermark last rose.
    std::int64_t retry_time_ns = 0;
    std::int64_t partial_retry_time_ns = 0;
    std::int64_t retry_delay_ns = 0;
  };

  SliceScheduler(const SchedulerOptions& options, std::size_t source_count);

  /// Gives the following jobs `table`. After an edit, all slices are checked.
  void set_table(std::shared_ptr<const SourceTable> table, bool has_new_edit);
  void set_source_end(std::size_t source_index, std::int64_t end_ns);
  /// Starts no job for a slice before `end_slice`, until a later call lowers it.
  void withhold_slices(std::int64_t end_slice);

  /// `now_ns` is the system clock. Report each peer once before the first call.
  void advance_time(std::int64_t now_ns);
  /// `status` is null if the peer is unreachable, or has answered that it has never run.
  void observe_peer(std::size_t merger_index, const MergerStatus* status, bool has_run = true);
  /// `listing` is null if the source is unreachable.
  void observe_source(std::size_t source_index, const SourceListing* listing);

  /// Returns the sources that no job has listed recently.
  [[nodiscard]] std::vector<std::size_t> list_sources_to_poll() const;

  [[nodiscard]] std::optional<SliceJob> start_job();
  void finish_job(const SliceJob& job, const SliceOutcome& outcome);

  /// Each call is a heartbeat.
  [[nodiscard]] const MergerStatus& update_status();
  /// Returns whether all mergers have stored the last slice, and none has anything left to revise.
  [[nodiscard]] bool is_finished() const;
  /// Returns whether each slice has been compared with the revisions of every peer that has run.
  [[nodiscard]] bool has_checked_all_slices() const;

  [[nodiscard]] const std::vector<SourceProgress>& get_sources() const { return sources_; }
  [[nodiscard]] bool is_available(std::size_t index) const { return peers_[index].is_available; }
  [[nodiscard]] bool is_reachable(std::size_t index) const { return peers_[index].is_reachable; }
  /// Includes running, retried and withheld slices, and those of other mergers.
  [[nodiscard]] std::int64_t count_queued_slices(JobKind kind) const;
  [[nodiscard]] std::size_t count_running_jobs(JobKind kind) const;
  [[nodiscard]] std::int64_t get_next_slice() const;
  /// The slices before it have expired, and no job uses them.
  [[nodiscard]] std::int64_t get_oldest_used_slice() const;
  [[nodiscard]] const SchedulerOptions& get_options() const { return options_; }
  /// A peer with another index or count stores other slices than this merger would leave to it.
  [[nodiscard]] bool is_compatible(std::size_t index, const MergerStatus& status) const {
    return status.merger_index == index && status.merger_count == options_.merger_count;
  }

 private:
  struct Peer {
    std::optional<MergerStatus> status;  ///< The last one that was read.
    bool is_reachable = false;
    bool has_run = true;
    bool is_available = true;  ///< Its slices are left to it.
    std::int64_t heartbeat_time_ns = 0;
    std::int64_t progress_time_ns = 0;
  };

  [[nodiscard]] SliceSet& get_queue(JobKind kind) { return queues_[static_cast<int>(kind)]; }
  /// Raises `first_retained_slice_`, and returns the highest watermark.
  std::int64_t examine_watermarks(std::int64_t now_ns);
  [[nodiscard]] std::int64_t find_first_pending_slice() const;
  /// Queues the slices that `listing` may change although it has no late change for them.
  void queue_unannounced_changes(const SourceProgress& source, const SourceListing& listing,
                                 bool was_reachable);
  [[nodiscard]] SliceRange get_released_slices() const;
  /// Returns how many slices before a merger's next one a takeover or a restart treats as new.
  [[nodiscard]] std::int64_t count_recent_slices() const;
  /// Returns the number of available mergers that precede this one for the slice.
  [[nodiscard]] std::uint32_t get_rank(std::int64_t slice_index) const;
  [[nodiscard]] std::optional<std::int64_t> take_slice(JobKind kind);
  /// Requires a queued check.
  [[nodiscard]] std::int64_t choose_checked_slice();
  [[nodiscard]] std::int64_t find_first_deferred_slice() const;
  void begin_run();
  void update_availability();
  void release_waiting_slices(SourceProgress& source, std::int64_t now_ns);

  SchedulerOptions options_;
  MergerStatus status_;
  std::vector<Peer> peers_;
  std::vector<SourceProgress> sources_;
  std::array<SliceSet, 3> queues_;  ///< For each JobKind.
  SliceSet retried_slices_;
  std::map<std::int64_t, JobKind> running_jobs_;
  std::int64_t start_slice_ = 0;   ///< The first slice that was new in this run.
  std::int64_t released_end_ = 0;  ///< The slices from here on are not yet due.
  std::int64_t first_deferred_slice_ = kStreamLimit;
  std::int64_t swept_slice_ = kStreamLimit;
  bool is_sweep_turn_ = true;
  std::optional<std::int64_t> now_ns_;
  std::int64_t first_retained_slice_ = 0;
  std::int64_t withheld_end_ = 0;
  std::uint64_t edit_count_ = 0;
  SliceSet unlisted_slices_{16};  ///< They wait for a source that this merger does not list.
  std::shared_ptr<const SourceTable> table_ = std::make_shared<SourceTable>();
  /// Advances with the system clock, but not across a step of it or a pause of this process.
  std::int64_t elapsed_ns_ = 0;
  std::int64_t retry_time_ns_ = 0;
};

}  // namespace curlew
