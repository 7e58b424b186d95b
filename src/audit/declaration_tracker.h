#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "audit/history_block.h"
#include "audit/period_set.h"

namespace curlew {

/// Finds the periods in which a host relied on more false declarations than it tolerates liars.
///
/// A disproof applies to every declaration of its path that was at least as large. It reaches back
/// to the change of route that caused it, or without one to the first use.
class DeclarationTracker {
 public:
  /// Returns the periods that the disproofs in `block` put in doubt. `period` is that of the block.
  [[nodiscard]] std::vector<Period> add_block(const HistoryBlock& block, const Period& period);

 private:
  /// Consecutive blocks with one declaration.
  struct Use {
    ServerRecord server;
    Period period;
    std::uint32_t liar_count = 0;
    std::uint64_t last_block_number = 0;
  };

  void record_use(const ServerRecord& server, const Period& period, std::uint32_t liar_count);
  void add_disproof(const ServerRecord& server, std::vector<Period>& overlaps);
  void find_overlaps(const Period& period, std::size_t liar_count,
                     std::vector<Period>& overlaps) const;

  std::uint64_t block_count_ = 0;
  std::vector<Use> uses_;
  /// Those of the last block.
  std::vector<ServerRecord> disproved_servers_;
  /// When each group, or each server without one, counts as a liar.
  std::map<std::pair<std::string, std::string>, PeriodSet> liar_periods_;
};

}  // namespace curlew
