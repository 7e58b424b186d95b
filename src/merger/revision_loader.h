#pragma once

#include <map>
#include <set>

#include "merger/data_download.h"
#include "merger/merger_set.h"
#include "stream/slice_reader.h"

namespace curlew {

/// Downloads any one of the revisions that a reader may take of a slice, without blocking.
class RevisionLoader {
 public:
  /// It may omit events outside of `interval`.
  RevisionLoader(MergerSet& mergers, std::int64_t slice_index, StreamInterval interval,
                 std::shared_ptr<ReadSignal> signal)
      : mergers_(mergers),
        slice_index_(slice_index),
        interval_(interval),
        signal_(std::move(signal)) {}

  /// `revisions` have the same events, and the preferred one is the first. It keeps what it has
  /// downloaded of their data files. Without `needs_data`, the first one is loaded at once.
  void set_revisions(std::vector<StoredRevision> revisions, bool needs_data);
  /// Also removes the downloads.
  void clear_revisions();

  /// False once every revision has failed.
  [[nodiscard]] bool has_revision() const { return !revisions_.empty(); }
  [[nodiscard]] bool has_download() const { return !downloads_.empty(); }
  /// Requires has_revision().
  [[nodiscard]] std::uint64_t get_download_size() const;

  /// Starts and collects the downloads. Returns whether a revision is loaded. Adds to `warnings`
  /// for each one that fails. An error is that of a scratch file.
  [[nodiscard]] Result<bool> advance_downloads(std::vector<std::string>& warnings);

  // These require a loaded revision.
  [[nodiscard]] SliceManifest& get_manifest() { return revisions_.front().manifest; }
  /// Returns std::nullopt without `needs_data`.
  [[nodiscard]] Result<std::optional<SliceReader>> open_events() const;

 private:
  /// SliceData::id, and whether only the segments that overlap `interval_` are downloaded.
  using DownloadKey = std::pair<std::uint64_t, bool>;

  [[nodiscard]] DownloadKey get_key(const SliceManifest& manifest, const SliceData& file) const;
  /// Returns std::nullopt while a download runs, and then why one has failed, or an empty string.
  [[nodiscard]] Result<std::optional<std::string>> advance_revision(const SliceManifest& manifest);
  [[nodiscard]] std::vector<MergerTransport*> list_holders(const SliceData& file) const;

  MergerSet& mergers_;
  std::int64_t slice_index_;
  StreamInterval interval_;
  std::shared_ptr<ReadSignal> signal_;
  std::vector<StoredRevision> revisions_;
  bool needs_data_ = false;
  std::map<DownloadKey, DataDownload> downloads_;
  std::set<DownloadKey> attempted_keys_;  ///< Since set_revisions().
  SteadyTime start_time_;                 ///< Of the first download.
};

}  // namespace curlew
