#pragma once

#include <cstddef>
#include <functional>
#include <memory>

namespace curlew {

/// Returns the number of cores that this process may use.
[[nodiscard]] std::size_t count_available_cores();

/// Runs loops on a fixed number of threads, the calling one included.
class WorkerPool {
 public:
  /// Concurrent calls have different values of `worker_index`, all below the thread count.
  using Task = std::function<void(std::size_t task_index, std::size_t worker_index)>;

  explicit WorkerPool(std::size_t thread_count);
  ~WorkerPool();

  /// Calls `task` for each index below `task_count`, and waits for all calls.
  void run_tasks(std::size_t task_count, const Task& task);

 private:
  struct Arena;
  /// Null for a single thread.
  std::unique_ptr<Arena> arena_;
};

}  // namespace curlew
