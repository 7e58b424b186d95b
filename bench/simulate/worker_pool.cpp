#include "bench/simulate/worker_pool.h"

#include <tbb/info.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "bench/snapshot/snapshot_heap.h"

namespace curlew {
namespace {

/// TSan cannot see the synchronization inside Debian's libtbb, so its build uses this function.
[[maybe_unused]] void run_tasks_on_new_threads(std::size_t thread_count, std::size_t task_count,
                                               const WorkerPool::Task& task) {
  std::vector<std::jthread> threads(std::min(thread_count, task_count));
  for (std::size_t worker_index = 0; worker_index < threads.size(); ++worker_index) {
    threads[worker_index] = std::jthread([&, worker_index] {
      for (std::size_t index = worker_index; index < task_count; index += thread_count) {
        task(index, worker_index);
      }
    });
  }
}

}  // namespace

struct WorkerPool::Arena : tbb::task_arena {
  using tbb::task_arena::task_arena;
};

std::size_t count_available_cores() {
  const HeapScope malloc_scope(nullptr);
  return tbb::info::default_concurrency();
}

WorkerPool::WorkerPool(std::size_t thread_count) {
  if (thread_count > 1) {
    const HeapScope malloc_scope(nullptr);
    worker_count_ =
        std::min({thread_count, count_available_cores(), SnapshotHeap::kMaxWorkerCount});
    arena_ = std::make_unique<Arena>(static_cast<int>(worker_count_));
  }
}

WorkerPool::~WorkerPool() {
  const HeapScope malloc_scope(nullptr);
  arena_.reset();
}

void WorkerPool::run_tasks(std::size_t task_count, const Task& task) {
  if (arena_ == nullptr) {
    for (std::size_t index = 0; index < task_count; ++index) {
      task(index, 0);
    }
    return;
  }
  const auto run_task = [&task, heap = HeapScope::get_current_heap()](std::size_t task_index,
                                                                      std::size_t worker_index) {
    const HeapScope scope(heap, worker_index);
    task(task_index, worker_index);
  };
  const HeapScope malloc_scope(nullptr);
  if constexpr (CURLEW_HAS_THREAD_SANITIZER) {
    run_tasks_on_new_threads(worker_count_, task_count, run_task);
    return;
  }
  arena_->execute([&] {
    tbb::parallel_for(
        std::size_t{0}, task_count,
        [&](std::size_t index) { run_task(index, tbb::this_task_arena::current_thread_index()); },
        tbb::simple_partitioner{});
  });
}

}  // namespace curlew
