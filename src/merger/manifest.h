#pragma once

#include <compare>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stamp_source/rollback_detector.h"
#include "stamp_source/source_listing.h"
#include "stream/slice_directory.h"

// Invariant: of each stamp file in its manifest, a revision of a slice has exactly the slice's
// events that precede `end_offset` and are not in `skipped_ranges`.
//
// Invariant: a manifest stores only values that rise, each in a total order, so any two revisions
// have a least upper bound. The state is computed from those values, and can fall and recover.

namespace curlew {

enum class SourceState : std::uint8_t {
  kMissing,   ///< Its watermark had not passed the slice, or its blocks could not be read.
  kGap,       ///< It no longer has all of its events of the slice.
  kComplete,  ///< The revision has every block that the source listed behind its watermark.
};

/// The relation of a slice to a source's lifetimes.
enum class SourceRole : std::uint8_t {
  kExcluded,
  kAdjacent,  ///< The source has no event in the slice, but can make one of its events uncertain.
  kExpected,
};

/// The role of a source according to one edit of its lifetimes. A later edit overrides it.
struct SourceMembership {
  std::uint64_t edit_number = 0;
  SourceRole role = SourceRole::kExpected;

  auto operator<=>(const SourceMembership&) const = default;
};

/// The bytes of a stamp file from `begin_offset` up to, but not including, `end_offset`.
struct FileByteRange {
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;

  [[nodiscard]] bool overlaps(const FileByteRange& other) const {
    return begin_offset < other.end_offset && other.begin_offset < end_offset;
  }
  auto operator<=>(const FileByteRange&) const = default;
};

struct MergedFile {
  StampFileId id;
  std::string name;  ///< Without ".open".
  // Both are 0 if no block is merged.
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  std::uint64_t byte_count = 0;   ///< Of the merged blocks, which need not be adjacent.
  std::uint64_t event_count = 0;  ///< In the slice.
  /// Bytes that the source had lost. They are sorted, not adjacent, and end before `end_offset`.
  std::vector<FileByteRange> skipped_ranges;
  /// The slice may have events up to here: a source has listed them, or a revision has had them.
  std::uint64_t required_end_offset = 0;
  /// A listing without a gap had no block of the slice from `end_offset` up to here.
  std::uint64_t checked_end_offset = 0;
  /// Of the listing that had the last merged block; 0 in version 1.
  std::int64_t listing_watermark_ns = 0;
  /// Late blocks up to here were listed, and could not be read. They are required once the source
  /// has a gap instead.
  std::uint64_t unread_end_offset = 0;

  /// The greater of two revisions of a file has the first byte that only one of them has.
  [[nodiscard]] std::strong_ordering compare_merged_bytes(const MergedFile& other) const;
  /// Returns whether it has every merged byte of `other`.
  [[nodiscard]] bool includes_bytes(const MergedFile& other) const;
  [[nodiscard]] bool has_gap() const;

  bool operator==(const MergedFile&) const = default;
};

struct MergedSource {
  std::string name;
  /// The best result of any listing. It ignores `files` and `membership`: see get_state().
  SourceState coverage = SourceState::kMissing;
  ListingVersion version;         ///< Of a listing that is wholly merged; 0 if there is none.
  std::vector<MergedFile> files;  ///< Sorted by `id`.
  /// The last files of the writers that ended without their last block. Sorted.
  std::vector<std::string> unfinished_file_names;
  SourceMembership membership;
  /// The earliest listing that has made `coverage` complete; 0 in version 1, or if there is none.
  IndexPosition first_proof;
  /// The end of the name's previous lifetime, or 0. `coverage` is that of the host after it, so a
  /// higher value overrides `coverage`, `version` and `first_proof`.
  std::int64_t previous_end_ns = 0;
  /// False if the slice also overlaps that previous lifetime, whose host has not completed it.
  bool is_previous_covered = true;
  std::int64_t version_watermark_ns = 0;  ///< Of the listing with `version`; 0 in version 1.

  [[nodiscard]] SourceState get_state() const;
  [[nodiscard]] const MergedFile* find_file(const StampFileId& id) const;
  /// Inserts an empty record if there is none.
  [[nodiscard]] MergedFile& get_file(const StampFileId& id);
  void add_unfinished_file(const std::string& file_name);

  bool operator==(const MergedSource&) const = default;
};

/// Identifies an immutable file of events, which is one layer of a revision.
struct SliceData {
  std::uint64_t id = 0;  ///< Random. It is part of the file's name.
  std::uint64_t size = 0;
  std::uint32_t checksum = 0;
  SliceTotals totals;  ///< Of this layer combined with those below it.

  bool operator==(const SliceData&) const = default;
};

/// The record that a file had before a layer added blocks of it.
struct EarlierFile {
  std::string source;
  MergedFile file;
  std::uint32_t layer_index = 0;  ///< In SliceManifest::list_data_files(); from 1.

  bool operator==(const EarlierFile&) const = default;
};

/// Describes one revision of one slice.
struct SliceManifest {
  StreamInterval interval;
  std::uint64_t revision = 0;  ///< From 1. It exceeds that of each revision that this one replaced.
  SliceData data;  ///< The top layer. Its `id` and `totals` are those of the whole revision.
  std::vector<MergedSource> sources;  ///< Sorted by name.
  /// The files of earlier revisions that have the other events, oldest first.
  std::vector<SliceData> lower_layers;
  std::vector<EarlierFile> earlier_files;  ///< Sorted by `layer_index`.

  /// Returns `lower_layers`, and then `data`.
  [[nodiscard]] std::vector<SliceData> list_data_files() const;
  [[nodiscard]] const MergedSource* find_source(std::string_view name) const;
  /// Returns the lowest state of any source.
  [[nodiscard]] SourceState get_state() const;

  /// Returns whether this revision has every event of `other`.
  [[nodiscard]] bool includes_events(const SliceManifest& other) const;
  /// Returns whether joining `other` would change nothing but the listings that it names. Unless
  /// this revision has a gap, it then has every event of `other`. Its state can be the lower one.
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
