#pragma once

#include <mutex>
#include <optional>
#include <utility>

#include "bench/live/bench_health.h"
#include "bench/live/run_clock.h"
#include "bench/score/run_description.h"
#include "bench/score/tally.h"
#include "bench/sim/host_set.h"
#include "bench/sim/scenario.h"
#include "common/result.h"

namespace curlew {

/// What this process runs, and when.
struct RunPlan {
  sim::Scenario scenario;
  RunDescription description;
  sim::HostSet hosts;
  /// When the daemons first start.
  sim::ScenarioTime daemon_start_time{};
  RunClock clock;
  /// Of all shards. The relays' plan has the count of the hosts that they serve.
  std::size_t fleet_host_count = scenario.get_host_count();
};

/// The state that all threads of a run share. Thread-safe.
class RunContext {
 public:
  explicit RunContext(RunPlan run_plan) : plan(std::move(run_plan)), tally_(plan.description) {}

  /// Calls `update` with exclusive access to the observations of the next batch.
  template <typename Update>
  auto update_tally(Update update) {
    const std::scoped_lock lock(mutex_);
    return update(tally_);
  }

  /// Handles a failure of the bench or an unscheduled exit of a process. Before the end of the
  /// warmup it aborts the run. Afterwards the run continues and is marked invalid.
  void record_failure(const Error& error);

  /// Returns the failure that aborts the run, if any.
  [[nodiscard]] Result<> check_aborted();

  const RunPlan plan;
  LagMonitor packet_lag{"packet"};
  /// From a reply's modelled arrival until its daemon reads it.
  LagMonitor read_lag{"read"};
  /// How long a daemon's timer is overdue at least, at each probe.
  LagMonitor timer_lag{"timer"};
  LagMonitor probe_lag{"probe"};
  LagMonitor fault_lag{"fault"};

 private:
  std::mutex mutex_;
  Tally tally_;
  std::optional<Error> abort_error_;
  int failure_count_ = 0;
};

}  // namespace curlew
