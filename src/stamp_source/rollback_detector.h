#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "platform/worker.h"
#include "stamp_source/stamp_index.h"

// To its publisher, a host that is rolled back to a snapshot has only been down or paused. Only a
// merger that saw a later listing can tell that events are lost.
//
// Invariant: each accepted listing descends from every listing of its index that was observed
// before its request, by any merger. An index that has diverged from such a listing, or that was
// replaced, is rejected permanently. A listing that is only older may be from a cache.

namespace curlew {

/// Identifies a listing that was durable on its host.
struct ObservedListing {
  std::uint64_t index_id = 0;
  std::uint32_t run_id = 0;
  std::uint64_t sequence_number = 0;

  bool operator==(const ObservedListing&) const = default;
};

/// What is known about one source's past. Mergers store and exchange it.
struct SourceObservations {
  std::vector<ObservedListing> listings;
  std::vector<std::uint64_t> rejected_index_ids;

  bool operator==(const SourceObservations&) const = default;
};

/// Checks the listings of one source. Not thread-safe.
class RollbackDetector {
 public:
  /// Records `listing`, or returns an error, which has the kind kBadInput if it is permanent.
  [[nodiscard]] Result<> check_listing(const StampIndex& listing, SteadyTime request_time,
                                       SteadyTime now);

  /// Adds those of an earlier process or of a peer.
  void add_observations(const SourceObservations& observations, SteadyTime now);
  [[nodiscard]] SourceObservations get_observations() const;

 private:
  struct Observation {
    ObservedListing listing;
    SteadyTime time;  ///< A request from before this time may return an older listing.
    std::optional<std::uint64_t> first_stale_number;  ///< The first lower one since `time`.
  };

  void add_listing(const ObservedListing& listing, SteadyTime now);
  void reject_index(std::uint64_t index_id);
  [[nodiscard]] bool is_rejected(std::uint64_t index_id) const;

  std::vector<Observation> observations_;
  std::vector<std::uint64_t> rejected_index_ids_;
};

}  // namespace curlew
