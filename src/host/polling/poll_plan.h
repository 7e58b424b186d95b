#pragma once

#include <cstdint>

namespace curlew {

/// How one server is polled.
struct PollPlan {
  /// Polls in each poll interval; positive.
  int poll_count = 1;
  /// Whether every second poll interval has no poll.
  bool is_halved = false;
  /// Whether the reply to a poll is followed at once by a second request.
  bool is_paired = false;

  bool operator==(const PollPlan&) const = default;
};

enum class RequestKind : std::uint8_t {
  kRegular,   ///< The poll of each poll interval.
  kExtra,     ///< A further poll in that interval.
  kFollowUp,  ///< The second request of a pair.
};

}  // namespace curlew
