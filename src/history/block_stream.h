#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "history/history_block.h"
#include "history/history_defects.h"

namespace curlew {

/// Reads the intact blocks of a list of extents through one small buffer. A mapping would raise
/// SIGBUS if a file were truncated meanwhile.
class BlockStream {
 public:
  /// Keeps `defects`. Does no I/O.
  BlockStream(std::vector<HistoryExtent> extents, HistoryDefects& defects)
      : extents_(std::move(extents)), defects_(&defects) {}

  /// Returns false after the last block.
  [[nodiscard]] bool read_next_block();
  /// Is valid until the next read_next_block().
  [[nodiscard]] const StoredBlock& get_current() const { return current_; }
  [[nodiscard]] const std::vector<HistoryExtent>& get_extents() const { return extents_; }

 private:
  /// Extends `unread_bytes_` to `byte_count`, or to the end of the current extent.
  void fill_buffer(std::size_t byte_count);
  void add_read_error(const Error& error);
  /// `extent` follows the current block.
  void record_damage(const HistoryExtent& extent, bool may_be_torn_append);

  std::vector<HistoryExtent> extents_;
  HistoryDefects* defects_;
  std::size_t next_extent_index_ = 0;
  /// The part of the current extent that is not in the buffer yet.
  HistoryExtent remainder_;
  Bytes buffer_;
  ByteView unread_bytes_;
  StoredBlock current_;
  /// Zero before the first intact block.
  std::size_t max_block_size_ = 0;
};

}  // namespace curlew
