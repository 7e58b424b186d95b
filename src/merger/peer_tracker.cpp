#include "merger/peer_tracker.h"

#include <algorithm>

namespace curlew {
namespace {

/// A peer with heartbeats has stalled if it merges nothing for this many takeover timeouts, and for
/// this many times the duration of this merger's own jobs.
constexpr std::int64_t kStallTimeoutFactor = 10;
constexpr std::int64_t kStallJobFactor = 4;
/// It has also stalled if it merges, but stores no new slice for this many times as long.
constexpr std::int64_t kStallAdvanceFactor = 4;

}  // namespace

std::uint32_t get_preferred_merger(std::int64_t slice_index, std::uint32_t rank,
                                   std::uint32_t merger_count) {
  const std::int64_t offset =
      rank == 0 ? 0 : 1 + (slice_index / merger_count + rank - 1) % (merger_count - 1);
  return static_cast<std::uint32_t>((slice_index + offset) % merger_count);
}

PeerTracker::PeerTracker(const SchedulerOptions& options)
    : options_(options), peers_(options.merger_count) {}

void PeerTracker::resume_peers(std::span<const PeerCheckpoint> checkpoints, SliceQueues& queues) {
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const PeerCheckpoint& checkpoint = checkpoints[index];
    Peer& peer = peers_[index];
    peer.position = checkpoint.position;
    peer.heartbeat_count = checkpoint.heartbeat_count;
    peer.is_available = checkpoint.is_available;
    peer.retention_ns = checkpoint.retention_ns;
    peer.heartbeat_time_ns = checkpoint.is_available ? 0 : -kStreamLimit;
    peer.unread_slices.insert_slices(checkpoint.unread_slices);
    queues.add_slices(get_repair_queue(index), checkpoint.repaired_slices);
  }
}

std::vector<PeerCheckpoint> PeerTracker::make_checkpoints(const SliceQueues& queues) const {
  std::vector<PeerCheckpoint> checkpoints;
  checkpoints.reserve(peers_.size());
  for (const Peer& peer : peers_) {
    PeerCheckpoint checkpoint{peer.position,
                              peer.heartbeat_count,
                              peer.is_available,
                              peer.unread_slices,
                              queues.get_queue(get_repair_queue(checkpoints.size())),
                              peer.retention_ns};
    for (const SliceSet& slices : peer.recent_slices) {
      checkpoint.unread_slices.insert_slices(slices);
    }
    checkpoints.push_back(std::move(checkpoint));
  }
  return checkpoints;
}

void PeerTracker::observe_failure(std::size_t index, bool has_run) {
  Peer& peer = peers_[index];
  peer.has_run = has_run;
  peer.is_reachable = false;
  for (SliceSet& slices : peer.recent_slices) {
    slices.move_prefix(kStreamLimit, peer.unread_slices);
  }
}

SliceSet PeerTracker::observe_status(std::size_t index, const MergerStatus& status,
                                     std::uint32_t own_source_count, std::int64_t time_ns,
                                     SliceQueues& queues) {
  Peer& peer = peers_[index];
  peer.has_new_status =
      peer.has_new_status || !peer.has_run || (peer.status && status != *peer.status);
  peer.has_run = true;
  const bool was_reachable = std::exchange(peer.is_reachable, true);
  if (!was_reachable) {
    queues.add_slices(QueueKind::kCheck, peer.unread_slices);
    peer.unread_slices.clear();
    for (const auto& [slice, job] : queues.get_running_jobs()) {
      queues.add_range(QueueKind::kCheck, {slice, slice + 1});
    }
  }
  peer.recent_slices[1] = std::exchange(peer.recent_slices[0], SliceSet());
  SliceSet changed_slices;
  if (peer.position) {
    status.list_changes(*peer.position, changed_slices, queues.get_released_slices());
  } else {
    changed_slices.insert_range(queues.get_released_slices());
  }
  const bool is_continuous = was_reachable && peer.position->run_id == status.run_id;
  queues.add_slices(is_continuous ? QueueKind::kCopy : QueueKind::kCheck, changed_slices);
  // With equal retentions, the first slices differ only for a moment.
  const std::int64_t retained_slice =
      status.retention_ns < options_.retention_ns ? status.first_slice : 0;
  if (peer.retained_slice != retained_slice) {
    queues.add_range(QueueKind::kCheck, {peer.retained_slice, retained_slice});
    peer.retained_slice = retained_slice;
  }
  // A peer that is cut off from most sources would seal its slices without them.
  const bool is_connected = 2 * status.reachable_source_count >= own_source_count;
  const bool has_finished = status.is_finished && status.next_slice >= options_.slices.end;
  record_heartbeat(peer, status, (is_connected || has_finished) && is_compatible(index, status),
                   time_ns);
  peer.position = status.get_change_position();
  peer.heartbeat_count = status.heartbeat_count;
  peer.retention_ns = status.retention_ns;
  peer.status = status;
  return changed_slices;
}

void PeerTracker::record_heartbeat(Peer& peer, const MergerStatus& status, bool is_usable,
                                   std::int64_t time_ns) const {
  const bool is_new_run = !peer.position || peer.position->run_id != status.run_id;
  const bool has_changed = is_new_run || peer.heartbeat_count != status.heartbeat_count;
  if (is_new_run && peer.has_heartbeat) {
    peer.is_restarted = peer.is_catching_up = true;
  }
  peer.has_heartbeat = peer.has_heartbeat || (has_changed && !is_new_run);
  const bool is_at_end = status.next_slice >= options_.slices.end;
  // A busy peer's `next_slice` waits for its jobs. A blocked one also skips the slices that others
  // have started, but merges nothing.
  const bool has_merged =
      peer.status && !is_new_run && status.progress_count != peer.status->progress_count;
  const std::int64_t reached_slice = has_merged ? status.next_unstarted_slice : status.next_slice;
  if (is_at_end ||
      (reached_slice >= sampled_slices_[1] && (!peer.is_restarted || status.stored_count != 0))) {
    peer.is_catching_up = false;
  }
  // A peer that exited before this run knows nothing of the late events since.
  peer.has_exited = is_at_end && status.is_finished && peer.has_new_status;
  if (is_usable && !peer.is_catching_up && (has_changed || peer.has_exited)) {
    peer.heartbeat_time_ns = time_ns;
  }
  // A restart raises `next_slice` without storing a slice.
  if (!peer.is_catching_up || status.stored_count != 0) {
    // A takeover lowers `next_slice`, so it can rise without reaching `max_next_slice`.
    if (!peer.status ||
        status.next_slice > std::min(peer.max_next_slice, peer.status->next_slice)) {
      peer.progress_time_ns = peer.advance_time_ns = time_ns;
    } else if (has_merged) {
      peer.progress_time_ns = time_ns;
    }
    peer.max_next_slice = std::max(peer.max_next_slice, status.next_slice);
  }
}

void PeerTracker::observe_job(std::int64_t slice, const SliceQueues::RunningJob& job) {
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    // The peer's return makes its repair needless.
    if (Peer& peer = peers_[index];
        !is_own(peer) && (job.kind != get_repair_queue(index) || job.has_other_reason)) {
      (peer.is_reachable ? peer.recent_slices[0] : peer.unread_slices)
          .insert_range({slice, slice + 1});
    }
  }
}

bool PeerTracker::is_progressing(const Peer& peer, std::int64_t job_duration_ns,
                                 std::int64_t time_ns) const {
  const std::int64_t stall_timeout_ns = std::max(kStallTimeoutFactor * options_.takeover_timeout_ns,
                                                 kStallJobFactor * job_duration_ns);
  return time_ns - peer.heartbeat_time_ns <= silence_timeout_ns_ &&
         time_ns - peer.progress_time_ns <= stall_timeout_ns &&
         (time_ns - peer.advance_time_ns) / kStallAdvanceFactor <= stall_timeout_ns;
}

void PeerTracker::update_availability(const OwnProgress& own, std::int64_t time_ns,
                                      SliceQueues& queues) {
  max_own_slice_ = std::max(max_own_slice_, own.next_slice);
  silence_timeout_ns_ = std::max(options_.takeover_timeout_ns, own.job_duration_ns);
  if (time_ns - sample_time_ns_ >= silence_timeout_ns_) {
    sampled_slices_ = {max_own_slice_, sampled_slices_[0]};
    sample_time_ns_ = time_ns;
  }
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    Peer& peer = peers_[index];
    if ((peer.status ? peer.status->next_slice : own.first_new_slice) >= max_own_slice_) {
      peer.progress_time_ns = peer.advance_time_ns = time_ns;
    }
    const bool is_available = is_own(peer) || is_progressing(peer, own.job_duration_ns, time_ns);
    if (!is_available) {
      peer.is_catching_up = true;
      peer.heartbeat_time_ns = -kStreamLimit;
    }
    if (std::exchange(peer.is_available, is_available) == is_available) {
      continue;
    }
    if (is_available) {
      queues.get_queue(get_repair_queue(index)).clear();
    } else {
      queues.add_all_slices(get_repair_queue(index));
      queues.repeat_late_changes();
      // Its latest slices may have no copy yet, and readers wait for them first.
      queues.add_range(
          QueueKind::kNew,
          {std::max(peer.max_next_slice - options_.count_recent_slices(), own.first_new_slice),
           kStreamLimit});
    }
  }
}

std::uint32_t PeerTracker::get_rank(std::int64_t slice) const {
  std::uint32_t available_count = 0;
  for (std::uint32_t rank = 0;; ++rank) {
    const Peer& peer = peers_[get_preferred_merger(slice, rank, options_.merger_count)];
    if (is_own(peer)) {
      return available_count;
    }
    available_count +=
        peer.is_available && !peer.has_exited && slice >= peer.retained_slice ? 1 : 0;
  }
}

bool PeerTracker::is_preferred_holder(std::int64_t slice) const {
  for (std::uint32_t rank = 0; rank < std::min(options_.copy_count, options_.merger_count);
       ++rank) {
    if (get_preferred_merger(slice, rank, options_.merger_count) == options_.merger_index) {
      return true;
    }
  }
  return false;
}

const MergerStatus* PeerTracker::find_live_status(std::size_t index) const {
  return is_reachable(index) ? find_last_status(index) : nullptr;
}

const MergerStatus* PeerTracker::find_last_status(std::size_t index) const {
  const Peer& peer = peers_[index];
  return peer.is_available && peer.has_heartbeat && !peer.is_catching_up && peer.status &&
                 is_compatible(index, *peer.status)
             ? &*peer.status
             : nullptr;
}

const MergerStatus* PeerTracker::find_successor(std::int64_t slice) const {
  for (std::uint32_t rank = 0; rank < options_.merger_count; ++rank) {
    if (const MergerStatus* status =
            find_live_status(get_preferred_merger(slice, rank, options_.merger_count))) {
      return status;
    }
  }
  return nullptr;
}

const MergerStatus* PeerTracker::find_substitute(std::int64_t slice) const {
  const MergerStatus* status = find_successor(slice);
  if (status == nullptr || slice < status->first_slice || slice >= status->next_unstarted_slice) {
    return nullptr;
  }
  for (std::uint32_t rank = 0;; ++rank) {
    const std::uint32_t index = get_preferred_merger(slice, rank, options_.merger_count);
    if (index == status->merger_index) {
      return status;
    }
    if (std::ranges::count(status->unavailable_mergers, index) == 0) {
      return nullptr;
    }
  }
}

bool PeerTracker::has_unfinished_repair(std::size_t index, const SliceQueues& queues) const {
  const std::optional<MergerStatus>& status = peers_[index].status;
  return status &&
         queues.get_queue(get_repair_queue(index))
             .overlaps({std::min(status->first_pending_slice, status->next_slice), kStreamLimit});
}

std::optional<std::int64_t> PeerTracker::find_min_next_slice() const {
  std::optional<std::int64_t> next_slice;
  for (const Peer& peer : peers_) {
    if (peer.status) {
      next_slice = std::min(next_slice.value_or(kStreamLimit), peer.status->next_slice);
    }
  }
  return next_slice;
}

std::vector<std::uint32_t> PeerTracker::list_unavailable_mergers() const {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    if (!peers_[index].is_available) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<std::size_t> PeerTracker::list_retaining_peers(std::int64_t age_ns) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    if (const Peer& peer = peers_[index];
        peer.retention_ns == 0 ? !is_own(peer) && peer.has_run
                               : peer.retention_ns - options_.retention_ns > age_ns) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool PeerTracker::have_all_finished() const {
  return std::ranges::all_of(peers_, [this](const Peer& peer) {
    return is_own(peer) || !peer.is_available ||
           (peer.has_new_status && peer.status->next_slice >= options_.slices.end &&
            peer.status->first_pending_slice >= options_.slices.end);
  });
}

bool PeerTracker::is_held_by_peers(std::int64_t slice) const {
  for (std::uint32_t rank = 0; rank < options_.copy_count; ++rank) {
    const std::uint32_t index = get_preferred_merger(slice, rank, options_.merger_count);
    const Peer& peer = peers_[index];
    if (is_own(peer) || !peer.is_reachable || peer.status->is_refilling ||
        !is_compatible(index, *peer.status) || peer.status->copy_count != options_.copy_count) {
      return false;
    }
  }
  return true;
}

bool PeerTracker::have_all_answered() const {
  return std::ranges::all_of(peers_, [this](const Peer& peer) {
    return is_own(peer) || peer.is_reachable || !peer.has_run;
  });
}

}  // namespace curlew
