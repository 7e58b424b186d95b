#pragma once

#include <memory>
#include <optional>
#include <span>

#include "merger/slice_scheduler.h"

// Invariant: a merger that starts without settings merges no past slice until it has the table of a
// peer, or all peers have answered that they have none. Its sources file cannot tell it which hosts
// were removed.

namespace curlew {

/// What a merger knows at its start.
struct MergerStart {
  /// From its options. `table` has only `accepted_reboot_end_ns`.
  StreamSettings options;
  std::optional<StreamSettings> stored;
  std::int64_t current_slice = 0;
  bool is_restored = false;  ///< The directory is a copy, so it may lack slices that it once had.
};

/// Keeps a merger's settings current, without I/O. Not thread-safe.
class SettingsTracker {
 public:
  /// `peer_settings` are those that could be read. Refuses a change that would hide a source's
  /// events, or that can remove every copy of a slice.
  [[nodiscard]] static Result<SettingsTracker> start_run(
      const MergerStart& start, std::span<const StreamSettings> peer_settings);

  /// `settings` is null if the peer has answered that it has never run.
  void observe_peer(std::size_t merger_index, const StreamSettings* settings);
  /// Records what a job has learned about the sources' lifetimes.
  void observe_outcome(const SliceJob& job, const SliceOutcome& outcome);
  void observe_rollback(std::string_view source_name, const IndexPosition& rollback);
  void set_first_slice(std::int64_t first_slice);
  /// Passes on the changes since the last call, and learns from `scheduler` when a refill has
  /// ended.
  void update_scheduler(SliceScheduler& scheduler);
  /// Does nothing if `checkpoint` was made with other settings. Precedes update_scheduler().
  void resume_scheduler(SliceScheduler& scheduler, const SchedulerCheckpoint& checkpoint) const;
  [[nodiscard]] SchedulerCheckpoint make_checkpoint(SliceScheduler& scheduler);

  [[nodiscard]] const StreamSettings& get_settings() const { return settings_; }
  /// Rises with each change of the settings.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  SettingsTracker() = default;

  StreamSettings settings_;
  std::vector<bool> has_answered_;  ///< By merger.
  std::uint64_t change_count_ = 1;
  bool has_new_table_ = true;
  bool has_new_edit_ = false;
};

}  // namespace curlew
