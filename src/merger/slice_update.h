#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "merger/manifest.h"
#include "merger/stream_settings.h"

// Brings one slice up to date on this merger. All I/O goes through SliceIo, so that a model can
// replace it.

namespace curlew {

/// In descending order of priority.
enum class JobKind : std::uint8_t {
  kNew,       ///< Readers are waiting for the slice's first revision.
  kRevision,  ///< A source or a peer has reported a change of the slice.
  kCheck,     ///< A change may have gone unreported, as during a restart.
};

struct JobSource {
  /// The latest listing for any interval, without its ranges; or null.
  std::shared_ptr<const SourceListing> listing;
  bool is_skipped = false;  ///< It would delay the slice, and counts as missing.
  bool is_reachable = false;
};

struct SliceJob {
  std::int64_t slice_index = 0;
  StreamInterval interval;
  JobKind kind = JobKind::kNew;
  /// Only the owner contacts the sources. The other holders of a slice copy its revisions.
  bool is_owner = true;
  /// A source is still catching up with the slice, so an existing revision gets no new blocks yet.
  bool is_revision_deferred = false;
  /// By how much the job may wait beyond the source timeout. It is 0 for a slice that is on time.
  std::int64_t max_extension_ns = 0;
  std::vector<JobSource> sources;  ///< As the sources file. Empty unless `is_owner`.
  std::shared_ptr<const SourceTable> table = std::make_shared<SourceTable>();
  std::uint64_t edit_count = 0;  ///< Of `table` in this run.
};

struct SourceOutcome {
  std::size_t source_index = 0;
  std::optional<ListingVersion> version;  ///< Empty if the slice still needs something of it.
  std::string error;
  bool has_timed_out = false;
  bool was_contacted = false;
  bool is_complete = false;  ///< An earlier revision has the source as complete.
};

struct SliceOutcome {
  std::optional<SliceManifest> stored_manifest;  ///< If the job has stored a revision.
  bool was_merged = false;                       ///< The stored revision is not a copy.
  std::uint64_t merged_event_count = 0;          ///< In the layer that the job has written.
  bool needs_retry = false;                      ///< A peer's revision could not be read.
  bool has_new_gap = false;  ///< A source has a gap that no earlier revision had.
  /// The slice waits for a source that this merger's sources file lacks.
  bool lacks_unlisted_source = false;
  std::vector<SourceOutcome> sources;
  // The sources for SourceRecord::add_coverage() and SourceRecord::add_overrun().
  std::vector<std::pair<std::string, std::uint64_t>> new_coverage;  ///< With the index.
  std::vector<std::string> overrun_names;
  std::vector<std::string> warnings;
};

struct StoredRevision {
  std::size_t merger_index = 0;
  bool is_local = false;
  SliceManifest manifest;
};

struct RevisionList {
  std::vector<StoredRevision> revisions;       ///< The local one is the first.
  bool has_failure = false;                    ///< A merger that seemed reachable did not answer.
  std::vector<std::string> warnings;           ///< About damaged manifests, which count as absent.
  std::optional<SliceManifest> lost_manifest;  ///< The local one, if its data is damaged.
};

/// The blocks of one stamp file that no earlier revision has.
struct NewBlocks {
  std::size_t source_index = 0;
  std::string source_name;          ///< Another source's if the slice has the file under that name.
  std::vector<ListedRange> ranges;  ///< Ascending, and not empty.
  std::vector<ListedLoss> losses;   ///< Of the source.
  std::int64_t listing_watermark_ns = 0;
  // SliceIo::merge_revision() sets these.
  std::uint64_t end_offset = 0;  ///< The blocks before it were merged; 0 if none was.
  std::string error;             ///< Why the others were not.
  bool has_timed_out = false;
  bool is_absent = false;     ///< The listed name lacks them, perhaps only after a rename.
  bool is_file_gone = false;  ///< It is absent, and the publisher has had time to list a rename.
};

/// Identifies a stamp file in a revision.
struct SourceFileKey {
  std::string source;
  StampFileId id;

  auto operator<=>(const SourceFileKey&) const = default;
};

/// An earlier revision, and the files that a new one takes from it.
struct MergeBase {
  const SliceManifest* manifest = nullptr;
  std::vector<SourceFileKey> files;  ///< Sorted.
};

struct MergedData {
  SliceData data;
  std::vector<std::pair<SourceFileKey, std::uint64_t>> event_counts;  ///< Those above 0.
  std::vector<SliceData> lower_layers;  ///< Those of the base that the revision keeps.
};

/// The I/O of one job. An error, other than a source's, means that the local disk has failed.
class SliceIo {
 public:
  virtual ~SliceIo() = default;

  [[nodiscard]] virtual Result<RevisionList> fetch_revisions() = 0;
  /// Makes the revision's data a local input. Returns why it cannot be read, or an empty string.
  [[nodiscard]] virtual Result<std::string> load_data(const StoredRevision& revision) = 0;
  /// For JobKind::kNew, first waits for the sources that are about to complete the slice.
  [[nodiscard]] virtual std::vector<Result<SourceListing>> list_sources(
      std::span<const std::size_t> source_indexes) = 0;
  /// Merges loaded data with as much of `blocks` as is valid. Returns std::nullopt if there is one
  /// base and no valid block.
  [[nodiscard]] virtual Result<std::optional<MergedData>> merge_revision(
      std::span<const MergeBase> bases, std::span<NewBlocks> blocks) = 0;
  /// Makes the manifest and its data durable, and then replaces the local revision.
  [[nodiscard]] virtual Result<> store_revision(const SliceManifest& manifest) = 0;
};

/// Returns whether `listing` shows that the source may have changed `interval` since `version`.
[[nodiscard]] bool has_changed(const SourceListing& listing, const ListingVersion& version,
                               const StreamInterval& interval);

/// Afterwards, the local revision includes every revision that could be read and, on the owner,
/// every block that the sources could deliver. Stores nothing if that was already so.
[[nodiscard]] Result<SliceOutcome> update_slice(const SliceJob& job,
                                                std::span<const StreamSource> sources, SliceIo& io);

}  // namespace curlew
