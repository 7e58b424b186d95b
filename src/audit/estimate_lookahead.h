#pragma once

#include <cstdint>
#include <functional>

#include "audit/spill_vector.h"
#include "history/history_block.h"

namespace curlew {

/// Delays the blocks of one machine that precede the first estimate in a run of the counter, so
/// that they can be dated from that estimate. The system clock may be wrong by any amount.
class EstimateLookahead {
 public:
  /// `later_estimate` is the run's first estimate for a delayed block, and otherwise empty.
  using Handler = std::function<void(const HistoryBlock& block, const Segment& later_estimate)>;

  /// Calls `handle_block` for the blocks that are no longer delayed, in their order.
  void add_block(const HistoryBlock& block, const Handler& handle_block);

  /// Passes all delayed blocks to `handle_block`. Call after the last block.
  void release_blocks(const Handler& handle_block, const Segment& later_estimate = {});

 private:
  CounterRunKey run_key_;
  bool has_estimate_ = false;
  /// The encoded delayed blocks, and the size of each.
  SpillVector<std::uint8_t> bytes_;
  SpillVector<std::size_t> sizes_;
};

}  // namespace curlew
