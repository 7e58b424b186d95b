#include "stamp_format/block_search.h"

#include <algorithm>
#include <string_view>
#include <utility>

namespace curlew::stamp_format {

std::optional<LocatedBlock> scan_for_block(Bytes bytes, const FileHeader& file,
                                           std::uint64_t offset) {
  static constexpr auto kMagic = BlockHeader{}.magic;
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  for (std::size_t index = 0;
       (index = text.find(kMagic.data(), index, kMagic.size())) != std::string_view::npos;
       ++index) {
    if (LocatedBlock block{offset + index};
        decode_block_header(bytes.subspan(index), file, block.offset, block.header) ==
        DecodeStatus::kOk) {
      return block;
    }
  }
  return std::nullopt;
}

BlockSearch::BlockSearch(const FileHeader& file, std::uint64_t file_size, RangeReader read_range)
    : file_(file), file_size_(file_size), read_range_(std::move(read_range)) {}

std::optional<LocatedBlock> BlockSearch::scan_range(std::uint64_t begin_offset,
                                                    std::uint64_t end_offset) const {
  constexpr std::uint64_t kStepSize = 16 * std::uint64_t{1024};
  for (std::uint64_t offset = begin_offset; offset < end_offset; offset += kStepSize) {
    const std::uint64_t start_count = std::min(kStepSize, end_offset - offset);
    const std::size_t size = std::min(start_count + sizeof(BlockHeader) - 1, file_size_ - offset);
    if (auto block = scan_for_block(read_range_(offset, size), file_, offset)) {
      return block;
    }
  }
  return std::nullopt;
}

std::optional<LocatedBlock> BlockSearch::find_next_block(std::uint64_t offset) const {
  return scan_range(offset, file_size_);
}

std::optional<LocatedBlock> BlockSearch::find_last_block() const {
  return bisect_blocks(
      [this](const LocatedBlock& block) { return block.get_end_offset() <= file_size_; });
}

std::optional<LocatedBlock> BlockSearch::bisect_blocks(
    const std::function<bool(const LocatedBlock&)>& predicate) const {
  std::optional<LocatedBlock> last_match;
  // Any later match starts in [low, high).
  for (std::uint64_t low = sizeof(FileHeader), high = file_size_; low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    if (const auto block = scan_range(middle, high); block && predicate(*block)) {
      last_match = block;
      low = block->get_end_offset();
    } else {
      high = middle;
    }
  }
  return last_match;
}

std::optional<LocatedBlock> BlockSearch::find_last_block_before(std::int64_t time_ns) const {
  return bisect_blocks([&](const LocatedBlock& block) {
    return block.header.totals.max_time_ns < time_ns && block.get_end_offset() <= file_size_;
  });
}

}  // namespace curlew::stamp_format
