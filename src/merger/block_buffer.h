#pragma once

#include <optional>
#include <vector>

#include "merger/absent_files.h"
#include "merger/slice_builder.h"
#include "merger/slice_store.h"
#include "merger/slice_update.h"
#include "stamp_source/source_set.h"
#include "stream/slice_merge.h"

namespace curlew {

/// Holds the new blocks of one revision: in the memory that it reserves from the RangeMemoryBudget,
/// and beyond it in a temporary file. It keeps only whole blocks with valid checksums, and none
/// after a file's first failure.
class BlockBuffer {
 public:
  BlockBuffer(const BuilderContext& context, const SliceJob& job) : context_(context), job_(job) {}

  /// Sets the results in `blocks`. Call it once. A new slice may wait for the memory of others.
  /// Fails only if the temporary file does.
  [[nodiscard]] Result<> fetch_blocks(std::span<NewBlocks> blocks);

  /// Sets `is_absent` for the failed `blocks` whose name, after a new listing of `interval`, has no
  /// file, a shorter one or another file's header. A source whose disk is unmounted has no listing.
  void detect_gone_files(std::span<NewBlocks> blocks, const StreamInterval& interval,
                         AbsentFiles& absent_files);

  /// Sets the ranges, their bytes, the last header and the read function for element `index` of
  /// `blocks`.
  void describe_input(std::size_t index, SliceInput& input) const;

 private:
  struct Piece {
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
    const std::byte* bytes = nullptr;  ///< Null if it is in `spill_file_`.
    std::uint64_t spill_offset = 0;
  };

  struct File {
    std::vector<Piece> pieces;
    stamp_format::BlockHeader last_header;
  };

  /// A listed range, or a part of one.
  struct PieceRequest {
    std::size_t file_index = 0;
    ListedRange range;
    bool is_cut = false;  ///< It may end within a block.
  };

  /// The valid blocks at the start of a piece.
  struct CheckedBlocks {
    std::size_t size = 0;
    stamp_format::BlockHeader last_header;
    stamp_format::DecodeStatus status = stamp_format::DecodeStatus::kOk;  ///< Of the next block.
  };

  [[nodiscard]] static std::vector<PieceRequest> select_batch(std::span<const NewBlocks> blocks,
                                                              std::uint64_t max_size);
  [[nodiscard]] static CheckedBlocks check_blocks(const ListedRange& range,
                                                  stamp_format::Bytes bytes);
  [[nodiscard]] Result<> fetch_batch(std::span<const PieceRequest> batch,
                                     std::span<NewBlocks> blocks);
  [[nodiscard]] Result<> add_piece(const PieceRequest& request, stamp_format::Bytes bytes);
  [[nodiscard]] Result<> read_range(const File& file, std::uint64_t offset,
                                    std::span<std::byte> bytes) const;

  const BuilderContext& context_;
  const SliceJob& job_;
  RangeMemoryBudget::Reservation reservation_;
  std::vector<File> files_;
  std::shared_ptr<void> storage_;  ///< Of the first batch. The later ones go to `spill_file_`.
  std::optional<TemporaryData> spill_file_;
};

}  // namespace curlew
