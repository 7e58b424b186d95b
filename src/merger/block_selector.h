#pragma once

#include <map>

#include "merger/slice_update.h"

namespace curlew {

/// Why a file could not be merged again from its start.
struct ReplacementFailure {
  std::string error;
  bool is_absent = false;
};
using ReplacementFailures = std::map<StampFileId, ReplacementFailure>;

/// Selects the listed blocks that a slice lacks. A file keeps the source name that it has in the
/// slice, and is read from only one source.
class BlockSelector {
 public:
  /// `manifest` must not change during the selection.
  BlockSelector(const SliceManifest& manifest, std::span<const Result<SourceListing>> listings,
                const ReplacementFailures& failed_replacements);

  /// Consumes the ranges of `listing`, and sets its gap if it has restored blocks that cannot be
  /// merged. Returns why some blocks cannot be read from this source, or an empty string.
  [[nodiscard]] std::string select_blocks(std::size_t source_index, const std::string& source_name,
                                          SourceListing& listing);

  std::vector<NewBlocks> blocks;
  /// The previous end offset of each file that is merged again from its start.
  std::map<StampFileId, std::uint64_t> replaced_ends;

 private:
  /// `ranges` are those of one file.
  [[nodiscard]] std::string select_file_blocks(NewBlocks file_blocks, SourceListing& listing,
                                               std::span<ListedRange> ranges);
  [[nodiscard]] const MergedFile* find_merged_file(std::string_view source_name,
                                                   const StampFileId& id) const;

  const SliceManifest& manifest_;
  const ReplacementFailures& failed_replacements_;
  /// The source name of each listed and merged file.
  std::map<StampFileId, const std::string*> holders_;
  std::map<StampFileId, std::uint64_t> listed_ends_;  ///< From the first source that lists it.
};

}  // namespace curlew
