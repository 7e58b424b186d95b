#include "audit/estimate_lookahead.h"

#include <algorithm>
#include <tuple>

namespace curlew {

void EstimateLookahead::add_block(const HistoryBlock& block, const Handler& handle_block) {
  if (!block.has_run_key(run_key_)) {
    release_blocks(handle_block);
    run_key_ = block.get_run_key();
    has_estimate_ = false;
  }
  if (!has_estimate_) {
    const auto span = std::ranges::find_if(
        block.spans, [](const ServedSpan& candidate) { return candidate.segment.span_ticks != 0; });
    if (span == block.spans.end()) {
      Bytes bytes;
      append_history_block(block, bytes);
      bytes_.append_elements(bytes);
      sizes_.push_back(bytes.size());
      return;
    }
    has_estimate_ = true;
    release_blocks(handle_block, span->segment);
  }
  handle_block(block, {});
}

void EstimateLookahead::release_blocks(const Handler& handle_block, const Segment& later_estimate) {
  std::size_t offset = 0;
  sizes_.visit_elements([&](std::size_t size) {
    std::ignore = decode_history_blocks(
        bytes_.read_elements(offset, size),
        [&](const HistoryBlock& block) { handle_block(block, later_estimate); });
    offset += size;
  });
  bytes_ = {};
  sizes_ = {};
}

}  // namespace curlew
