#pragma once

#include <algorithm>
#include <chrono>

#include "common/units.h"
#include "platform/worker.h"

namespace curlew {

/// Decides when a server's address has been silent for long enough to look for another.
class SilenceDetector {
 public:
  /// For an address that has never answered: the fallback delay of RFC 8305.
  static constexpr Duration kInitialTimeout = std::chrono::milliseconds{250};
  /// For an address that has answered: longer than any usable round trip.
  static constexpr Duration kEstablishedTimeout = std::chrono::seconds{5};
  /// Limits both the load on the resolver and the recovery time after an outage.
  static constexpr Duration kMaxTimeout = std::chrono::seconds{30};
  /// One or two lost packets, or a pause of the daemon, do not make a server silent.
  static constexpr int kMinUnansweredCount = 3;

  /// Call before each request. Returns true if the earlier requests have timed out, and doubles the
  /// next timeout.
  [[nodiscard]] bool record_request(SteadyTime now) {
    const bool has_timed_out =
        unanswered_count_ >= kMinUnansweredCount && now - first_unanswered_time_ >= timeout_;
    if (has_timed_out) {
      timeout_ = std::min(2 * timeout_, kMaxTimeout);
      unanswered_count_ = 0;
    }
    if (unanswered_count_++ == 0) {
      first_unanswered_time_ = now;
    }
    return has_timed_out;
  }

  void record_exchange() {
    timeout_ = kEstablishedTimeout;
    unanswered_count_ = 0;
  }

 private:
  Duration timeout_ = kInitialTimeout;
  int unanswered_count_ = 0;
  SteadyTime first_unanswered_time_;
};

}  // namespace curlew
