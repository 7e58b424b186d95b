#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "bench/store/result_store.h"

namespace curlew {

/// Acknowledges batches in order, each once a majority of distinct stores has had it at one
/// instant. A store can lose a batch unnoticed, so each of them confirms it after all of them have
/// committed it.
///
/// Each store has a thread that commits one batch at a time and retries after an error, so a slow
/// store delays no other. A store that has failed resumes at the first unacknowledged batch, and
/// gets the earlier ones from a repair. Thread-safe, except for starting and stopping.
class BatchSender {
 public:
  /// The handlers run on the sender's threads, and may be empty.
  struct Options {
    std::function<void(const Batch&)> on_acknowledgement;
    /// Follows the first commit on each new connection, whose store may lack earlier batches.
    std::function<void()> on_connection;
    /// If set, a store that has only another start of this header's shard is refused.
    std::optional<BatchKey> new_header_key;
  };

  BatchSender(const StoreLocations& locations, Options options);
  ~BatchSender() { stop_sending(); }

  /// Opens the stores, and then makes one attempt to commit what is queued, for up to `timeout` in
  /// all. Fails if two stores are aliases, or if input errors rule out a majority.
  [[nodiscard]] Result<> start_sending(Duration timeout);

  void enqueue_batch(Batch batch);

  /// Succeeds once every queued batch is acknowledged. Returns the stores' last errors when
  /// `timeout` expires, or at once if input errors rule out a majority.
  [[nodiscard]] Result<> wait_until_acknowledged(Duration timeout);

  /// Gives the connected stores up to kStragglerTimeout for the batches that are acknowledged
  /// already, and ends the threads.
  void stop_sending();

  [[nodiscard]] std::uint32_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  enum class StoreState { kOpening, kConnected, kFailed };

  struct Member {
    StoreLocation location;
    std::string store_id;
    StoreState state = StoreState::kOpening;
    /// The store has committed every unacknowledged batch before this one.
    std::uint32_t next_index = 0;
    /// The value of `head_version_` once the store had committed the head, and it was the head.
    std::uint64_t committed_version = 0;
    /// The value of `head_version_` at the start of the latest successful confirmation.
    std::uint64_t confirmed_version = 0;
    /// The value of `attempt_count_` at the start of the latest connection or commit.
    std::uint64_t attempt_index = 0;
    std::optional<Error> last_error;
    std::uint64_t last_error_attempt = 0;
  };

  // The caller of these eight holds `mutex_`.
  std::size_t count_members(const std::function<bool(const Member&)>& predicate) const;
  bool is_majority_excluded(const std::function<bool(const Member&)>& is_excluded) const;
  bool is_refused() const;
  bool is_head_committed() const;
  bool is_head_confirmed() const;
  bool needs_confirmation(const Member& member) const;
  tl::unexpected<Error> join_errors() const;
  void release_batches();

  void serve_store(Member& member, const std::stop_token& stop_token);
  Result<> send_batches(Member& member, Duration& retry_delay, const std::stop_token& stop_token);
  Result<ResultStore> connect_to_store(Member& member, const std::stop_token& stop_token);
  void acknowledge_batches();

  const Options options_;
  const RunStores run_stores_;
  /// Keeps the calls of `on_acknowledgement` in order. Locked before `mutex_`.
  std::mutex acknowledgement_mutex_;
  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  std::vector<Member> members_;
  bool may_commit_ = false;
  std::optional<Error> alias_error_;
  /// Holds the batches from `first_index_` to `end_index_`.
  std::deque<std::shared_ptr<const Batch>> queue_;
  std::uint32_t first_index_ = 0;
  std::uint32_t end_index_ = 0;
  /// Rises with each commit of the head, the first unacknowledged batch, and with each new head.
  std::uint64_t head_version_ = 1;
  std::uint64_t attempt_count_ = 0;
  std::atomic<std::uint32_t> acknowledged_count_ = 0;
  std::vector<std::jthread> threads_;
};

/// Writes the acknowledgement line of bench/docs/results.md, unless standard error is a
/// terminal.
void log_acknowledgement(const Batch& batch);

}  // namespace curlew
