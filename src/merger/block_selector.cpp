#include "merger/block_selector.h"

#include <algorithm>

#include "merger/file_update.h"

namespace curlew {

BlockSelector::BlockSelector(const SliceManifest& manifest,
                             std::span<const Result<SourceListing>> listings,
                             const ReplacementFailures& failed_replacements)
    : manifest_(manifest), failed_replacements_(failed_replacements) {
  std::vector<StampFileId> listed_ids;
  for (const Result<SourceListing>& listing : listings) {
    for (std::size_t index = 0; listing && index < listing->ranges.size(); ++index) {
      listed_ids.push_back(listing->ranges[index].file.get_id());
    }
  }
  std::ranges::sort(listed_ids);
  for (const MergedSource& source : manifest.sources) {
    for (const MergedFile& file : source.files) {
      if (file.end_offset != 0 && std::ranges::binary_search(listed_ids, file.id)) {
        holders_.emplace(file.id, &source.name);
      }
    }
  }
}

std::string BlockSelector::select_blocks(std::size_t source_index, const std::string& source_name,
                                         SourceListing& listing) {
  std::string last_error;
  for (auto first = listing.ranges.begin(); first != listing.ranges.end();) {
    const auto end = std::find_if(first, listing.ranges.end(), [&](const ListedRange& range) {
      return range.file.get_id() != first->file.get_id();
    });
    std::string error =
        select_file_blocks({.source_index = source_index, .source_name = source_name}, listing,
                           {std::exchange(first, end), end});
    if (!error.empty()) {
      last_error = std::move(error);
    }
  }
  return last_error;
}

std::string BlockSelector::select_file_blocks(NewBlocks file_blocks, SourceListing& listing,
                                              std::span<ListedRange> ranges) {
  const StampFileId id = ranges.front().file.get_id();
  if (const auto [other, is_new] = listed_ends_.emplace(id, ranges.back().end_offset); !is_new) {
    return other->second < ranges.back().end_offset
               ? ranges.front().file.name + ": another source lists it too"
               : "";
  }
  if (const auto holder = holders_.find(id);
      holder != holders_.end() && find_merged_file(file_blocks.source_name, id) == nullptr) {
    file_blocks.source_name = *holder->second;
  }
  const MergedFile* file = find_merged_file(file_blocks.source_name, id);
  std::uint64_t begin_offset = file != nullptr ? file->end_offset : 0;
  std::string error;
  if (file != nullptr && has_restored_blocks(*file, ranges)) {
    const auto failure = failed_replacements_.find(id);
    if (failure == failed_replacements_.end() && can_replace_file(*file, ranges, listing)) {
      replaced_ends.emplace(id, std::exchange(begin_offset, 0));
    } else if (failure == failed_replacements_.end() ||
               (failure->second.is_absent && file->skipped_ranges.empty())) {
      // United ranges also add bytes, to a file that may have been deleted after its merge.
      listing.has_gap = true;
    } else {
      error = failure->second.error;
    }
  }
  for (ListedRange& range : ranges) {
    range.begin_offset = std::max(range.begin_offset, begin_offset);
    if (range.begin_offset < range.end_offset) {
      file_blocks.ranges.push_back(std::move(range));
    }
  }
  if (!file_blocks.ranges.empty()) {
    file_blocks.losses = listing.losses;
    file_blocks.listing_watermark_ns = listing.watermark_ns;
    blocks.push_back(std::move(file_blocks));
  }
  return error;
}

const MergedFile* BlockSelector::find_merged_file(std::string_view source_name,
                                                  const StampFileId& id) const {
  const MergedFile* file = manifest_.find_source(source_name)->find_file(id);
  return file != nullptr && file->end_offset != 0 ? file : nullptr;
}

}  // namespace curlew
