#include "bench/simulate/simulation.h"

#include <memory>

#include "bench/simulate/scenario_description.h"
#include "bench/simulate/simulated_fleet.h"
#include "bench/simulate/warmup_plan.h"
#include "bench/simulate/warmup_snapshot.h"

namespace curlew {
namespace {

constexpr int kBatchCount = 16;

void run_reported_epoch(SimulatedFleet& fleet, const SimulationOptions& options,
                        sim::ScenarioTime end_time) {
  fleet.run_epoch();
  if (options.report_progress) {
    const HeapScope malloc_scope(nullptr);
    options.report_progress(to_seconds(fleet.get_epoch().start) / to_seconds(end_time));
  }
}

/// Returns a heap for a run without a snapshot, or null for malloc. It has huge pages, and
/// allocates faster. The caller's callbacks could allocate blocks that outlive it.
std::unique_ptr<SnapshotHeap> create_unsaved_heap(const SimulationOptions& options) {
  if (options.configure_host || !options.observers.empty()) {
    return nullptr;
  }
  return SnapshotHeap::create_heap(0).value_or(nullptr);
}

/// Returns a fleet without workers at the end of `plan`.
std::unique_ptr<SimulatedFleet> compute_warm_fleet(const WarmupPlan& plan,
                                                   const RunDescription& run,
                                                   const SimulationOptions& options) {
  auto fleet = std::make_unique<SimulatedFleet>(
      plan.scenario, describe_run(plan.scenario, "warmup", run.estimator), options,
      plan.scenario.duration);
  while (!plan.is_empty() && fleet->get_epoch().end <= plan.max_run_time &&
         fleet->find_next_horizon() <= plan.max_planned_time) {
    run_reported_epoch(*fleet, options, run.duration);
  }
  fleet->stop_workers();
  return fleet;
}

}  // namespace

void run_simulation(const sim::Scenario& scenario, const RunDescription& run,
                    const SimulationOptions& options,
                    const std::function<void(const Tally&)>& submit_batch) {
  const WarmupPlan plan = options.defers_events ? plan_warmup(scenario) : WarmupPlan{scenario};
  const auto snapshot = WarmupSnapshot::open_snapshot(plan, options, run.estimator);
  const auto unsaved_heap = snapshot ? nullptr : create_unsaved_heap(options);
  SnapshotHeap* const heap = snapshot ? &snapshot->get_heap() : unsaved_heap.get();
  std::unique_ptr<SimulatedFleet> fleet = snapshot ? snapshot->load_fleet() : nullptr;
  if (!fleet) {
    {
      const HeapScope scope(heap);
      fleet = compute_warm_fleet(plan, run, options);
    }
    if (snapshot) {
      snapshot->save_fleet(*fleet);
    }
  }

  const HeapScope scope(heap);
  fleet->start_workers(run, options.thread_count);
  fleet->complete_scenario(scenario);
  for (int index = 1; index <= kBatchCount; ++index) {
    while (fleet->get_epoch().start <
           scenario.warmup + (scenario.duration - scenario.warmup) * index / kBatchCount) {
      run_reported_epoch(*fleet, options, scenario.duration);
    }
    if (index == kBatchCount) {
      fleet->record_totals();
    }
    const Tally batch = fleet->take_observations();
    const HeapScope malloc_scope(nullptr);
    submit_batch(batch);
  }
  fleet.reset();
}

Score score_simulation(const sim::Scenario& scenario, const SimulationOptions& options) {
  const RunDescription run = describe_run(scenario, "simulate");
  Tally total(run);
  run_simulation(scenario, run, options, [&](const Tally& batch) { total.merge_from(batch); });
  return compute_score(run, total);
}

std::vector<WarmHostState> run_warmup(const sim::Scenario& scenario,
                                      const SimulationOptions& options) {
  SimulatedFleet fleet(scenario, describe_run(scenario, "warmup"), options, scenario.warmup);
  while (fleet.get_epoch().start < scenario.warmup) {
    run_reported_epoch(fleet, options, scenario.warmup);
  }
  std::vector<WarmHostState> states(options.hosts ? options.hosts->get_host_count()
                                                  : scenario.get_host_count());
  fleet.visit_hosts([&](std::size_t index, SimulatedHost& host, Tally& tally) {
    states[index] = host.export_state(tally);
  });
  return states;
}

}  // namespace curlew
