#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <vector>

#include "merger/absent_files.h"
#include "merger/slice_builder.h"
#include "merger/slice_store.h"
#include "merger/slice_update.h"
#include "stamp_source/source_set.h"
#include "stream/slice_merge.h"

namespace curlew {

/// Holds the new blocks of one revision: in memory up to a limit, and beyond it in a temporary
/// file. It keeps only whole blocks with valid checksums, and none after a file's first failure.
class BlockBuffer {
 public:
  /// `pending_size` counts the bytes that all buffers are retrieving. `max_extension` is as in
  /// SourceSet.
  BlockBuffer(SourceSet& sources, std::atomic<std::uint64_t>& pending_size, const SliceStore& store,
              std::size_t max_memory_size, Duration timeout, Duration max_extension)
      : sources_(sources),
        pending_size_(pending_size),
        store_(store),
        max_memory_size_(max_memory_size),
        timeout_(timeout),
        max_extension_(max_extension) {}

  BlockBuffer(const BuilderContext& context, const SliceJob& job)
      : BlockBuffer(*context.source_set, *context.pending_fetch_size, *context.store,
                    context.max_job_memory_size / 3, context.source_timeout,
                    Duration{job.max_extension_ns}) {}

  /// Sets the results in `blocks`. Call it once. Fails only if the temporary file does.
  [[nodiscard]] Result<> fetch_blocks(std::span<NewBlocks> blocks);

  /// Sets `is_absent` for the failed `blocks` whose name, after a new listing of `interval`, has no
  /// file, a shorter one or another file's header. A source whose disk is unmounted has no listing.
  void detect_gone_files(std::span<NewBlocks> blocks, const StreamInterval& interval,
                         AbsentFiles& absent_files);

  /// Sets the ranges, the last header and the read function for element `index` of `blocks`.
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

  /// A part of a listed range.
  struct PieceRequest {
    std::size_t file_index = 0;
    ListedRange range;
    bool is_cut = false;  ///< It may end within a block.
  };

  [[nodiscard]] std::deque<PieceRequest> select_batch(std::span<const NewBlocks> blocks) const;
  [[nodiscard]] Result<> add_piece(const PieceRequest& request, std::span<const std::byte> bytes,
                                   bool stays_in_memory, NewBlocks& blocks);
  [[nodiscard]] Result<> read_range(const File& file, std::uint64_t offset,
                                    std::span<std::byte> bytes) const;

  SourceSet& sources_;
  std::atomic<std::uint64_t>& pending_size_;
  const SliceStore& store_;
  std::size_t max_memory_size_;
  Duration timeout_;
  Duration max_extension_;
  std::vector<File> files_;
  std::shared_ptr<void> storage_;
  std::optional<TemporaryData> spill_file_;
};

}  // namespace curlew
