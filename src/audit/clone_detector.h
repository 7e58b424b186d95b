#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "audit/timeline.h"
#include "history/history_defects.h"

namespace curlew {

/// Finds the directories with one machine ID whose daemons ran at the same time. As one host, each
/// would fill the gaps of the other.
class CloneDetector {
 public:
  /// Blocks are added in the order of the history, which has equal blocks once.
  void add_block(const StoredBlock& stored);
  /// Call instead for each further copy of a block.
  void add_answers(const StoredBlock& stored);

  /// Fails with the names of two such directories.
  [[nodiscard]] Result<> check_directories() const;

 private:
  struct Boot {
    /// From the first to the last start of an answering segment that the directory has.
    std::map<std::filesystem::path, Period> periods_by_directory;
    /// Whether the operator let it serve times that an earlier boot had served.
    bool has_consent = false;
  };

  /// The last block with a clock sample.
  struct SampledBlock {
    CounterRunKey run_key;
    std::filesystem::path directory;
    CounterTicks last_counter = 0;
  };

  [[nodiscard]] static Result<> check_boots(const Boot& left, const Boot& right);

  std::map<std::string, Boot> boots_by_id_;
  SampledBlock last_block_;
  /// Two daemons of one boot.
  std::optional<std::pair<std::filesystem::path, std::filesystem::path>> concurrent_directories_;
};

}  // namespace curlew
