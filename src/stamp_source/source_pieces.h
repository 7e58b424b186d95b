#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace curlew {

/// One request's part of a range.
struct RangePiece {
  /// A failure loses at most this much, and a listing waits for at most this much on a connection.
  static constexpr std::size_t kMaxSize = std::size_t{4} << 20;

  std::size_t range_index = 0;
  std::size_t source_index = 0;
  std::size_t offset = 0;  ///< Within the range.
  std::size_t size = 0;
  std::size_t thread_index = 0;
};

/// `pieces` are on the threads that have their sources' connections. Moves large ones from the
/// busiest threads to idle ones. Consecutive pieces go to the same thread, because each further
/// pair of a source and a thread needs a handshake.
void balance_pieces(std::span<RangePiece> pieces, std::size_t thread_count);

}  // namespace curlew
