#pragma once

#include <span>
#include <vector>

#include "stamp_format/payload.h"

namespace curlew::stamp_format {

/// A block that is not yet bound to a position in a file.
struct EncodedBlock {
  std::vector<std::byte> payload;
  std::int64_t min_time_ns = BlockHeader{}.min_time_ns;
  FileTotals totals;  ///< Of this block alone. The caller sets the refused count and the clock.
  bool has_synchronized_event = false;
};

/// `events` has at most kMaxBlockEventCount elements.
[[nodiscard]] EncodedBlock encode_block(std::span<const RecordedEvent> events,
                                        PayloadEncoder& encoder);

/// Produces the bytes of one file, and keeps its totals.
class FileEncoder {
 public:
  explicit FileEncoder(const FileHeader& header);

  void append_block(const EncodedBlock& block, BlockKind kind = BlockKind::kOrdinary);

  // These apply to the following blocks.
  void set_reference(const ReferencePoint& reference) { block_header_.reference = reference; }
  /// Neither value decreases.
  void raise_progress(std::uint64_t synced_size, std::int64_t watermark_ns);

  /// Returns the bytes that were produced since the previous call.
  [[nodiscard]] std::vector<std::byte> take_bytes();

  [[nodiscard]] std::uint64_t get_file_size() const { return file_size_; }
  [[nodiscard]] const FileTotals& get_totals() const { return block_header_.totals; }

 private:
  void append_bytes(Bytes bytes);

  FileHeader file_header_;
  BlockHeader block_header_;
  bool has_synchronized_event_ = false;
  std::uint64_t file_size_ = 0;
  std::vector<std::byte> bytes_;
};

}  // namespace curlew::stamp_format
