#pragma once

#include <filesystem>
#include <set>
#include <stop_token>
#include <string>

#include "audit/contradiction_finder.h"
#include "audit/estimate_lookahead.h"
#include "history/history_reader.h"

namespace curlew {

/// The contradictions in the blocks of one machine.
class MachineContradictions {
 public:
  explicit MachineContradictions(const std::vector<LegacyCheckpoint>& checkpoints)
      : finder_(checkpoints) {}

  /// Blocks are added in the order of the history.
  void add_block(const HistoryBlock& block);

  /// Call once, after the last block.
  [[nodiscard]] ContradictionFinder take_finder();

 private:
  EstimateLookahead lookahead_;
  ContradictionFinder finder_;
};

/// Finds the contradictions that a machine may have recorded under another machine ID.
class MachineAliasScanner {
 public:
  /// Call with each block that has the machine's own ID.
  void add_own_block(const HistoryBlock& block);

  /// Reads from `files` the blocks of the machine's boots, and other blocks if either machine
  /// ID is a host name. Those may be a clone's, which no record distinguishes from a rename.
  [[nodiscard]] Result<ContradictionFinder> find_contradictions(
      std::span<const HistoryFile> files, const std::vector<LegacyCheckpoint>& checkpoints,
      const std::stop_token& stop_token = {}) const;

 private:
  std::set<std::string> boot_ids_;
  std::string last_boot_id_;
  bool has_host_name_id_ = false;
};

}  // namespace curlew
