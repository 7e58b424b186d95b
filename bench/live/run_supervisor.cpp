#include "bench/live/run_supervisor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <set>

#include "bench/console/progress_display.h"

namespace curlew {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds{50};

/// The most observations that a killed shard loses.
constexpr Duration kBatchInterval = std::chrono::seconds{5};

std::atomic<int> received_signal = 0;

void store_signal(int signal_number) { received_signal = signal_number; }

std::string describe_progress(const RunPlan& plan, sim::ScenarioTime now) {
  std::set<std::string> activities;
  for (const FaultDescription& fault : plan.description.faults) {
    if (now >= fault.start_time && now < fault.end_time) {
      activities.insert(fault.kind);
    }
  }
  if (activities.empty()) {
    activities.insert(now < plan.scenario.warmup ? "starting" : "no fault");
  }
  return fmt::format("{} hosts: {}", plan.hosts.get_host_count(), fmt::join(activities, ", "));
}

}  // namespace

RunSupervisor::RunSupervisor() {
  for (std::size_t index = 0; index < kSignals.size(); ++index) {
    previous_handlers_[index] = std::signal(kSignals[index], store_signal);
    // Honours nohup. A shell script's background job inherits an ignored SIGINT unintentionally.
    if (previous_handlers_[index] == SIG_IGN && kSignals[index] != SIGINT) {
      std::signal(kSignals[index], SIG_IGN);
    }
  }
}

RunSupervisor::~RunSupervisor() {
  for (std::size_t index = 0; index < kSignals.size(); ++index) {
    std::signal(kSignals[index], previous_handlers_[index]);
  }
  if (const int signal_number = received_signal.exchange(0); signal_number != 0) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
}

Result<> RunSupervisor::supervise_run(std::span<const std::unique_ptr<Fleet>> fleets) const {
  const RunPlan& plan = fleets.front()->get_context().plan;
  const sim::TimeSpan span{plan.clock.read_time(), plan.scenario.duration};
  sim::ScenarioTime batch_time = plan.scenario.warmup + kBatchInterval;
  ProgressDisplay progress("Running");
  for (sim::ScenarioTime now = span.start; now < span.end; now = plan.clock.read_time()) {
    if (received_signal != 0) {
      return make_failure("interrupted by signal {}", received_signal.load());
    }
    for (const std::unique_ptr<Fleet>& fleet : fleets) {
      CURLEW_RETURN_IF_ERROR(fleet->check_aborted());
    }
    if (now >= batch_time) {
      batch_time = now + kBatchInterval;
      std::ranges::for_each(fleets, &Fleet::submit_batch);
    }
    progress.show_progress(to_seconds(now - span.start) / to_seconds(span.end - span.start),
                           describe_progress(plan, now));
    std::this_thread::sleep_for(kCheckInterval);
  }
  std::ranges::for_each(fleets, &Fleet::stop_threads);
  return {};
}

}  // namespace curlew
