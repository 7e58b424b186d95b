#include "stamp_source/source_pieces.h"

#include <algorithm>
#include <numeric>

namespace curlew {

void balance_pieces(std::span<RangePiece> pieces, std::size_t thread_count) {
  // A handshake takes as long as retrieving this much.
  constexpr std::size_t kMinExcessSize = 2 * RangePiece::kMaxSize;
  std::vector<std::size_t> loads(thread_count);
  for (const RangePiece& piece : pieces) {
    loads[piece.thread_index] += piece.size;
  }
  const std::size_t mean_load = std::reduce(loads.begin(), loads.end()) / thread_count;
  std::size_t target_index = std::ranges::min_element(loads) - loads.begin();
  for (RangePiece& piece : pieces) {
    if (piece.size < RangePiece::kMaxSize ||
        loads[piece.thread_index] < mean_load + kMinExcessSize) {
      continue;
    }
    if (loads[target_index] >= mean_load) {
      target_index = std::ranges::min_element(loads) - loads.begin();
    }
    loads[piece.thread_index] -= piece.size;
    loads[target_index] += piece.size;
    piece.thread_index = target_index;
  }
}

}  // namespace curlew
