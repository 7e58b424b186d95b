#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "stamp_source/index_store.h"
#include "stamp_source/writer_follower.h"

namespace curlew {

/// The followers of all writers of a directory, and their checkpoint.
///
/// Invariant: each update visits every writer that has not ended, or whose files have changed.
class FollowerSet {
 public:
  /// For an index whose writers' positions are unknown.
  explicit FollowerSet(std::uint64_t index_id) : checkpoint_{index_id} {}
  explicit FollowerSet(IndexCheckpoint checkpoint);

  /// Call it after a scan of the directory. Returns the lowest watermark among the host and its
  /// writers.
  [[nodiscard]] std::int64_t follow_writers(IndexUpdate& update);
  /// Returns the writers that had not ended in the last follow_writers().
  [[nodiscard]] const std::set<std::uint64_t>& get_running_writers() const {
    return running_writers_;
  }
  /// Returns the writers that the last follow_writers() newly found ended without their last block,
  /// except imported ones.
  [[nodiscard]] const std::set<std::uint64_t>& get_newly_dead_writers() const {
    return newly_dead_writers_;
  }
  [[nodiscard]] bool is_writer_closed(std::uint64_t writer_id) const;

  /// Removes the writers that follow_writers() found ended, with neither a file nor a loss that one
  /// could end, except `kept_writers`.
  void remove_writers_without_files(StampDirectory& directory,
                                    const std::set<std::uint64_t>& kept_writers);

  /// Saves if a file is finished, because its deletion would otherwise look like a loss. With
  /// `saves_any_change`, it also saves progress within a file.
  [[nodiscard]] Result<> save_checkpoint(IndexStore& store, bool saves_any_change);

 private:
  /// Makes the changed writers active, and adds the followers of new ones.
  void activate_changed_writers(const IndexUpdate& update);
  void activate_polled_writers();
  void record_position(std::uint64_t writer_id, const WriterPosition& position);

  std::map<std::uint64_t, WriterFollower> followers_;
  std::set<std::uint64_t> active_writers_;
  /// These have ended, but have no records to prove it. Their files can grow without a
  /// notification.
  std::set<std::uint64_t> polled_writers_;
  std::uint64_t last_polled_writer_ = 0;
  std::vector<std::uint64_t> writers_without_files_;
  std::set<std::uint64_t> running_writers_;
  std::set<std::uint64_t> newly_dead_writers_;
  /// Has the current positions.
  IndexCheckpoint checkpoint_;
  bool is_checkpoint_changed_ = true;
  bool is_checkpoint_due_ = false;
  bool is_reindexing_ = true;  ///< The writers' positions are lost, and no scan has followed.
  /// The host's watermark before the last scan that found every writer.
  std::int64_t new_writer_watermark_ns_ = stamp_format::kNoTimeNs;
};

}  // namespace curlew
