#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "bench/store/result_store.h"

namespace curlew {

/// Commits batches to a store from its own thread, one at a time and in order, and retries each
/// until it is acknowledged. A stored batch therefore proves that all earlier ones were
/// acknowledged. Thread-safe, except for stop_sending().
class BatchSender {
 public:
  using AcknowledgementHandler = std::function<void(const Batch&)>;

  /// `on_acknowledgement` may be empty. It runs on the sender's thread.
  BatchSender(StoreLocation location, AcknowledgementHandler on_acknowledgement);

  void enqueue_batch(Batch batch);

  /// Succeeds once every queued batch is acknowledged. Returns the last error when `timeout`
  /// expires, or at once if it is an input error.
  [[nodiscard]] Result<> wait_until_acknowledged(Duration timeout);

  /// Like wait_until_acknowledged(), but returns any error at once.
  [[nodiscard]] Result<> wait_for_attempt(Duration timeout);

  /// Ends the thread.
  void stop_sending();

  [[nodiscard]] std::uint32_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  /// The caller holds `mutex_`.
  Result<> get_outcome() const;
  void send_batches(const std::stop_token& stop_token);
  void log_new_failure(const Error& error) const;
  Result<> send_batch(const Batch& batch, std::optional<ResultStore>& store,
                      const std::stop_token& stop_token) const;

  StoreLocation location_;
  AcknowledgementHandler on_acknowledgement_;
  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  std::deque<Batch> queue_;
  std::uint64_t attempt_count_ = 0;
  std::uint64_t last_error_attempt_ = 0;
  std::optional<Error> last_error_;
  std::atomic<std::uint32_t> acknowledged_count_ = 0;
  std::jthread thread_;  // Last, so that it ends before the other members.
};

/// Writes the acknowledgement line of bench/docs/results.md, unless standard error is a
/// terminal.
void log_acknowledgement(const Batch& batch);

}  // namespace curlew
