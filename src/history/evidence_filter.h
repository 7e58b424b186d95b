#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "history/history_block.h"

namespace curlew {

/// Selects the blocks on which the grade of any other block can depend: those around each alarm,
/// step of the time, change of the servers or declarations, and start or end of a daemon or of a
/// counter's run. Missing blocks are no evidence, so its output can be filtered again.
class EvidenceFilter {
 public:
  /// `keep_block` gets the encoding of each selected block, in order.
  explicit EvidenceFilter(std::function<void(ByteView bytes)> keep_block)
      : keep_block_(std::move(keep_block)) {}

  /// Blocks are added in the order of the history. `bytes` is the encoding of `block`.
  void add_block(const HistoryBlock& block, ByteView bytes);
  /// Keeps the blocks with which later evidence is compared. Call after the last block.
  void flush_references();

 private:
  /// An unselected block that is the last one with some property.
  struct ReferenceBlock {
    Bytes bytes;
    unsigned property_mask = 0;
  };

  /// Returns whether the answers of `block` contradict those before them.
  [[nodiscard]] bool check_answers(const HistoryBlock& block);
  /// Returns whether `block` has such a contradiction with a wide interval on either side, or the
  /// start or the end of a time without limits.
  [[nodiscard]] bool check_wide_proofs(const HistoryBlock& block);

  std::function<void(ByteView bytes)> keep_block_;
  std::optional<HistoryBlock> previous_block_;
  std::vector<ReferenceBlock> references_;
  // The current run of the counter.
  Segment last_answering_segment_;
  Segment last_segment_;
  /// The best of the proofs from the last answer on.
  Segment reference_proof_;
  CounterTicks max_fresh_ticks_ = 0;
  /// Every block that starts before this value is kept.
  CounterTicks window_end_counter_ = 0;
  /// Is positive while the host has not answered since the last evidence: the window's length
  /// after its next answer.
  CounterTicks deferred_window_ticks_ = 0;
};

}  // namespace curlew
