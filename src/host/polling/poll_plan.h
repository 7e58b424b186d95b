#pragma once

#include <algorithm>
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

  /// Returns twice the mean number of requests in a poll interval, which is a whole number.
  [[nodiscard]] int count_half_requests() const {
    return poll_count * (1 + get_follow_up_count()) * (is_halved ? 1 : 2);
  }

  /// Returns the plan for a poll interval that may have `allowance` requests.
  [[nodiscard]] PollPlan limit_requests(int allowance) const {
    if (allowance < 2) {
      return {.is_halved = is_halved && !is_paired};
    }
    return {std::min(poll_count, is_paired ? allowance / 2 : allowance), is_halved, is_paired};
  }

  bool operator==(const PollPlan&) const = default;
};

enum class RequestKind : std::uint8_t {
  kRegular,   ///< The poll of each poll interval.
  kExtra,     ///< A further poll in that interval.
  kFollowUp,  ///< A request that follows a reply at once.
  /// A poll that checks another server's disagreement with the served time.
  kConfirmation,
  /// Asks for a final denial of a leap second, even if the last request was lost.
  kLeapVote,
  kSkipped,  ///< A regular poll that the RequestLimit does not permit. It has no request.
};

}  // namespace curlew
