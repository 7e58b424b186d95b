#pragma once

#include <algorithm>
#include <cstddef>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "history/history_block.h"
#include "history/history_file.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// The bytes in [begin_offset, end_offset) of one history file.
struct HistoryExtent {
  const HistoryFile* file = nullptr;
  std::size_t begin_offset = 0;
  std::size_t end_offset = 0;
};

/// A block with its encoding and its location.
struct StoredBlock {
  HistoryBlock block;
  ByteView bytes;
  HistoryExtent extent;
};

/// What a read of history files has skipped.
struct HistoryDefects {
  /// "FILE: cause" for each.
  std::vector<std::string> messages;
  /// The files that had an I/O error, and so may hold more blocks.
  std::set<const HistoryFile*> unreadable_files;
  /// Whether a defect follows the last block. A block that is only incomplete does not count,
  /// because a read or a copy during a write has one.
  bool has_damaged_end = false;
  /// The highest number of a file with such a defect. A block of a lower one is not later.
  std::uint64_t damaged_file_number = 0;

  void record_damage(const HistoryFile& file) {
    damaged_file_number = std::max(has_damaged_end ? damaged_file_number : 0, file.number);
    has_damaged_end = true;
  }
  void record_intact_block(const HistoryFile& file) {
    has_damaged_end = has_damaged_end && file.number < damaged_file_number;
  }
};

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
  void open_next_extent();
  void add_read_error(const Error& error);

  std::vector<HistoryExtent> extents_;
  HistoryDefects* defects_;
  std::size_t next_extent_index_ = 0;
  FileDescriptor descriptor_;
  /// The part of the current extent that is not in the buffer yet.
  HistoryExtent remainder_;
  Bytes buffer_;
  ByteView unread_bytes_;
  StoredBlock current_;
};

}  // namespace curlew
