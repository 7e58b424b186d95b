#pragma once

#include <span>

#include "merger/manifest.h"

// How a listing changes the record of one stamp file in a manifest. `ranges` are the listed ones of
// that file, and `losses` those of its source.

namespace curlew {

/// Returns whether `ranges` have blocks before the merged end of `file` that it lacks, as after the
/// repair of a damaged file.
[[nodiscard]] bool has_restored_blocks(const MergedFile& file, std::span<const ListedRange> ranges);

/// Returns whether merging `ranges` from the start would give every event that `file` has.
[[nodiscard]] bool can_replace_file(const MergedFile& file, std::span<const ListedRange> ranges,
                                    const SourceListing& listing);

/// Adds the blocks of `ranges` up to `end_offset`. They follow those that `file` has.
void add_merged_blocks(MergedFile& file, std::span<const ListedRange> ranges,
                       std::uint64_t end_offset, std::span<const ListedLoss> losses);

/// Gives `file` a gap unless it has merged the bytes up to `end_offset`.
void require_bytes(MergedFile& file, std::uint64_t end_offset);

/// For a source that no longer lists the late blocks which could not be read.
void require_unread_bytes(MergedSource& source);

/// Ends the gap of `file`, once it has every block of a listing that has no gap.
void clear_file_gap(MergedFile& file);

/// Returns the name that a stamp file has once it is finished.
[[nodiscard]] std::string get_final_file_name(const std::string& file_name);

}  // namespace curlew
