#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "bench/live/task_thread.h"
#include "bench/process/child_process.h"
#include "bench/score/host_scorer.h"
#include "bench/sim/host_condition.h"
#include "bench/sim/probe_schedule.h"
#include "bench/simulate/ground_truth.h"

namespace curlew {

/// A shard's daemons first start this far apart. Each start takes about 14 ms of CPU time.
inline constexpr Duration kDaemonStartInterval = std::chrono::milliseconds{4};

/// A host with a real daemon process. Runs its start, faults and probes in schedule order, and
/// scores the probes.
class ScoredHost : public ScheduledTask {
 public:
  [[nodiscard]] sim::ScenarioTime get_next_time() const final;
  [[nodiscard]] Result<> run_step() final;
  void stop_task() override;

 protected:
  ScoredHost(RunContext& run_context, std::size_t index);

  /// Brings the host into `condition`, which results from the faults before the start time.
  [[nodiscard]] virtual Result<> start_host() = 0;

  /// Brings the host from `previous` into `condition`.
  [[nodiscard]] virtual Result<> apply_fault(const sim::HostFault& fault,
                                             const sim::HostCondition& previous) = 0;

  /// May be called once in the downtime before a restart, when that restart is the next fault.
  [[nodiscard]] virtual Result<> prepare_daemon() { return {}; }

  /// Returns std::nullopt if no application could ask.
  [[nodiscard]] virtual Result<std::optional<Probe>> take_probe() = 0;

  /// Precedes each scheduled probe.
  virtual void check_daemon_progress() {}

  /// Follows each take_probe() whose result is a scheduled probe.
  virtual void record_scheduled_probe(const Probe& /*probe*/, Tally& /*tally*/) {}

  /// Sends SIGCONT or SIGSTOP, as `condition` requires.
  void signal_daemon_condition() const;

  RunContext& context;
  const std::size_t host_index;
  sim::HostCondition condition;
  ChildProcess daemon;
  HostScorer scorer;
  GroundTruth ground_truth;

 private:
  [[nodiscard]] sim::ScenarioTime get_fault_time() const;
  [[nodiscard]] sim::ScenarioTime get_start_time() const;
  void schedule_preparation(sim::ScenarioTime now);
  [[nodiscard]] Result<> run_fault();
  [[nodiscard]] Result<> run_probe(bool is_scheduled);

  std::vector<sim::HostFault> faults_;
  std::size_t next_fault_index_ = 0;
  bool has_started_ = false;
  sim::ProbeSchedule probe_schedule_;
  sim::ScenarioTime probe_time_;
  sim::ScenarioTime preparation_time_ = sim::kNever;
  sim::ScenarioTime restart_time_{};
  /// The next unscored probe, which times the first answer after a restart.
  sim::ScenarioTime resync_probe_time_ = sim::kNever;
};

}  // namespace curlew
