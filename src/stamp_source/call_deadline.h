#pragma once

#include <atomic>
#include <chrono>
#include <mutex>

#include "platform/worker.h"

// Decides how long one call waits for many sources, without I/O.
//
// Invariant: a call's timeout runs only while its unfinished sources deliver little. A source then
// times out if it is much slower than most sources of the call, or if all are silent. So load that
// slows all sources causes no timeout, until new slices have used up the ExtensionBudget.

namespace curlew {

inline constexpr std::chrono::milliseconds kDeadlinePollInterval{25};

/// Measures one source's requests, of all calls, in the time for which they stop a timeout.
struct SourceWork {
  /// A timeout stands still while 1,000 answers or 20 MB arrive in a second.
  static constexpr std::int64_t kRequestNs = 1'000'000;
  static constexpr std::int64_t kByteNs = 50;

  std::atomic<std::int64_t> requested_ns = 0;
  std::atomic<std::int64_t> finished_ns = 0;
};

struct WaitPolicy {
  /// By how much the call may wait beyond its deadline, from the ExtensionBudget.
  std::chrono::nanoseconds max_extension{};
  /// The ExtensionBudget also limits the wait that a slow median source allows.
  bool is_for_new_slice = false;
  /// Multiplies SourceWork, so that the call accepts slower transfers.
  int work_factor = 1;
};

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
  /// Limits that product for a new slice, which is then under 10 s late with default timeouts.
  static constexpr std::chrono::seconds kMaxNewSliceAllowance{7};

  /// The timeout is the time from `now` to `deadline`.
  CallDeadline(SteadyTime now, SteadyTime deadline, const WaitPolicy& policy)
      : timeout_(deadline - now), policy_(policy), progress_time_(now) {}

  /// The timeout counts from the last request's start, and so excludes the merger's own queue.
  void record_start(SteadyTime now) { progress_time_ = now; }
  /// The unfinished sources have done `work`. It cannot be saved for a later silence.
  void record_progress(std::chrono::nanoseconds work) { new_work_ += work * policy_.work_factor; }
  /// A source has answered its last request after `latency`.
  void record_answer(std::chrono::nanoseconds latency, std::size_t unfinished_source_count);

  /// Call it every kDeadlinePollInterval.
  [[nodiscard]] bool check_expired(SteadyTime now, ExtensionBudget& budget);

 private:
  std::chrono::nanoseconds timeout_;
  WaitPolicy policy_;
  SteadyTime progress_time_;  ///< The timeout counts from it.
  std::chrono::nanoseconds new_work_{0};
  std::size_t answer_count_ = 0;
  /// The highest latency among the half of the sources that answer first.
  std::chrono::nanoseconds median_latency_{0};
};

}  // namespace curlew
