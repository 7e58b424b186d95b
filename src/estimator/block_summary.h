#pragma once

#include <cstddef>

#include "common/units.h"

namespace curlew {

/// The latest block of one path's exchanges. A block spans about 7 s, or one poll if that is
/// longer.
struct BlockSummary {
  /// Counts the path's blocks, so a change shows that the other fields are new. Zero before the
  /// first.
  std::size_t block_count = 0;
  /// The lowest round trip since the last route change.
  Duration route_round_trip{};
  /// The lowest round trip of the last day.
  Duration shortest_round_trip{};
  /// The block's median delay above the usual lowest one of the route, in each direction.
  Duration forward_queueing{};
  Duration reverse_queueing{};
};

}  // namespace curlew
