#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stamp_source/source_listing.h"
#include "stream/slice_directory.h"

// Invariant: of each stamp file in its manifest, a revision of a slice has exactly the slice's
// events that precede `end_offset`. Revisions are therefore ordered by these offsets, and any two
// have a least upper bound, which takes each file from the one with the higher offset.

namespace curlew {

/// A source's state only rises from one revision to the next.
enum class SourceState : std::uint8_t {
  kMissing,   ///< Its watermark had not passed the slice, or its blocks could not be read.
  kGap,       ///< It no longer has all of its events of the slice.
  kComplete,  ///< The revision has every block that the source listed behind its watermark.
};

struct MergedFile {
  StampFileId id;
  std::string name;  ///< Without ".open".
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  std::uint64_t byte_count = 0;   ///< Of the merged blocks, which need not be adjacent.
  std::uint64_t event_count = 0;  ///< In the slice.

  /// Orders two revisions of the file. The offset alone would do, unless a source with a gap has
  /// omitted a damaged block.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> get_progress() const {
    return {byte_count, end_offset};
  }

  bool operator==(const MergedFile&) const = default;
};

struct MergedSource {
  std::string name;
  SourceState state = SourceState::kMissing;
  ListingVersion version;         ///< Of a listing that is wholly merged, unless it is missing.
  std::vector<MergedFile> files;  ///< Sorted by `id`.
  /// The last files of the writers that ended without their last block. Sorted.
  std::vector<std::string> unfinished_file_names;

  [[nodiscard]] const MergedFile* find_file(const StampFileId& id) const;
  /// Inserts an empty record if there is none.
  [[nodiscard]] MergedFile& get_file(const StampFileId& id);
  void add_unfinished_file(const std::string& file_name);

  bool operator==(const MergedSource&) const = default;
};

/// Identifies an immutable file of events.
struct SliceData {
  std::uint64_t id = 0;  ///< Random. It is part of the file's name.
  std::uint64_t size = 0;
  std::uint32_t checksum = 0;
  SliceTotals totals;

  bool operator==(const SliceData&) const = default;
};

/// Describes one revision of one slice.
struct SliceManifest {
  StreamInterval interval;
  std::uint64_t revision = 0;  ///< From 1. It exceeds that of each revision that this one replaced.
  SliceData data;
  std::vector<MergedSource> sources;  ///< Sorted by name.

  [[nodiscard]] const MergedSource* find_source(std::string_view name) const;
  /// Returns the lowest state of any source.
  [[nodiscard]] SourceState get_state() const;

  /// Returns whether this revision has every event of `other`.
  [[nodiscard]] bool includes_events(const SliceManifest& other) const;
  /// Also requires each source's state to be at least that in `other`.
  [[nodiscard]] bool includes_revision(const SliceManifest& other) const;

  bool operator==(const SliceManifest&) const = default;
};

/// Raises the sources of `manifest` to their least upper bound with `sources`, which are sorted.
void join_sources(SliceManifest& manifest, std::span<const MergedSource> sources);

/// Returns the first few sources with `state`, separated by commas.
[[nodiscard]] std::string list_source_names(const SliceManifest& manifest, SourceState state);

/// Returns "sealed", "gap" or "complete".
[[nodiscard]] std::string_view get_slice_state_name(SourceState state);

}  // namespace curlew
