#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "bench/live/run_context.h"

namespace curlew {

/// Work that is due at known scenario times. All calls come from one thread, which outlives the
/// task's child processes.
class ScheduledTask {
 public:
  virtual ~ScheduledTask() = default;

  /// Returns when run_step() is due, or sim::kNever.
  [[nodiscard]] virtual sim::ScenarioTime get_next_time() const = 0;

  /// Must advance get_next_time() past the current step even if it fails.
  [[nodiscard]] virtual Result<> run_step() = 0;

  /// Called on all tasks of a thread before any is destroyed, so that processes exit in parallel.
  virtual void stop_task() {}

  /// Called after stop_task() of all tasks of the thread.
  virtual void finish_task() {}
};

using TaskList = std::vector<std::unique_ptr<ScheduledTask>>;

/// Starts a thread that runs the steps of `tasks` in time order. A stop request destroys the
/// tasks; after the scenario's end, their overdue steps run first, or the run is invalid.
[[nodiscard]] std::jthread start_task_thread(RunContext& context, TaskList tasks);

}  // namespace curlew
