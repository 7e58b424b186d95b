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

  /// Sets the threads and the buffer of `request`, and calls `merge`. New slices go first, and then
  /// older ones.
  void run_merge(const SliceJob& job, SliceRequest& request, const std::function<void()>& merge);

 private:
  int thread_count_;
  std::size_t memory_size_ = std::size_t{1} << 30;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::multiset<std::pair<JobKind, std::int64_t>> tickets_;
  int used_thread_count_ = 0;
  std::size_t used_memory_size_ = 0;
  bool has_passing_merge_ = false;
};

}  // namespace curlew
