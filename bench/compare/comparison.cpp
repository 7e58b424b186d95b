#include "bench/compare/comparison.h"

#include <array>

#include "bench/compare/chrony_host.h"
#include "bench/compare/transparent_interface.h"
#include "bench/live/machine_limits.h"
#include "bench/live/run_supervisor.h"
#include "bench/sim/scenario_file.h"
#include "bench/simulate/scenario_description.h"
#include "common/duration_text.h"

namespace curlew {
namespace {

enum class TimeService : std::uint8_t { kCurlew, kPlainChrony, kTunedChrony };

struct Participant {
  TimeService service;
  std::string name;
  /// By host index.
  std::vector<HostFrame> frames;
};

Result<> check_scenario(const sim::Scenario& scenario) {
  if (scenario.hardware_timestamps) {
    return make_input_error("{}: compare cannot give an unmodified chronyd hardware_timestamps",
                            scenario.name);
  }
  for (const sim::Server& server : scenario.servers) {
    if (server.kind != sim::ServerKind::kNtp) {
      return make_input_error(R"({}: compare needs kind = "ntp" for server "{}")", scenario.name,
                              server.name);
    }
  }
  for (const sim::Event& event : scenario.events) {
    if (event.has_kind<sim::Freeze, sim::Suspend, sim::CounterJump, sim::LeapSecond,
                       sim::AdaptiveError>()) {
      return make_input_error("{}: compare cannot apply a {} event to an unmodified chronyd",
                              scenario.name, sim::get_kind_name(event));
    }
  }
  return {};
}

Result<> start_participant(Fleet& fleet, const Participant& participant, ServerQueues queues,
                           const ChronyPrograms& programs) {
  RunContext& context = fleet.get_context();
  CURLEW_ASSIGN_OR_RETURN(const auto layout,
                          ShardLayout::create_layout(context.plan.scenario, 0, {}));
  CURLEW_RETURN_IF_ERROR(
      fleet.start_network(layout, std::move(queues), [&](std::size_t server_index) {
        return open_transparent_interface(context, participant.frames, server_index);
      }));
  fleet.start_hosts([&](std::size_t index,
                        HostEnvironment environment) -> std::unique_ptr<ScheduledTask> {
    const HostFrame& frame = participant.frames[index];
    if (participant.service == TimeService::kCurlew) {
      return std::make_unique<ComparedCurlewHost>(context, index, std::move(environment), frame);
    }
    return std::make_unique<ChronyHost>(context, index, std::move(environment), frame, programs,
                                        participant.service == TimeService::kTunedChrony);
  });
  return {};
}

}  // namespace

Result<std::vector<Score>> run_comparison(sim::Scenario scenario,
                                          const ComparisonOptions& options) {
  CURLEW_RETURN_IF_ERROR(check_not_negative("--warmup", options.warmup));
  CURLEW_RETURN_IF_ERROR(check_scenario(scenario));
  // The relay shifts the timestamps of each reply by that reply's own lateness.
  for (sim::Server& server : scenario.servers) {
    server.interleaved = false;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto programs, find_chrony_programs(options.chrony_prefix));
  std::array<Participant, 3> participants{{{TimeService::kCurlew, kProductionEstimatorName},
                                           {TimeService::kPlainChrony, "chrony"},
                                           {TimeService::kTunedChrony, "chrony-tuned"}}};
  const std::size_t host_count = scenario.get_host_count();
  // The relay has a socket for each of the daemons' sockets.
  CURLEW_RETURN_IF_ERROR(prepare_machine(scenario, 2 * participants.size() * host_count));

  const sim::ScenarioTime start_time = scenario.warmup - std::min(options.warmup, scenario.warmup);
  std::vector<BootCounter> counters;
  while (counters.size() < host_count) {
    counters.push_back(build_continuous_counter(scenario, counters.size(), start_time));
  }

  const sim::HostSet hosts = sim::HostRange{0, host_count - 1};
  std::vector<ServerQueues> queues;
  while (queues.size() < participants.size()) {
    queues.emplace_back(scenario, hosts, start_time);
  }

  const RunSupervisor supervisor;
  std::vector<std::unique_ptr<Fleet>> fleets;
  const RunClock clock(start_time - kServerStartDuration);
  for (Participant& participant : participants) {
    for (const BootCounter& counter : counters) {
      participant.frames.emplace_back(counter, clock,
                                      participant.service == TimeService::kCurlew
                                          ? MachineClock::kMonotonicRaw
                                          : MachineClock::kRealtime);
    }
    const RunPlan plan{scenario, describe_run(scenario, "compare", participant.name), hosts,
                       start_time, clock};
    CURLEW_ASSIGN_OR_RETURN(fleets.emplace_back(), Fleet::create_fleet(plan, options.recorder));
    CURLEW_RETURN_IF_ERROR(start_participant(*fleets.back(), participant,
                                             std::move(queues[fleets.size() - 1]), programs));
  }
  CURLEW_RETURN_IF_ERROR(supervisor.supervise_run(fleets));

  std::vector<Score> scores;
  for (const std::unique_ptr<Fleet>& fleet : fleets) {
    CURLEW_ASSIGN_OR_RETURN(scores.emplace_back(),
                            fleet->release_recorder()->finish_run(kDefaultFinishTimeout));
  }
  return scores;
}

}  // namespace curlew
