#pragma once

#include <cstdint>
#include <vector>

#include "audit/history_block.h"
#include "audit/timeline.h"

namespace curlew {

/// Finds the periods in which a host relied on more false declarations than it tolerates liars. A
/// disproof does not show since when a declaration was false, so all of its use counts.
class DeclarationTracker {
 public:
  /// Returns the periods that the disproofs in `block` put in doubt. `period` is that of the block.
  [[nodiscard]] std::vector<Period> add_block(const HistoryBlock& block, const Period& period);

 private:
  struct Use {
    ServerRecord server;
    UnixTime begin;
    std::uint32_t min_liar_count = 0;
  };

  void find_overlaps(const Period& period, std::size_t liar_count,
                     std::vector<Period>& overlaps) const;

  /// One for each declared server of the last block.
  std::vector<Use> uses_;
  /// For each disproof, the period in which its path counts as a liar.
  std::vector<Period> liar_periods_;
};

}  // namespace curlew
