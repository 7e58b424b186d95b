#include "merger/file_update.h"

#include <algorithm>

#include "stamp_format/file_name.h"

namespace curlew {
namespace {

std::uint64_t count_bytes_before(std::span<const ListedRange> ranges, std::uint64_t offset) {
  std::uint64_t byte_count = 0;
  for (const ListedRange& range : ranges) {
    byte_count += std::clamp(offset, range.begin_offset, range.end_offset) - range.begin_offset;
  }
  return byte_count;
}

/// Returns the smallest range that has the lost bytes of the file `id` within `limits`.
std::optional<FileByteRange> find_lost_bytes(std::span<const ListedLoss> losses,
                                             const StampFileId& id, const FileByteRange& limits) {
  std::optional<FileByteRange> hull;
  for (const ListedLoss& loss : losses) {
    const FileByteRange lost{std::max(loss.begin_offset, limits.begin_offset),
                             std::min(loss.end_offset, limits.end_offset)};
    if (loss.file_id == id && loss.begin_offset != 0 && lost.begin_offset < lost.end_offset) {
      hull = {std::min(hull.value_or(lost).begin_offset, lost.begin_offset),
              std::max(hull.value_or(lost).end_offset, lost.end_offset)};
    }
  }
  return hull;
}

}  // namespace

bool has_restored_blocks(const MergedFile& file, std::span<const ListedRange> ranges) {
  const auto is_listed = [ranges](const FileByteRange& skipped) {
    return count_bytes_before(ranges, skipped.end_offset) >
           count_bytes_before(ranges, skipped.begin_offset);
  };
  return count_bytes_before(ranges, file.end_offset) > file.byte_count ||
         std::ranges::any_of(file.skipped_ranges, is_listed);
}

bool can_replace_file(const MergedFile& file, std::span<const ListedRange> ranges,
                      const SourceListing& listing) {
  // An index before version 3 does not say which bytes it has lost.
  if (listing.has_gap && listing.losses.empty() && file.skipped_ranges.empty()) {
    return false;
  }
  MergedFile replacement{.id = file.id};
  add_merged_blocks(replacement, ranges, ranges.back().end_offset, listing.losses);
  return replacement.includes_bytes(file) &&
         count_bytes_before(ranges, file.end_offset) >= file.byte_count;
}

void add_merged_blocks(MergedFile& file, std::span<const ListedRange> ranges,
                       std::uint64_t end_offset, std::span<const ListedLoss> losses) {
  if (file.end_offset == 0) {
    file.name = get_final_file_name(ranges.front().file.name);
    file.begin_offset = ranges.front().begin_offset;
  }
  for (const ListedRange& range : ranges) {
    if (range.begin_offset >= end_offset) {
      break;
    }
    if (const auto lost = find_lost_bytes(losses, file.id, {file.end_offset, range.begin_offset})) {
      file.skipped_ranges.push_back(*lost);
    }
    file.end_offset = std::min(range.end_offset, end_offset);
  }
  file.byte_count += count_bytes_before(ranges, end_offset);
  file.required_end_offset = std::max(file.required_end_offset, file.end_offset);
}

void require_bytes(MergedFile& file, std::uint64_t end_offset) {
  if (end_offset > file.end_offset) {
    file.required_end_offset =
        std::max({file.required_end_offset, end_offset, file.checked_end_offset + 1});
  }
}

void require_unread_bytes(MergedSource& source) {
  for (MergedFile& file : source.files) {
    if (file.unread_end_offset > file.checked_end_offset) {
      require_bytes(file, file.unread_end_offset);
    }
  }
}

void clear_file_gap(MergedFile& file) {
  file.skipped_ranges.clear();
  if (file.has_gap()) {
    file.checked_end_offset = file.required_end_offset;
  }
}

std::string get_final_file_name(const std::string& file_name) {
  std::optional<RotatedFileName> name = parse_rotated_path(file_name);
  if (!name) {
    return file_name;
  }
  name->is_open = false;
  return format_rotated_path(*name);
}

}  // namespace curlew
