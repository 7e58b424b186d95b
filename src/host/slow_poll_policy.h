#pragma once

#include <algorithm>
#include <cstdint>

namespace curlew {

/// Decides when to skip every second request to one server.
///
/// Requests that a whole fleet holds and releases together queue behind each other in the server.
/// Half as many then find it idle far more often. See journal/faster-polls.md.
class SlowPollPolicy {
 public:
  /// `is_held` says that the request waited for a burst, `is_queued` that few round trips are near
  /// the floor, and `is_near_target` that the bound would gain from more of them.
  void add_exchange(bool is_held, bool is_queued, bool is_near_target) {
    held_count_ = std::clamp(held_count_ + (is_held ? 1 : -kUnheldWeight), 0, kMinHeldCount);
    if (held_count_ == 0) {
      state_ = State::kFullRate;
      return;
    }
    switch (state_) {
      case State::kFullRate:
        if (held_count_ == kMinHeldCount && is_queued && is_near_target) {
          state_ = State::kTrial;
          remaining_count_ = kTrialLength;
        }
        break;
      case State::kTrial:
        if (!is_queued) {
          state_ = State::kHalfRate;
        } else if (--remaining_count_ == 0) {
          state_ = State::kBackoff;
          remaining_count_ = kBackoffLength;
        }
        break;
      case State::kBackoff:
        state_ = --remaining_count_ == 0 ? State::kFullRate : state_;
        break;
      case State::kHalfRate:
        break;
    }
  }

  [[nodiscard]] bool is_slow() const {
    return state_ == State::kTrial || state_ == State::kHalfRate;
  }

 private:
  /// A queue that outlasts the trial does not come from the fleet's requests.
  enum class State : std::uint8_t { kFullRate, kTrial, kHalfRate, kBackoff };

  /// All in exchanges. A stall of the host holds far fewer.
  static constexpr int kMinHeldCount = 32;
  static constexpr int kUnheldWeight = 4;
  static constexpr int kTrialLength = 32;
  static constexpr int kBackoffLength = 1024;

  State state_ = State::kFullRate;
  int held_count_ = 0;
  int remaining_count_ = 0;
};

}  // namespace curlew
