#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <set>

#include "merger/slice_update.h"
#include "stream/slice_merge.h"

namespace curlew {

/// Divides a merger's threads and memory among its merges. Each gets the threads that its inputs
/// can use, so large ones run one at a time, and small ones side by side. Thread-safe.
///
/// Invariant: the running merges fit in the threads and the memory, except that one may always run,
/// and that one small merge may pass the others.
class MergeQueue {
 public:
  explicit MergeQueue(int thread_count) : thread_count_(thread_count) {}

  /// Precedes run_merge().
  void set_memory_size(std::size_t memory_size) { memory_size_ = memory_size; }

  /// Sets the threads and the buffer of `request`, and calls `merge`. New slices go first, the
  /// oldest one first. The other merges get every fourth turn, in the order of their arrival.
  void run_merge(const SliceJob& job, SliceRequest& request, const std::function<void()>& merge);
  [[nodiscard]] std::size_t count_waiting_merges();

 private:
  /// Returns the tickets whose first one has the next turn. Requires `mutex_`.
  [[nodiscard]] const std::multiset<std::int64_t>& get_next_tickets() const;

  int thread_count_;
  std::size_t memory_size_ = std::size_t{1} << 30;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::multiset<std::int64_t> new_tickets_;         ///< Slice indexes.
  std::multiset<std::int64_t> background_tickets_;  ///< Arrival numbers.
  std::int64_t arrival_count_ = 0;
  int preferred_turn_count_ = 0;  ///< Of new slices, while the first background ticket has waited.
  int used_thread_count_ = 0;
  std::size_t used_memory_size_ = 0;
  bool has_passing_merge_ = false;
};

}  // namespace curlew
