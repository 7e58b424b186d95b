#pragma once

#include <chrono>
#include <mutex>

#include "platform/worker.h"

// Decides how long one call waits for many sources, without I/O.
//
// Invariant: a source times out only if it is much slower than most sources of the call, or if all
// are silent. So load on the merger or on the network, which slows all sources, causes no timeout.

namespace curlew {

inline constexpr std::chrono::milliseconds kDeadlinePollInterval{25};

/// Limits the time in which any call waits beyond its deadline, so that a source that is always
/// slow cannot keep a merger from catching up. Thread-safe.
class ExtensionBudget {
 public:
  static constexpr std::chrono::seconds kCapacity{10};
  /// The budget regains the elapsed time divided by this.
  static constexpr int kRefillDivisor = 10;

  /// Pays for the wait of all calls until kDeadlinePollInterval after `now`, or returns false.
  [[nodiscard]] bool pay_for_wait(SteadyTime now);

 private:
  std::mutex mutex_;
  std::chrono::nanoseconds balance_ = kCapacity;
  SteadyTime refill_time_;
  SteadyTime paid_time_;  ///< The wait until this time is paid.
};

class CallDeadline {
 public:
  /// A source may take this many times as long as the median one, plus the timeout.
  static constexpr int kMaxLatencyRatio = 3;

  /// The timeout is the time from `now` to `deadline`.
  CallDeadline(SteadyTime now, SteadyTime deadline, std::chrono::nanoseconds max_extension)
      : timeout_(deadline - now), max_extension_(max_extension), last_start_time_(now) {}

  /// The timeout counts from the last request's start, and so excludes the merger's own queue.
  void record_start(SteadyTime now) { last_start_time_ = now; }
  /// A source has answered its last request after `latency`.
  void record_answer(std::chrono::nanoseconds latency, std::size_t unfinished_source_count);

  /// Call it every kDeadlinePollInterval.
  [[nodiscard]] bool check_expired(SteadyTime now, ExtensionBudget& budget) const;

 private:
  std::chrono::nanoseconds timeout_;
  std::chrono::nanoseconds max_extension_;
  SteadyTime last_start_time_;
  std::size_t answer_count_ = 0;
  /// The highest latency among the half of the sources that answer first.
  std::chrono::nanoseconds median_latency_{0};
};

}  // namespace curlew
