#pragma once

#include <optional>
#include <span>
#include <vector>

#include "stamp_format/block_search.h"
#include "stamp_format/payload.h"
#include "stream/input_file.h"

namespace curlew {

/// Equals stamp_format::compute_checksum(), and is faster.
[[nodiscard]] std::uint32_t compute_block_crc32(stamp_format::Bytes bytes);

/// Whole blocks of a file.
struct BlockBytes : ByteRange {
  /// Their bytes, if they are in memory and have valid checksums.
  const std::byte* verified_bytes = nullptr;
};

/// Reads the blocks of a stamp file of version 3, and checks each against its predecessor.
class BlockCursor {
 public:
  /// `file` must outlive the cursor, which must be its only reader.
  /// With `ranges`, which must also outlive it, it reads only their blocks, and the last one need
  /// not end its file. None of them is empty.
  BlockCursor(InputFile& file, const stamp_format::FileHeader& header,
              const std::vector<BlockBytes>* ranges = nullptr)
      : file_(file),
        file_header_(header),
        ranges_(ranges),
        end_offset_(ranges != nullptr ? 0 : file.get_size()) {}

  /// The result reads through this cursor, and treats a read error as damage.
  [[nodiscard]] stamp_format::BlockSearch make_search();

  /// Returns the next block, or std::nullopt after the file's last one. Does not advance.
  [[nodiscard]] Result<std::optional<stamp_format::LocatedBlock>> peek_block();
  /// Checks the payload of `block`, which is the result of peek_block(), and advances past it.
  [[nodiscard]] Result<> open_block(const stamp_format::LocatedBlock& block);
  /// Returns up to `max_count` further events of that block. They are valid until this thread's
  /// next call.
  [[nodiscard]] Result<std::span<const stamp_format::RecordedEvent>> decode_events(
      std::size_t max_count = stamp_format::kMaxBlockEventCount);
  [[nodiscard]] const stamp_format::DecodedSummary& get_decoded_summary() const {
    return open_block_.get_decoded_summary();
  }
  /// As PayloadDecoder::decode_packed(), for that block.
  [[nodiscard]] std::optional<stamp_format::DecodedSummary> decode_packed_events(
      std::int64_t min_time_ns, stamp_format::PackedEvents& events);
  [[nodiscard]] bool has_unread_events() const { return open_block_.get_unread_count() > 0; }

  void advance_past(const stamp_format::LocatedBlock& block);
  /// Advances to the first valid block header after the current offset. Returns false without one.
  [[nodiscard]] bool skip_damage();

  /// Returns those of the blocks before the cursor.
  [[nodiscard]] const stamp_format::FileTotals& get_totals() const { return previous_.totals; }
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

  /// Returns whether peek_block() found a header that no truncation explains.
  [[nodiscard]] bool is_at_damaged_header() const { return is_at_damaged_header_; }

 private:
  /// Returns fewer bytes only at the end of the file.
  Result<stamp_format::Bytes> read_range(std::uint64_t offset, std::size_t size);
  [[nodiscard]] stamp_format::Checksum get_checksum_state() const {
    return verified_bytes_.empty() ? stamp_format::Checksum::kUnknown
                                   : stamp_format::Checksum::kValid;
  }
  [[nodiscard]] tl::unexpected<Error> make_block_error(stamp_format::DecodeStatus status) const;

  InputFile& file_;
  stamp_format::FileHeader file_header_;
  const std::vector<BlockBytes>* ranges_;
  std::size_t next_range_index_ = 0;
  std::uint64_t end_offset_;            ///< Of the file or the current range.
  stamp_format::Bytes verified_bytes_;  ///< Of the current range, if it has them.
  std::uint64_t offset_ = sizeof(stamp_format::FileHeader);
  stamp_format::BlockHeader previous_;
  stamp_format::OpenBlock open_block_;
  bool is_at_damaged_header_ = false;
  bool lacks_predecessor_ = false;
  std::vector<std::byte> buffer_;
  std::uint64_t buffer_offset_ = 0;
};

}  // namespace curlew
