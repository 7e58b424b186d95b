#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>

#include "common/byte_stream.h"
#include "merger/merger_set.h"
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
  bool replaces_earlier = false;  ///< An earlier revision was returned, and this one includes it.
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
/// revision that adds events, marks further ones as uncertain or raises its state.
class StreamFollower {
 public:
  [[nodiscard]] static Result<StreamFollower> open_stream(FollowerOptions options);

  /// Blocks. Returns std::nullopt after `to_ns`.
  [[nodiscard]] Result<std::optional<FollowedSlice>> read_slice();

 private:
  struct ReturnedSlice {
    std::uint64_t event_count = 0;
    std::uint64_t uncertain_count = 0;
    SourceState state = SourceState::kMissing;
  };

  StreamFollower() = default;

  [[nodiscard]] Result<> poll_changes();
  /// Returns a revision of the slice that can be returned now, if there is one.
  [[nodiscard]] Result<std::optional<FollowedSlice>> examine_slice(std::int64_t slice_index);
  [[nodiscard]] bool is_successor(std::int64_t slice_index, const SliceManifest& manifest) const;
  [[nodiscard]] Result<> explain_wait(const RevisionList& list);
  /// Returns an empty manifest for a slice that is no longer among the recent ones.
  [[nodiscard]] SliceManifest decode_returned_manifest(std::int64_t slice_index) const;
  /// No revision succeeds one whose copies and stamp files are all lost, so a message replaces it.
  void report_divergence(std::int64_t slice_index, const RevisionList& list) const;
  void remember_slice(std::int64_t slice_index, const SliceManifest& manifest);

  FollowerOptions options_;
  std::unique_ptr<MergerSet> mergers_;
  SliceGrid grid_;
  SliceRange slices_;
  std::int64_t next_slice_ = 0;
  std::vector<std::optional<MergerStatus>> statuses_;
  std::string unreachable_reason_;  ///< Of any merger; empty if all are reachable.
  SliceSet changed_slices_;
  SliceSet retried_slices_;
  bool has_reported_wait_ = false;  ///< For `next_slice_`.
  bool prefers_revision_ = false;
  std::chrono::steady_clock::time_point poll_time_;
  std::chrono::steady_clock::time_point retry_time_;
  std::chrono::steady_clock::time_point warning_time_;
  std::deque<ReturnedSlice> returned_slices_;       ///< From `slices_.begin`.
  std::map<std::int64_t, Bytes> recent_manifests_;  ///< Encoded.
  std::size_t recent_manifest_size_ = 0;
};

}  // namespace curlew
