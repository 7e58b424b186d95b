#pragma once

#include <map>

#include "merger/peer_tracker.h"

// Invariant: only a slice's owner decides who merges it. It delegates a slice instead of starting
// it, and only to the slice's next merger, so no two healthy mergers start the same one.
//
// Invariant: a delegated slice counts as unstored here until the peer announces a revision. If the
// peer fails or passes over it, the owner merges it. The owner and the holders do not change.

namespace curlew {

/// Decides which new slice this merger starts next, and which ones it leaves to peers.
class NewSliceRouter {
 public:
  explicit NewSliceRouter(const SchedulerOptions& options) : options_(options) {}

  /// Accepts the peer's delegations, and ends those to it that are among `changed_slices`.
  void observe_peer(const MergerStatus& status, const SliceSet& changed_slices,
                    SliceQueues& queues);
  /// Queues the delegated slices again whose peer will not store them.
  void reclaim_slices(const PeerTracker& peers, std::int64_t time_ns, SliceQueues& queues);
  /// Removes the slices that others merge from the front of the queue of new slices. Returns the
  /// next one, if it may start now.
  [[nodiscard]] std::optional<std::int64_t> route_slices(const PeerTracker& peers,
                                                         std::int64_t time_ns, SliceQueues& queues);
  void observe_start(std::int64_t slice) { assigned_slices_.erase(slice); }

  [[nodiscard]] bool is_delegated(std::int64_t slice) const { return delegations_.contains(slice); }
  /// Returns kStreamLimit if there is none.
  [[nodiscard]] std::int64_t find_first_delegated_slice() const {
    return delegations_.empty() ? kStreamLimit : delegations_.begin()->first;
  }
  [[nodiscard]] std::int64_t count_delegated_slices() const { return std::ssize(delegations_); }
  [[nodiscard]] std::vector<DelegatedSlice> list_delegated_slices() const;
  /// A peer had taken over the slices before it, and has stored them.
  [[nodiscard]] std::int64_t get_skipped_end() const { return skipped_end_; }

 private:
  struct Delegation {
    std::uint32_t merger_index = 0;
    std::uint64_t run_id = 0;
    std::int64_t time_ns = 0;
    bool is_takeover = false;  ///< The peer has started it unasked.
  };

  /// Returns whether this merger should start no further new slice for now.
  [[nodiscard]] bool is_saturated(const MergerStatus* successor, const SliceQueues& queues) const;
  [[nodiscard]] bool should_delegate(std::int64_t slice, const MergerStatus& successor,
                                     std::int64_t time_ns, const SliceQueues& queues) const;
  /// Returns whether another merger handles `slice`, which is then no longer new here.
  bool leave_slice(std::int64_t slice, const PeerTracker& peers, std::int64_t time_ns,
                   SliceQueues& queues);

  SchedulerOptions options_;
  std::map<std::int64_t, Delegation> delegations_;
  /// The unstarted slices that this merger has accepted or reclaimed, each with its owner.
  std::map<std::int64_t, std::uint32_t> assigned_slices_;
  std::map<std::uint32_t, std::vector<DelegatedSlice>> known_delegations_;  ///< By peer.
  std::int64_t skipped_end_ = 0;
};

}  // namespace curlew
