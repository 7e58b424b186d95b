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
//
// Invariant: the downtime of a reboot that left a writer or the publisher unclosed is an unproved
// gap, unless a merger observed the host until its last watermark. A power loss in a partition
// gives the same listings as a rollback.

namespace curlew {

/// Places a listing in time.
struct IndexPosition {
  std::int64_t watermark_ns = 0;
  std::uint64_t index_id = 0;

  auto operator<=>(const IndexPosition&) const = default;
};

/// Identifies a listing that was durable on its host.
struct ObservedListing {
  std::uint64_t index_id = 0;
  std::uint32_t run_id = 0;
  std::uint64_t sequence_number = 0;
  std::int64_t watermark_ns = 0;  ///< Of the listing that was read.
  std::uint32_t nonce = 0;        ///< 0 for an index of version 2.

  bool operator==(const ObservedListing&) const = default;
};

/// How far a merger has followed one boot of a host while it was running.
struct ObservedBoot {
  std::uint64_t boot_key = 0;
  std::int64_t max_watermark_ns = 0;  ///< Of the host or of any writer.

  bool operator==(const ObservedBoot&) const = default;
};

/// What is known about one source's past. Mergers store and exchange it.
struct SourceObservations {
  std::vector<ObservedListing> listings;
  std::vector<std::uint64_t> rejected_index_ids;
  std::vector<ObservedBoot> boots;

  bool operator==(const SourceObservations&) const = default;
};

/// Checks the listings of one source. Not thread-safe.
class RollbackDetector {
 public:
  /// Records `listing`, or returns an error, which has the kind kBadInput if it is permanent.
  [[nodiscard]] Result<> check_listing(const StampIndex& listing, SteadyTime request_time,
                                       SteadyTime now);

  /// `listing` has passed check_listing(). `poll_interval_ns` is the usual time between two.
  [[nodiscard]] std::vector<StreamInterval> list_unproved_gaps(const StampIndex& listing,
                                                               std::int64_t poll_interval_ns) const;

  /// Returns the last observed listing that the latest rollback has undone. A listing of that index
  /// with a higher watermark proves nothing, even if another merger has accepted it.
  [[nodiscard]] const std::optional<IndexPosition>& get_rollback() const { return rollback_; }

  /// Returns whether a listing of the index has been observed, and the index is not rejected.
  [[nodiscard]] bool follows_index(std::uint64_t index_id) const;

  /// Adds those of an earlier process or of a peer.
  void add_observations(const SourceObservations& observations, SteadyTime now);
  [[nodiscard]] SourceObservations get_observations() const;

 private:
  struct Observation {
    ObservedListing listing;
    SteadyTime time;  ///< A request from before this time may return an older listing.
    std::optional<std::uint64_t> first_stale_number;  ///< The first lower one since `time`.
    /// The source has advanced below the listing, as several caches or a restored host do.
    bool needs_nonce = false;

    /// Returns whether the source has lost the listing. `current` was requested after `time`, and
    /// has a lower sequence number.
    [[nodiscard]] bool check_older_listing(const StampIndex& current);
    /// The same for any `current` whose sequence number is not lower.
    [[nodiscard]] bool check_later_listing(const StampIndex& current) const;
  };

  void add_listing(const ObservedListing& listing, SteadyTime now);
  void observe_watermark(const ObservedBoot& boot, SteadyTime request_time);
  void add_rollback(const ObservedListing& lost);
  void add_boot(const ObservedBoot& boot);
  /// Keeps the observations small, because they are written twice a second.
  void remove_unneeded_boots(const StampIndex& listing);
  void reject_index(std::uint64_t index_id);
  [[nodiscard]] bool is_rejected(std::uint64_t index_id) const;

  std::vector<Observation> observations_;
  std::vector<std::uint64_t> rejected_index_ids_;
  std::optional<IndexPosition> rollback_;
  std::vector<ObservedBoot> boots_;  ///< Sorted by time.
  /// The latest watermark, whether or not it has counted, and when it was first requested.
  std::optional<ObservedBoot> last_boot_;
  SteadyTime last_boot_time_;
};

}  // namespace curlew
