#pragma once

#include <chrono>
#include <functional>
#include <map>

#include "common/byte_stream.h"
#include "merger/merger_quorum.h"
#include "merger/merger_set.h"
#include "merger/revision_selection.h"
#include "stream/slice_reader.h"

namespace curlew {

struct FollowerOptions {
  std::vector<std::string> merger_locations;
  HttpCredentials credentials;
  std::optional<std::int64_t> from_ns;  ///< The default is the start of the stream.
  std::int64_t to_ns = kStreamLimit;
  /// A slice is returned once all of its sources have at least this state.
  SourceState min_state = SourceState::kComplete;
  bool loads_first_revisions = true;  ///< Whether these have their events.
  bool loads_later_revisions = false;
  std::function<void(const std::string&)> log_message;
};

struct FollowedSlice {
  SliceManifest manifest;
  /// An earlier revision was returned. This one includes it, except for sources with a gap.
  bool replaces_earlier = false;
  std::uint64_t added_event_count = 0;  ///< Since that one.
  std::optional<SliceReader> events;
};

struct StreamStart {
  SliceGrid grid;
  std::int64_t first_slice = 0;
};

/// Waits up to 10 s for any merger's status. Refuses mergers with different slice lengths.
[[nodiscard]] Result<StreamStart> wait_for_stream(MergerSet& mergers);

/// Follows the stream across its mergers. It returns each slice once, in order, and again for each
/// revision that adds events, marks further ones as uncertain or changes its state.
class StreamFollower {
 public:
  [[nodiscard]] static Result<StreamFollower> open_stream(FollowerOptions options);

  /// Blocks. Returns std::nullopt after `to_ns`, once no known revision is left to return.
  [[nodiscard]] Result<std::optional<FollowedSlice>> read_slice();

 private:
  static constexpr std::size_t kMaxRecentManifestSize = std::size_t{64} << 20;

  StreamFollower() = default;

  /// Waits up to 10 s for a quorum.
  [[nodiscard]] Result<std::int64_t> wait_for_first_slice();
  [[nodiscard]] Result<> poll_changes();
  /// Fails if a returned slice has not kept `min_state`.
  [[nodiscard]] Result<> check_revisions() const;
  /// Returns a revision of the slice that can be returned now, if there is one.
  [[nodiscard]] Result<std::optional<FollowedSlice>> examine_slice(std::int64_t slice_index);
  [[nodiscard]] SliceKnowledge take_knowledge(std::int64_t slice_index);
  /// Returns std::nullopt, and adds to `warnings`, if the revision's data cannot be read.
  [[nodiscard]] Result<std::optional<FollowedSlice>> load_slice(std::int64_t slice_index,
                                                                StoredRevision revision,
                                                                std::vector<std::string>& warnings);
  [[nodiscard]] Result<> explain_wait(std::int64_t slice_index, const SliceManifest& awaited,
                                      const std::vector<std::string>& warnings, bool has_quorum);
  void advance_slice();

  FollowerOptions options_;
  std::unique_ptr<MergerSet> mergers_;
  MergerQuorum quorum_;
  SliceGrid grid_;
  SliceRange slices_;
  std::int64_t next_slice_ = 0;
  std::vector<std::optional<MergerStatus>> statuses_;
  SliceSet changed_slices_;
  SliceSet retried_slices_;
  /// The join of the manifests of each slice of which a revision is still to be returned.
  std::map<std::int64_t, SliceManifest> pending_slices_;
  bool has_reported_wait_ = false;  ///< For `next_slice_`.
  bool has_missed_revision_ = false;
  bool prefers_revision_ = false;
  std::chrono::steady_clock::time_point poll_time_;
  std::chrono::steady_clock::time_point retry_time_;
  std::chrono::steady_clock::time_point warning_time_;
  ReturnedSlices returned_slices_{kMaxRecentManifestSize};
};

}  // namespace curlew
