#include "bench/live/task_thread.h"

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <queue>

namespace curlew {
namespace {

/// Sleeps use CLOCK_MONOTONIC, whose rate can differ from the run clock's by 500 ppm.
constexpr Duration kMaxSleep = std::chrono::seconds{1};

/// How long after the scenario's end overdue steps still run.
constexpr Duration kDrainTimeout = std::chrono::seconds{5};

void sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any{}.wait_for(lock, stop_token, duration, [] { return false; });
}

void run_tasks(const std::stop_token& stop_token, RunContext& context, const TaskList& tasks) {
  using Step = std::pair<sim::ScenarioTime, std::size_t>;
  std::priority_queue<Step, std::vector<Step>, std::greater<>> steps;
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    steps.emplace(tasks[index]->get_next_time(), index);
  }
  const sim::ScenarioTime end_time = context.plan.scenario.duration;
  const sim::TimeSpan drain_span{end_time, end_time + kDrainTimeout};
  while (!steps.empty()) {
    const auto [due_time, index] = steps.top();
    const sim::ScenarioTime now = context.plan.clock.read_time();
    if (stop_token.stop_requested() && (due_time >= end_time || !drain_span.contains_time(now))) {
      if (due_time < end_time && now >= end_time) {
        context.update_tally([](Tally& tally) {
          tally.record_invalid_reason(
              "the bench could not keep up: a part of the scenario had not run at its end");
        });
      }
      return;
    }
    if (due_time > now) {
      sleep_unless_stopped(stop_token, std::min(due_time, now + kMaxSleep) - now);
      continue;
    }
    if (const Result<> result = tasks[index]->run_step(); !result) {
      context.record_failure(result.error());
    }
    steps.pop();
    steps.emplace(tasks[index]->get_next_time(), index);
  }
}

}  // namespace

std::jthread start_task_thread(RunContext& context, TaskList tasks) {
  return std::jthread(
      [&context, tasks = std::move(tasks)](const std::stop_token& stop_token) mutable {
        run_tasks(stop_token, context, tasks);
        for (const std::unique_ptr<ScheduledTask>& task : tasks) {
          task->stop_task();
        }
        for (const std::unique_ptr<ScheduledTask>& task : tasks) {
          task->finish_task();
        }
        tasks.clear();
      });
}

}  // namespace curlew
