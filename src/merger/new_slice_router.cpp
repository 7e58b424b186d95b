#include "merger/new_slice_router.h"

#include <algorithm>

namespace curlew {
namespace {

constexpr std::size_t kMaxDelegationCount = 256;
/// Behind a job that has run this long, a slice gains more from an idle peer than the statuses'
/// round trip costs it.
constexpr std::int64_t kLongJobNs = 2'000'000'000;
/// One slice is retrieved while another is merged.
constexpr std::size_t kMinNewJobCount = 2;

}  // namespace

void NewSliceRouter::observe_peer(const MergerStatus& status, const SliceSet& changed_slices,
                                  SliceQueues& queues) {
  std::erase_if(delegations_, [&](const auto& entry) {
    const auto& [slice, delegation] = entry;
    const bool is_stored =
        delegation.merger_index == status.merger_index && delegation.run_id == status.run_id &&
        changed_slices.contains(slice) && slice < status.next_unstarted_slice &&
        std::ranges::count(status.running_slices, slice, &RunningSlice::slice_index) == 0;
    if (is_stored) {
      queues.add_range(QueueKind::kCopy, {slice, slice + 1});
    }
    return is_stored;
  });
  const auto is_listed = [this](std::span<const DelegatedSlice> slices, std::int64_t slice) {
    return std::ranges::count(slices, DelegatedSlice{slice, options_.merger_index}) != 0;
  };
  std::erase_if(assigned_slices_, [&](const auto& entry) {
    return entry.second == status.merger_index && !is_listed(status.delegated_slices, entry.first);
  });
  std::vector<DelegatedSlice>& known_slices = known_delegations_[status.merger_index];
  std::vector<DelegatedSlice> accepted_slices;
  for (const DelegatedSlice& delegated : status.delegated_slices) {
    // One that is not yet due here is accepted from a later status.
    const std::int64_t slice = delegated.slice_index;
    if (delegated.merger_index != options_.merger_index || slice < 0 ||
        slice >= queues.get_released_slices().end) {
      continue;
    }
    accepted_slices.push_back(delegated);
    if (!is_listed(known_slices, slice)) {
      delegations_.erase(slice);
      assigned_slices_.emplace(slice, status.merger_index);
      queues.add_range(QueueKind::kNew, {slice, slice + 1});
    }
  }
  known_slices = std::move(accepted_slices);
}

void NewSliceRouter::reclaim_slices(const PeerTracker& peers, std::int64_t time_ns,
                                    SliceQueues& queues) {
  std::erase_if(delegations_, [&](const auto& entry) {
    const auto& [slice, delegation] = entry;
    const MergerStatus* status = peers.find_last_status(delegation.merger_index);
    const bool is_reclaimed = status == nullptr || status->run_id != delegation.run_id ||
                              (time_ns - delegation.time_ns > peers.get_silence_timeout_ns() &&
                               status->next_slice > slice);
    if (is_reclaimed) {
      assigned_slices_.insert_or_assign(slice, options_.merger_index);
      queues.add_range(QueueKind::kNew, {slice, slice + 1});
    }
    return is_reclaimed;
  });
  assigned_slices_.erase(assigned_slices_.begin(),
                         assigned_slices_.lower_bound(queues.get_released_slices().begin));
}

// A slower merger thus runs fewer slices at once, and finishes them as early as its peers do.
bool NewSliceRouter::is_saturated(const MergerStatus* successor, const SliceQueues& queues) const {
  const std::size_t running_count = queues.count_running_jobs(QueueKind::kNew);
  return running_count >= options_.max_new_job_count ||
         (running_count >= kMinNewJobCount && successor != nullptr &&
          successor->next_slice > queues.find_first_new_job()->first + options_.merger_count);
}

bool NewSliceRouter::should_delegate(std::int64_t slice, const MergerStatus& successor,
                                     std::int64_t time_ns, const SliceQueues& queues) const {
  const auto* first_job = queues.find_first_new_job();
  const bool is_waiting = is_saturated(&successor, queues);
  if (first_job == nullptr || delegations_.size() >= kMaxDelegationCount ||
      slice < successor.first_slice ||
      (!is_waiting && time_ns - first_job->second.start_time_ns < kLongJobNs)) {
    return false;
  }
  const std::int64_t delegated_count = std::ranges::count_if(delegations_, [&](const auto& entry) {
    return entry.second.merger_index == successor.merger_index &&
           std::ranges::count(successor.running_slices, entry.first, &RunningSlice::slice_index) ==
               0;
  });
  // Each delegated slice advances this merger by a round of slices, and delays the peer by one.
  if (is_waiting &&
      successor.next_unstarted_slice > slice + (1 + 2 * delegated_count) * options_.merger_count) {
    return true;
  }
  // Between equal numbers of jobs, the peer's finish first if they are the later ones.
  const std::int64_t peer_job_count = std::ssize(successor.running_slices) + delegated_count -
                                      (successor.next_slice > first_job->first ? 1 : 0);
  return successor.is_accepting &&
         successor.next_unstarted_slice + options_.count_recent_slices() > slice &&
         std::cmp_less(peer_job_count, queues.count_running_jobs(QueueKind::kNew));
}

bool NewSliceRouter::leave_slice(std::int64_t slice, const PeerTracker& peers, std::int64_t time_ns,
                                 SliceQueues& queues) {
  if (assigned_slices_.contains(slice)) {
    return false;
  }
  if (delegations_.contains(slice)) {
    return true;
  }
  if (const std::uint32_t rank = peers.get_rank(slice); rank > 0) {
    // The owner may have stored it before it was due here.
    if (rank < options_.copy_count) {
      queues.add_range(QueueKind::kCopy, {slice, slice + 1});
    }
    return true;
  }
  const MergerStatus* substitute = peers.find_substitute(slice);
  if (substitute != nullptr && slice < substitute->next_slice) {
    queues.add_range(QueueKind::kCheck, {slice, slice + 1});
    skipped_end_ = std::max(skipped_end_, slice + 1);
    return true;
  }
  const MergerStatus* successor = peers.find_successor(slice);
  if (substitute == nullptr &&
      (successor == nullptr || !should_delegate(slice, *successor, time_ns, queues))) {
    return false;
  }
  delegations_.emplace(slice, Delegation{successor->merger_index, successor->run_id, time_ns,
                                         substitute != nullptr});
  return true;
}

std::optional<std::int64_t> NewSliceRouter::route_slices(const PeerTracker& peers,
                                                         std::int64_t time_ns,
                                                         SliceQueues& queues) {
  SliceSet& queue = queues.get_queue(QueueKind::kNew);
  SliceSet running_slices;
  std::optional<std::int64_t> slice;
  while ((slice = queue.find_first_slice())) {
    if (const auto job = queues.get_running_jobs().find(*slice);
        job != queues.get_running_jobs().end()) {
      // A takeover also queues the slices that this merger is merging already.
      if (job->second.kind != QueueKind::kNew) {
        running_slices.insert_range({*slice, *slice + 1});
      } else {
        assigned_slices_.erase(*slice);
        queues.add_range(QueueKind::kCheck, {*slice, *slice + 1});
      }
    } else if (!leave_slice(*slice, peers, time_ns, queues)) {
      break;
    }
    queue.erase_range({*slice, *slice + 1});
  }
  queue.insert_slices(running_slices);
  return slice && !is_saturated(peers.find_successor(*slice), queues) ? slice : std::nullopt;
}

std::vector<DelegatedSlice> NewSliceRouter::list_delegated_slices() const {
  std::vector<DelegatedSlice> slices;
  for (const auto& [slice, delegation] : delegations_) {
    if (!delegation.is_takeover) {
      slices.push_back({slice, delegation.merger_index});
    }
  }
  return slices;
}

}  // namespace curlew
