#pragma once

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <set>

#include "merger/slice_update.h"

namespace curlew {

/// Divides a merger's threads among its merges. One merge on all threads has the lowest latency,
/// and several on a few threads each have the highest throughput. Thread-safe.
class MergeQueue {
 public:
  explicit MergeQueue(int thread_count) : thread_count_(thread_count) {}

  /// Lets up to `slice_count` merges share the threads. With 0 or 1, each has them all.
  void set_backlog(std::size_t slice_count) {
    const std::scoped_lock lock(mutex_);
    max_running_count_ = std::clamp(static_cast<int>(slice_count), 1, thread_count_);
    condition_.notify_all();
  }

  /// Calls `merge` with its thread count. New slices go first, and then older ones.
  void run_merge(const SliceJob& job, const std::function<void(int)>& merge) {
    const std::pair ticket{job.kind, job.slice_index};
    std::unique_lock lock(mutex_);
    tickets_.insert(ticket);
    condition_.wait(
        lock, [&] { return running_count_ < max_running_count_ && *tickets_.begin() == ticket; });
    tickets_.erase(ticket);
    ++running_count_;
    const int thread_count = (thread_count_ + max_running_count_ - 1) / max_running_count_;
    condition_.notify_all();
    lock.unlock();
    merge(thread_count);
    lock.lock();
    --running_count_;
    condition_.notify_all();
  }

 private:
  int thread_count_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::set<std::pair<JobKind, std::int64_t>> tickets_;
  int running_count_ = 0;
  int max_running_count_ = 1;
};

}  // namespace curlew
