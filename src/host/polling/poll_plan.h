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

  /// Returns the number of requests that follow the first one of a poll. At half the rate there are
  /// two, because in interleaved mode the next request completes an exchange.
  [[nodiscard]] int get_follow_up_count() const { return is_paired ? (is_halved ? 2 : 1) : 0; }

  bool operator==(const PollPlan&) const = default;
};

enum class RequestKind : std::uint8_t {
  kRegular,   ///< The poll of each poll interval.
  kExtra,     ///< A further poll in that interval.
  kFollowUp,  ///< A request that follows a reply at once.
  /// A poll that checks another server's disagreement with the served time.
  kConfirmation,
};

}  // namespace curlew
