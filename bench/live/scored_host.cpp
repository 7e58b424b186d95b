#include "bench/live/scored_host.h"

#include <algorithm>
#include <csignal>

namespace curlew {
namespace {

using sim::HostFaultKind;

/// Unscored probes time the first answer after a restart to 2 ms or 10%, whichever is more.
constexpr Duration kMinResyncProbeInterval = std::chrono::milliseconds{2};
constexpr int kResyncProbeDivisor = 10;

}  // namespace

ScoredHost::ScoredHost(RunContext& run_context, std::size_t index)
    : context(run_context),
      host_index(index),
      scorer(context.plan.description, static_cast<std::uint32_t>(index)),
      ground_truth(context.plan.scenario, index),
      faults_(sim::build_fault_schedule(context.plan.scenario, index)),
      probe_schedule_(context.plan.scenario, index),
      probe_time_(probe_schedule_.draw_next_time()) {
  while (get_fault_time() < context.plan.daemon_start_time) {
    condition.apply_fault(faults_[next_fault_index_++]);
  }
}

sim::ScenarioTime ScoredHost::get_next_time() const {
  return has_started_
             ? std::min({get_fault_time(), preparation_time_, probe_time_, resync_probe_time_})
             : get_start_time();
}

sim::ScenarioTime ScoredHost::get_start_time() const {
  const RunPlan& plan = context.plan;
  const Duration delay = kDaemonStartInterval * plan.hosts.get_offset(host_index);
  return std::min({plan.daemon_start_time + delay, get_fault_time(), plan.scenario.warmup});
}

// Real hosts load their programs in parallel. Here they share a few cores, so they take turns
// during the middle half of their downtime.
void ScoredHost::schedule_preparation(sim::ScenarioTime now) {
  preparation_time_ = sim::kNever;
  if (condition.is_daemon_down && get_fault_time() != sim::kNever &&
      faults_[next_fault_index_].kind == HostFaultKind::kStart) {
    const sim::HostSet& hosts = context.plan.hosts;
    const Duration downtime = get_fault_time() - now;
    preparation_time_ =
        now + downtime / 4 + downtime / (2 * hosts.get_host_count()) * hosts.get_offset(host_index);
  }
}

Result<> ScoredHost::run_step() {
  if (!std::exchange(has_started_, true)) {
    return start_host();
  }
  const sim::ScenarioTime due_time = get_next_time();
  const sim::ScenarioTime now = context.plan.clock.read_time();
  if (due_time == get_fault_time()) {
    context.fault_lag.record_lag(now - due_time);
    return run_fault();
  }
  if (due_time == preparation_time_) {
    preparation_time_ = sim::kNever;
    return prepare_daemon();
  }
  const bool is_scheduled = due_time == probe_time_;
  if (is_scheduled) {
    context.probe_lag.record_lag(now - due_time);
    probe_time_ = probe_schedule_.draw_next_time();
    CURLEW_RETURN_IF_ERROR(daemon.check_running());
    check_daemon_progress();
  }
  resync_probe_time_ =
      scorer.is_resynchronizing()
          ? now + std::max(kMinResyncProbeInterval, (now - restart_time_) / kResyncProbeDivisor)
          : sim::kNever;
  return run_probe(is_scheduled);
}

void ScoredHost::stop_task() { daemon.send_signal(SIGKILL); }

void ScoredHost::signal_daemon_condition() const {
  daemon.send_signal(condition.is_daemon_running() ? SIGCONT : SIGSTOP);
}

sim::ScenarioTime ScoredHost::get_fault_time() const {
  return next_fault_index_ < faults_.size() ? faults_[next_fault_index_].time : sim::kNever;
}

Result<> ScoredHost::run_fault() {
  const sim::HostFault& fault = faults_[next_fault_index_++];
  const sim::HostCondition previous = condition;
  condition.apply_fault(fault);
  CURLEW_RETURN_IF_ERROR(apply_fault(fault, previous));
  schedule_preparation(fault.time);
  if (fault.kind == HostFaultKind::kStart) {
    restart_time_ = context.plan.clock.read_time();
    resync_probe_time_ = fault.time;
  }
  return {};
}

Result<> ScoredHost::run_probe(bool is_scheduled) {
  if (!condition.are_applications_running()) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(std::optional<Probe> probe, take_probe());
  if (!probe) {
    return {};
  }
  probe->scenario_time =
      std::min(probe->scenario_time, context.plan.scenario.duration - Duration{1});
  context.update_tally([&](Tally& tally) {
    if (is_scheduled) {
      scorer.record_probe(*probe, tally);
      record_scheduled_probe(*probe, tally);
    } else {
      scorer.record_unscored_probe(*probe, tally);
    }
  });
  return {};
}

}  // namespace curlew
