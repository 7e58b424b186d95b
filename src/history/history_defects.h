#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "history/history_block.h"
#include "history/history_file.h"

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
class HistoryDefects {
 public:
  /// `previous_block` precedes `extent` in its stream, and may be null. A block that is only
  /// incomplete is no damage, because a read or a copy during a write has one.
  void record_damage(const HistoryExtent& extent, const HistoryBlock* previous_block,
                     bool may_be_torn_append);
  /// Call with the blocks in the order of the history.
  void record_intact_block(const StoredBlock& stored);
  /// Call after the last block. Removes the damage of which `files` have an intact copy.
  void remove_restored_damage(std::span<const HistoryFile> files);

  /// Returns the last served time that damaged blocks may have contradicted, which can be
  /// UnixTime::max(). Only a later quorum in the same run of the counter shows a step that they
  /// had.
  [[nodiscard]] std::optional<UnixTime> find_last_doubted_time() const;

  /// "FILE: cause" for each.
  std::vector<std::string> messages;
  /// The files that had an I/O error, and so may hold more blocks.
  std::set<const HistoryFile*> unreadable_files;

 private:
  struct Damage {
    HistoryExtent extent;
    /// Of the preceding block. If unset, any later block resolves the damage.
    std::optional<CounterRunKey> run_key;
    /// Whether another run follows it.
    bool has_successor = false;
    /// The latest answer before that run.
    std::int64_t last_answer_ns = 0;
  };

  std::vector<HistoryExtent> damaged_extents_;
  std::vector<Damage> unresolved_damage_;
  /// The latest answer so far.
  std::int64_t last_answer_ns_ = 0;
};

}  // namespace curlew
