#include "bench/simulate/warmup_plan.h"

#include <algorithm>
#include <chrono>

#include "bench/sim/delay_recording.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_schema.h"
#include "bench/simulate/honest_bound.h"

namespace curlew {
namespace {

/// The models compute ahead of the planned polls, up to a host's next timer or reply.
constexpr Duration kMaxModelLookahead = std::chrono::seconds{15};

/// The models read these kinds only through an EventTimeline or SimulatedHost::reload_events().
bool is_deferrable(const sim::Scenario& scenario, const sim::Event& event) {
  using namespace sim;
  return event.at >= scenario.warmup &&
         (event.is_lie() ||
          event.has_kind<RouteChange, Congestion, Loss, Duplicate, PollLockstep, ServerOutage,
                         ServerHoldover, SourceUnlock, TemperatureStep, FrequencyStep, Restart,
                         Pause, DiskFault, Freeze, Suspend, CounterJump>());
}

/// Such a restart copies the disk an hour before it happens.
bool restores_stale_disk(const sim::Event& event) {
  const auto* restart = std::get_if<sim::Restart>(&event.effect);
  return restart != nullptr && restart->disk == sim::DiskState::kStale;
}

/// Returns a time that is not after the first at which LiarCounter counts a liar.
sim::ScenarioTime find_first_possible_lie(const sim::Scenario& scenario) {
  for (std::size_t site_index = 0; site_index < scenario.sites.size(); ++site_index) {
    if (scenario.sites[site_index].host_count == 0) {
      continue;
    }
    for (const std::size_t server_index : scenario.get_server_indexes(site_index)) {
      if (scenario.get_declared_delays(site_index, server_index) != MinDelays{}) {
        return {};
      }
    }
  }
  sim::ScenarioTime time = sim::kNever;
  for (const sim::Event& event : scenario.events) {
    time = event.is_lie() ? std::min(time, event.at) : time;
  }
  return time;
}

}  // namespace

WarmupPlan plan_warmup(const sim::Scenario& scenario) {
  WarmupPlan plan{scenario, scenario.warmup, scenario.warmup - kMaxModelLookahead};
  plan.scenario.name.clear();
  // The relays run minutes ahead of the hosts.
  if (scenario.has_relays() || std::ranges::any_of(scenario.events, restores_stale_disk) ||
      scenario.events.size() > sim::schema::kMaxEventCount) {
    return plan;
  }
  // Whole minutes let scenarios whose lies start at similar times share a snapshot.
  plan.max_run_time -= std::chrono::ceil<std::chrono::minutes>(
      HonestBound::kLeadTime - std::clamp(find_first_possible_lie(scenario) - scenario.warmup,
                                          Duration::zero(), HonestBound::kLeadTime));
  if (plan.is_empty()) {
    return plan;
  }
  plan.scenario.duration = scenario.warmup;
  std::vector<sim::Event>& events = plan.scenario.events;
  while (!events.empty() && is_deferrable(scenario, events.back())) {
    events.pop_back();
  }
  return plan;
}

Bytes encode_warmup_inputs(const WarmupPlan& plan, const SimulationOptions& options,
                           std::string_view estimator_name) {
  // A new member of either type fails to compile here until someone decides whether it is an input.
  const auto& [scenario, max_run_time, max_planned_time] = plan;
  const auto& [hosts, thread_count, max_epoch_length, runs_idle_hosts, make_estimator,
               configure_host, observers, report_progress, snapshots, report_snapshot,
               defers_events] = options;
  Bytes inputs;
  ByteWriter writer(inputs);
  writer.write_string(sim::format_scenario(scenario));
  sim::write_recordings(scenario, writer);
  writer.write_number(max_run_time.count());
  writer.write_number(max_planned_time.count());
  writer.write_number(hosts ? hosts->get_host_count() : 0);
  if (hosts) {
    for (const std::size_t host_index : hosts->get_indexes()) {
      writer.write_number(host_index);
    }
  }
  writer.write_number(max_epoch_length.value_or(sim::kNever).count());
  writer.write_number(reinterpret_cast<std::uintptr_t>(make_estimator));
  writer.write_string(estimator_name);
  return inputs;
}

}  // namespace curlew
