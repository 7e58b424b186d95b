#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace curlew {

/// Returns the number of cores that this process may use.
[[nodiscard]] std::size_t count_available_cores();

/// Runs loops on a fixed number of threads, the calling one included. Tasks allocate from the
/// SnapshotHeap of the thread that calls run_tasks(), and the pool itself never does.
class WorkerPool {
 public:
  /// Concurrent calls have different values of `worker_index`, all below get_worker_count().
  using Task = std::function<void(std::size_t task_index, std::size_t worker_index)>;

  explicit WorkerPool(std::size_t thread_count);
  ~WorkerPool();

  [[nodiscard]] std::size_t get_worker_count() const { return worker_count_; }

  /// Calls `task` for each index below `task_count`, and waits for all calls.
  void run_tasks(std::size_t task_count, const Task& task);

 private:
  struct Arena;

  std::size_t worker_count_ = 1;
  /// Null for a single thread.
  std::unique_ptr<Arena> arena_;
};

}  // namespace curlew
