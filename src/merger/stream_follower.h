#pragma once

#include <chrono>
#include <functional>
#include <map>

#include "common/byte_stream.h"
#include "merger/merger_quorum.h"
#include "merger/merger_set.h"
#include "merger/revision_loader.h"
#include "merger/revision_query.h"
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
  /// If set, it is called twice a second while no slice can be returned. An error ends the wait.
  std::function<Result<>()> check_consumer;
};

struct FollowedSlice {
  SliceManifest manifest;
  /// An earlier revision was returned. This one includes it, except for sources with a gap.
  bool replaces_earlier = false;
  std::uint64_t added_event_count = 0;  ///< Since that one.
  std::optional<SliceReader> events;    ///< It may lack those outside of `from_ns` and `to_ns`.
};

struct StreamStart {
  SliceGrid grid;
  std::int64_t first_slice = 0;
};

/// Waits for any merger's status, for up to 10 s after the lookup of their names. Refuses mergers
/// with different slice lengths.
[[nodiscard]] Result<StreamStart> wait_for_stream(MergerSet& mergers);

/// Follows the stream across its mergers. It returns each slice once, in order, and again for each
/// revision that adds events, marks further ones as uncertain or changes its state.
///
/// It reads the next few slices and the announced revisions concurrently. It takes a revision
/// without a slow merger's manifest wherever it would take it if that merger were unreachable,
/// except that a conclusion which needs a quorum waits for every answer.
class StreamFollower {
 public:
  [[nodiscard]] static Result<StreamFollower> open_stream(FollowerOptions options);

  /// Blocks. Returns std::nullopt after `to_ns`, once no known revision is left to return.
  [[nodiscard]] Result<std::optional<FollowedSlice>> read_slice();

 private:
  static constexpr std::size_t kMaxRecentManifestSize = std::size_t{64} << 20;

  static constexpr std::int64_t kMinWindowSize = 2;

  /// A slice whose manifests or data are being read.
  struct ActiveSlice {
    RevisionQuery query;
    RevisionLoader loader;
    bool is_examined = false;  ///< With every answer that `query` has.
    bool is_loaded = false;
    // These are of the last examination.
    bool is_partial = false;
    bool has_quorum = false;    ///< Of the mergers that have answered.
    bool needs_answers = true;  ///< A slow merger's answer may not be omitted.
    std::vector<std::string> warnings;
  };

  /// Together, these give the slices to read again when an unreachable merger returns.
  struct MergerProgress {
    std::optional<ChangePosition> position;  ///< Of its last status.
    SliceSet skipped_slices;                 ///< They were read while it was unreachable.
  };

  StreamFollower() = default;

  /// Waits up to 10 s for a quorum.
  [[nodiscard]] Result<std::int64_t> wait_for_first_slice();
  [[nodiscard]] Result<> poll_changes();
  void queue_retries();
  [[nodiscard]] Result<> check_expired_slices();
  /// Requests the manifests of the changed slices, as far as the limits allow.
  void start_queries();
  void start_query(std::int64_t slice_index);
  /// Collects the manifests, and forgets the slices for which nothing is left to do.
  [[nodiscard]] Result<> advance_queries();
  /// Starts downloads for `slices` in ascending order, as far as the limit allows.
  [[nodiscard]] Result<> advance_downloads(SliceRange slices);
  /// Returns a slice of which a revision can be returned now.
  [[nodiscard]] std::optional<std::int64_t> choose_loaded_slice();
  /// Fails if a returned slice has not kept `min_state`, or may have a revision that was not read.
  [[nodiscard]] Result<> check_revisions() const;
  /// Selects the revisions that may be taken.
  [[nodiscard]] Result<> examine_slice(std::int64_t slice_index, ActiveSlice& active);
  [[nodiscard]] SliceKnowledge take_knowledge(std::int64_t slice_index);
  [[nodiscard]] Result<FollowedSlice> take_slice(std::int64_t slice_index);
  void explain_wait(std::int64_t slice_index, const SliceManifest& awaited,
                    const std::vector<std::string>& warnings);
  void advance_slice();

  FollowerOptions options_;
  std::unique_ptr<MergerSet> mergers_;
  MergerQuorum quorum_;
  SliceGrid grid_;
  SliceRange slices_;
  std::int64_t next_slice_ = 0;
  std::vector<MergerProgress> merger_progress_;
  std::shared_ptr<ReadSignal> signal_ = std::make_shared<ReadSignal>();
  std::map<std::int64_t, ActiveSlice> active_slices_;
  /// Limits both the slices from `next_slice_` on and the revisions that are read at once.
  std::int64_t window_size_ = kMinWindowSize;
  std::int64_t window_end_ = 0;  ///< The slices before it have been queued.
  SliceSet changed_slices_;
  SliceSet retried_slices_;
  /// The join of the manifests of each slice of which a revision is still to be returned.
  std::map<std::int64_t, SliceManifest> pending_slices_;
  bool has_reported_wait_ = false;  ///< For `next_slice_`.
  bool has_missed_revision_ = false;
  bool has_awaited_quorum_ = false;
  bool prefers_revision_ = false;
  std::chrono::steady_clock::time_point poll_time_;
  std::chrono::steady_clock::time_point retry_time_;
  std::chrono::steady_clock::time_point warning_time_;
  std::chrono::steady_clock::time_point consumer_check_time_;
  ReturnedSlices returned_slices_{kMaxRecentManifestSize};
};

}  // namespace curlew
