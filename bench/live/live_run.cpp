#include "bench/live/live_run.h"

#include <algorithm>

#include "bench/console/progress_display.h"
#include "bench/emulation/ptp_tunnel.h"
#include "bench/live/beacon_exchange.h"
#include "bench/live/live_host.h"
#include "bench/live/machine_limits.h"
#include "bench/live/merge_check.h"
#include "bench/live/run_supervisor.h"
#include "bench/live/scored_host.h"
#include "bench/live/stamping_task.h"
#include "bench/live/tunnel_interface.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_file.h"
#include "bench/simulate/scenario_description.h"
#include "bench/simulate/worker_pool.h"
#include "common/checksum.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// The end of the warmup runs in real time, so that every daemon is up and in interleaved mode
/// before the first probe.
constexpr Duration kMinLeadTime = 8s;

/// The hand-over is a restart, which widens the bound for about this long. A run waits for that to
/// end, for at most a tenth of its scored duration.
constexpr Duration kSettlingTime = 60s;
constexpr int kSettlingDivisor = 10;

/// One shard's hosts at the moment when real daemons take over from the warmup.
struct HandOver {
  sim::ScenarioTime time{};
  std::vector<WarmHostState> states;
  HostMachines machines;
  ServerQueues queues;
  /// By server index. The warmup uses their addresses, to which a daemon ties its learned state.
  std::vector<UdpSocket> server_sockets;
};

void configure_warmup_host(const sim::Scenario& scenario, const HandOver& hand_over,
                           std::size_t host_index, std::size_t boot_index, HostSettings& settings) {
  settings.counter_identity = identify_live_counter(host_index, boot_index);
  const std::vector server_indexes =
      scenario.get_server_indexes(scenario.get_site_index(host_index));
  for (std::size_t index = 0; index < server_indexes.size(); ++index) {
    ServerSettings& server = settings.servers[index];
    const SocketAddress address =
        hand_over.server_sockets[server_indexes[index]].get_local_address();
    server.address =
        server.kind == SourceKind::kPhc ? make_tunnel_path(address).string() : address.to_string();
    server.lookup = {{server.address}};
  }
}

sim::ScenarioTime select_hand_over_time(const sim::Scenario& scenario, const ShardLayout& layout) {
  std::size_t max_host_count = 0;
  for (std::size_t index = 0; index < layout.get_shard_count(); ++index) {
    max_host_count = std::max(max_host_count, layout.get_hosts(index).get_host_count());
  }
  const Duration lead_time = std::clamp((scenario.duration - scenario.warmup) / kSettlingDivisor,
                                        kMinLeadTime, kSettlingTime) +
                             kDaemonStartInterval * max_host_count;
  return std::max(scenario.warmup - lead_time, 0ns);
}

Result<HandOver> prepare_hand_over(const sim::Scenario& scenario, const sim::HostSet& hosts,
                                   sim::ScenarioTime time) {
  HandOver hand_over{.time = time,
                     .machines = HostMachines(hosts.get_host_count()),
                     .queues = {scenario, hosts, time}};
  while (hand_over.server_sockets.size() < scenario.servers.size()) {
    CURLEW_ASSIGN_OR_RETURN(UdpSocket socket, open_tunnel_socket());
    hand_over.server_sockets.push_back(std::move(socket));
  }

  sim::Scenario warmup_scenario = scenario;
  warmup_scenario.warmup = hand_over.time;
  ProgressDisplay progress("Warmup");
  hand_over.states =
      run_warmup(warmup_scenario,
                 {.hosts = hosts,
                  .configure_host = std::bind_front(configure_warmup_host, std::cref(scenario),
                                                    std::cref(hand_over)),
                  .report_progress = [&](double fraction) { progress.show_progress(fraction); }});
  WorkerPool(count_available_cores())
      .run_tasks(hosts.get_host_count(), [&](std::size_t offset, std::size_t /*worker_index*/) {
        hand_over.machines[offset] =
            std::make_unique<HostMachine>(scenario, hosts.get_indexes()[offset], hand_over.time);
      });
  return hand_over;
}

RunDescription describe_live_run(const sim::Scenario& scenario, const ShardLayout& layout) {
  RunDescription description = describe_run(scenario, "live");
  for (std::size_t index = 0; index < layout.get_shard_count(); ++index) {
    const sim::HostSet hosts = layout.get_hosts(index);
    description.shards.push_back({static_cast<std::uint32_t>(hosts.get_indexes().front()),
                                  static_cast<std::uint32_t>(hosts.get_host_count())});
  }
  return description;
}

std::uint32_t compute_configuration_digest(const RunDescription& description,
                                           const sim::Scenario& scenario) {
  Bytes inputs;
  ByteWriter writer(inputs);
  writer.write_string(description.scenario_text);
  sim::write_recordings(scenario, writer);
  for (const auto& shard : description.shards) {
    writer.write_number(shard.host_count);
  }
  return compute_crc32(inputs);
}

/// The relays' machines. Each shard runs all of them, and the servers that they poll, on loopback.
struct RelayHandOver {
  sim::Scenario scenario;
  ShardLayout layout;
  HandOver hand_over;
};

Result<std::optional<RelayHandOver>> prepare_relays(const sim::Scenario& scenario,
                                                    sim::ScenarioTime time) {
  if (!scenario.has_relays()) {
    return std::nullopt;
  }
  sim::Scenario fleet = sim::make_relay_fleet(scenario);
  CURLEW_ASSIGN_OR_RETURN(ShardLayout layout, ShardLayout::create_layout(fleet, 0, {}));
  CURLEW_ASSIGN_OR_RETURN(HandOver hand_over, prepare_hand_over(fleet, layout.get_hosts(0), time));
  return RelayHandOver{std::move(fleet), std::move(layout), std::move(hand_over)};
}

/// `hand_over` must outlive `fleet`.
Result<> start_daemons(Fleet& fleet, const ShardLayout& layout, HandOver& hand_over) {
  RunContext& context = fleet.get_context();
  CURLEW_RETURN_IF_ERROR(
      fleet.start_network(layout, std::move(hand_over.queues), [&](std::size_t index) {
        return make_tunnel_interface(context.plan, hand_over.machines, index,
                                     std::move(hand_over.server_sockets[index]));
      }));
  fleet.start_hosts([&](std::size_t host_index, HostEnvironment environment) {
    const std::size_t offset = context.plan.hosts.get_offset(host_index);
    return make_live_host(context, host_index, std::move(environment), *hand_over.machines[offset],
                          std::move(hand_over.states[offset]));
  });
  return {};
}

/// Returns the recorder with all batches submitted, once no process or directory remains.
Result<std::unique_ptr<RunRecorder>> run_fleet(const RunPlan& plan, const ShardLayout& layout,
                                               const RecorderOptions& recorder_options,
                                               HandOver hand_over,
                                               std::optional<RelayHandOver> relays) {
  const HostMachines& machines = hand_over.machines;
  const RunSupervisor supervisor;
  CURLEW_ASSIGN_OR_RETURN(const auto fleet, Fleet::create_fleet(plan, recorder_options));
  RunContext& context = fleet->get_context();
  if (relays) {
    CURLEW_ASSIGN_OR_RETURN(
        Fleet* const relay_fleet,
        fleet->add_relay_fleet({relays->scenario,
                                describe_live_run(relays->scenario, relays->layout),
                                relays->layout.get_hosts(0), plan.daemon_start_time, plan.clock,
                                plan.fleet_host_count}));
    CURLEW_RETURN_IF_ERROR(start_daemons(*relay_fleet, relays->layout, relays->hand_over));
  }
  const EventRecorders recorders = add_event_recorders(machines, fleet->get_memory_directory());
  CURLEW_RETURN_IF_ERROR(start_daemons(*fleet, layout, hand_over));
  for (std::unique_ptr<ScheduledTask>& task : make_stamping_tasks(context, machines)) {
    fleet->start_task(std::move(task));
  }
  fleet->start_task(make_event_sampler(plan, recorders));

  CURLEW_RETURN_IF_ERROR(supervisor.supervise_run({&fleet, 1}));
  if (const Result<> result = check_merged_events(context, recorders); !result) {
    context.record_failure(result.error());
  }
  return fleet->release_recorder();
}

}  // namespace

Result<Score> run_live_cluster(const sim::Scenario& scenario, const ShardOptions& options,
                               RecorderOptions recorder_options) {
  CURLEW_ASSIGN_OR_RETURN(
      const ShardLayout layout,
      ShardLayout::create_layout(scenario, options.shard_index, options.peers, options.weights));
  const sim::HostSet hosts = layout.get_hosts(options.shard_index);
  CURLEW_RETURN_IF_ERROR(prepare_machine(scenario, hosts.get_host_count()));
  const RunDescription description = describe_live_run(scenario, layout);
  CURLEW_ASSIGN_OR_RETURN(
      HandOver hand_over,
      prepare_hand_over(scenario, hosts, select_hand_over_time(scenario, layout)));
  CURLEW_ASSIGN_OR_RETURN(std::optional<RelayHandOver> relays,
                          prepare_relays(scenario, hand_over.time));

  CURLEW_ASSIGN_OR_RETURN(
      AgreedStart start, agree_on_start(layout, compute_configuration_digest(description, scenario),
                                        options.start_timeout));
  const RunPlan plan{
      scenario, description, hosts, hand_over.time,
      RunClock(hand_over.time - kServerStartDuration + start.elapsed_clock.read_time())};
  if (plan.clock.read_time() > scenario.warmup) {
    return make_failure("run {} has started without shard {}, which cannot join it now",
                        start.run_id, options.shard_index);
  }
  recorder_options.run_id = start.run_id;
  recorder_options.shard_index = static_cast<std::uint32_t>(options.shard_index);
  CURLEW_ASSIGN_OR_RETURN(const auto recorder, run_fleet(plan, layout, recorder_options,
                                                         std::move(hand_over), std::move(relays)));
  start.announcer.request_stop();
  return recorder->finish_run(options.finish_timeout);
}

}  // namespace curlew
