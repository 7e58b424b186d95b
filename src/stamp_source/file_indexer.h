#pragma once

#include <optional>

#include "stamp_format/payload.h"
#include "stamp_source/index_update.h"

namespace curlew {

/// Indexes the blocks of one stamp file, from a position that only this object advances.
///
/// Invariant: each confirmed event before the position is indexed, or in a found loss.
class FileIndexer {
 public:
  [[nodiscard]] static Result<std::optional<FileIndexer>> open(const IndexUpdate& update,
                                                               const ListedFile& listed,
                                                               WriterPosition& position);

  /// Returns whether the position has reached `end_offset`, or the last whole block of `size`.
  /// After an error, the next call continues at the same block.
  [[nodiscard]] Result<bool> index_blocks(IndexUpdate& update, WriterPosition& position,
                                          std::uint64_t end_offset, std::uint64_t size);

  /// Finds a loss if the file, which its writer has left, should continue after the position.
  [[nodiscard]] Result<> check_file_end(const IndexUpdate& update, const WriterPosition& position);

  [[nodiscard]] std::vector<FoundLoss> take_losses() { return std::exchange(losses_, {}); }
  [[nodiscard]] LocalStampFile& get_file() { return file_; }
  [[nodiscard]] const LocalStampFile& get_file() const { return file_; }

 private:
  FileIndexer(LocalStampFile file, const stamp_format::BlockHeader& previous)
      : file_(std::move(file)), previous_(previous) {}

  /// Returns false if the events cannot be placed yet.
  Result<bool> index_block(IndexUpdate& update, WriterPosition& position,
                           const stamp_format::LocatedBlock& block, stamp_format::Bytes payload);
  /// Returns false if the payload is invalid.
  bool add_ranges(IndexUpdate& update, WriterPosition& position,
                  const stamp_format::LocatedBlock& block, stamp_format::Bytes payload);
  /// The bytes from the position up to `next` are not valid blocks.
  Result<> skip_damage(const IndexUpdate& update, WriterPosition& position,
                       const stamp_format::LocatedBlock& next);
  /// Returns std::nullopt if the header is damaged or truncated. The payload may be.
  Result<std::optional<stamp_format::LocatedBlock>> read_block_header(std::uint64_t offset);
  /// Returns the earliest time that the events of add_block_loss() can have, from the file alone.
  Result<std::int64_t> find_min_lost_time(const WriterPosition& position,
                                          const stamp_format::FileTotals& totals,
                                          std::uint64_t end_offset);
  /// The events that `totals` count beyond the position, and up to `end_offset`, are lost.
  Result<> add_block_loss(const IndexUpdate& update, const WriterPosition& position,
                          const stamp_format::FileTotals& totals, std::uint64_t end_offset);
  Result<> add_refusal_loss(const IndexUpdate& update, const WriterPosition& position,
                            const stamp_format::BlockHeader& header);
  void keep_loss(const WriterPosition& position, FoundLoss found);
  Result<stamp_format::FileEvidence> read_evidence(const IndexUpdate& update);

  LocalStampFile file_;
  stamp_format::BlockHeader previous_;  ///< The last valid one before the position.
  std::vector<FoundLoss> losses_;
};

/// Returns false, and leaves the position's watermark, if `watermark_ns` is ahead of the host's
/// time. `max_distance_ns` is that of the file's totals.
bool raise_watermark(const IndexUpdate& update, WriterPosition& position, std::int64_t watermark_ns,
                     std::uint32_t max_distance_ns);

}  // namespace curlew
