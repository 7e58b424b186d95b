#pragma once

#include <array>

#include "merger/scheduler_checkpoint.h"
#include "merger/scheduler_options.h"
#include "merger/slice_queues.h"

// Invariant: a peer owns slices only while it makes progress on current ones. After a restart or a
// takeover, it must first catch up, and a restarted one must also store a revision.
//
// Invariant: load alone neither starts nor prolongs a takeover. Each timeout, and the lag that
// counts as caught up, is at least the duration of a job, which is what a false takeover costs.
//
// Invariant: a peer's return costs only the slices that either side has handled meanwhile.

namespace curlew {

/// Returns the merger that holds a slice in position `rank`, if all are available. Position 0 is
/// the slice index modulo the count. The next ones rotate, so that all survivors share a failure.
[[nodiscard]] std::uint32_t get_preferred_merger(std::int64_t slice_index, std::uint32_t rank,
                                                 std::uint32_t merger_count);

/// Decides which peers are available, and queues the slices that their statuses concern. The times
/// are those of the scheduler's monotonic clock.
class PeerTracker {
 public:
  /// This merger's own progress, with which the peers are compared.
  struct OwnProgress {
    std::int64_t next_slice = 0;       ///< Without the delegated slices.
    std::int64_t first_new_slice = 0;  ///< A takeover leaves the earlier ones to the repair.
    std::int64_t job_duration_ns = 0;  ///< Of its recent new slices, or of a running one.
  };

  explicit PeerTracker(const SchedulerOptions& options);

  void resume_peers(std::span<const PeerCheckpoint> checkpoints, SliceQueues& queues);
  [[nodiscard]] std::vector<PeerCheckpoint> make_checkpoints(const SliceQueues& queues) const;

  void observe_failure(std::size_t index, bool has_run);
  /// Returns the slices of which the peer has stored a revision since its previous status.
  SliceSet observe_status(std::size_t index, const MergerStatus& status,
                          std::uint32_t own_source_count, std::int64_t time_ns,
                          SliceQueues& queues);
  void observe_job(std::int64_t slice, const SliceQueues::RunningJob& job);
  void update_availability(const OwnProgress& own, std::int64_t time_ns, SliceQueues& queues);

  /// Returns for how long a peer's heartbeats may be absent at the current load.
  [[nodiscard]] std::int64_t get_silence_timeout_ns() const { return silence_timeout_ns_; }
  /// Returns the number of running, available mergers that precede this one for the slice.
  [[nodiscard]] std::uint32_t get_rank(std::int64_t slice) const;
  /// Returns whether this merger holds the slice even while all are available.
  [[nodiscard]] bool is_preferred_holder(std::int64_t slice) const;
  /// Returns the status of an available, reachable peer that has had a heartbeat, or null.
  [[nodiscard]] const MergerStatus* find_live_status(std::size_t index) const;
  /// Returns the last status of an available peer, even if a later read has failed, or null.
  [[nodiscard]] const MergerStatus* find_last_status(std::size_t index) const;
  /// Returns the status of the first live peer in the slice's order, or null.
  [[nodiscard]] const MergerStatus* find_successor(std::int64_t slice) const;
  /// Returns the status of a live peer that has taken over the slice and has started it, or null.
  [[nodiscard]] const MergerStatus* find_substitute(std::int64_t slice) const;
  /// Returns whether the peer's repair queue has a slice that it had not finished with.
  [[nodiscard]] bool has_unfinished_repair(std::size_t index, const SliceQueues& queues) const;
  /// Returns the lowest `next_slice` in the peers' last statuses.
  [[nodiscard]] std::optional<std::int64_t> find_min_next_slice() const;
  [[nodiscard]] std::vector<std::uint32_t> list_unavailable_mergers() const;
  /// Returns the peers that may still keep a slice which this merger let expire `age_ns` ago. That
  /// includes one whose retention is unknown.
  [[nodiscard]] std::vector<std::size_t> list_retaining_peers(std::int64_t age_ns) const;

  [[nodiscard]] bool is_available(std::size_t index) const { return peers_[index].is_available; }
  [[nodiscard]] bool is_reachable(std::size_t index) const { return peers_[index].is_reachable; }
  /// A peer with another index or count stores other slices than this merger would leave to it.
  [[nodiscard]] bool is_compatible(std::size_t index, const MergerStatus& status) const {
    return status.merger_index == index && status.merger_count == options_.merger_count;
  }
  /// Returns whether no available peer has anything left to do before the stream's end.
  [[nodiscard]] bool have_all_finished() const;
  [[nodiscard]] bool have_all_answered() const;
  /// Returns whether the slice's preferred holders are reachable peers that know of that role.
  [[nodiscard]] bool is_held_by_peers(std::int64_t slice) const;

 private:
  struct Peer {
    std::optional<MergerStatus> status;  ///< The last one that was read in this run.
    std::optional<ChangePosition> position;
    std::uint64_t heartbeat_count = 0;
    bool is_reachable = false;
    bool has_run = true;
    bool is_available = true;     ///< Its slices are left to it.
    bool has_heartbeat = false;   ///< One of its runs has advanced while this one watched it.
    bool has_new_status = false;  ///< Its status was written after this run's start.
    bool has_exited =
        false;  ///< At `--to`, during this run. It keeps its slices, but revises none.
    bool is_restarted = false;    ///< Its run has replaced one that had a heartbeat.
    bool is_catching_up = false;  ///< Its heartbeats do not count yet.
    std::int64_t max_next_slice = 0;
    std::int64_t retention_ns = 0;    ///< Of its last status, also of an earlier run; or 0.
    std::int64_t retained_slice = 0;  ///< Its retention is shorter, and it lacks the earlier ones.
    std::int64_t heartbeat_time_ns = 0;
    std::int64_t progress_time_ns = 0;
    std::int64_t advance_time_ns = 0;  ///< When its `next_slice` last rose.
    SliceSet unread_slices{64};        ///< Their jobs have ignored its revisions.
    /// The jobs since its last two statuses. It may have been unreachable for them already.
    std::array<SliceSet, 2> recent_slices;
  };

  [[nodiscard]] bool is_own(const Peer& peer) const {
    return &peer == &peers_[options_.merger_index];
  }
  void record_heartbeat(Peer& peer, const MergerStatus& status, bool is_usable,
                        std::int64_t time_ns) const;
  [[nodiscard]] bool is_progressing(const Peer& peer, std::int64_t job_duration_ns,
                                    std::int64_t time_ns) const;

  SchedulerOptions options_;
  std::vector<Peer> peers_;
  std::int64_t max_own_slice_ = 0;  ///< A takeover lowers this merger's next slice, but not this.
  /// That value at the last two samples, which are a silence timeout apart. A peer has caught up
  /// once it has started its slices before the earlier one.
  std::array<std::int64_t, 2> sampled_slices_{};
  std::int64_t sample_time_ns_ = -kStreamLimit;
  std::int64_t silence_timeout_ns_ = 0;
};

}  // namespace curlew
