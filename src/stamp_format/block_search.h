#pragma once

#include <functional>
#include <optional>

#include "stamp_format/headers.h"

// A block header is valid only at its own offset and has the file's totals. The headers are
// therefore an index that can be searched from any offset, also while the file grows.

namespace curlew::stamp_format {

struct LocatedBlock {
  std::uint64_t offset = 0;
  BlockHeader header;

  [[nodiscard]] std::uint64_t get_end_offset() const { return offset + header.get_block_size(); }
};

/// Returns the first valid block header in `bytes`, which start at `offset` in the file.
[[nodiscard]] std::optional<LocatedBlock> scan_for_block(Bytes bytes, const FileHeader& file,
                                                         std::uint64_t offset);

/// Searches the first `file_size` bytes of a file. It skips damage, and checks no payload.
class BlockSearch {
 public:
  /// Returns `size` bytes from `offset`, or fewer on a failure. They stay valid until its next
  /// call.
  using RangeReader = std::function<Bytes(std::uint64_t offset, std::size_t size)>;

  BlockSearch(const FileHeader& file, std::uint64_t file_size, RangeReader read_range);

  /// Returns the first block that starts at or after `offset`. Its payload may be truncated.
  [[nodiscard]] std::optional<LocatedBlock> find_next_block(std::uint64_t offset) const;

  /// Returns the last block that ends within the file. Its totals describe the whole file.
  [[nodiscard]] std::optional<LocatedBlock> find_last_block() const;

  /// Returns the last block of which `predicate` holds, in a logarithmic number of reads.
  /// `predicate` must hold for a prefix of the blocks.
  [[nodiscard]] std::optional<LocatedBlock> bisect_blocks(
      const std::function<bool(const LocatedBlock&)>& predicate) const;

  /// Returns the block after which the first event with an estimate of at least `time_ns` follows,
  /// or std::nullopt if that event may be in the first block.
  [[nodiscard]] std::optional<LocatedBlock> find_last_block_before(std::int64_t time_ns) const;

 private:
  /// Returns the first block that starts in [begin_offset, end_offset).
  [[nodiscard]] std::optional<LocatedBlock> scan_range(std::uint64_t begin_offset,
                                                       std::uint64_t end_offset) const;

  FileHeader file_;
  std::uint64_t file_size_;
  RangeReader read_range_;
};

}  // namespace curlew::stamp_format
