#include "bench/live/fleet.h"

#include <unistd.h>

#include <algorithm>

#include "bench/live/network_emulator.h"
#include "bench/live/ptp_emulator.h"
#include "bench/score/tally_data.h"
#include "bench/sim/scenario_file.h"

namespace curlew {
namespace {

/// A kill, a start or a query of chronyd blocks its thread for milliseconds. This many threads keep
/// the lag of a restart of 1,000 hosts far below a second.
constexpr std::size_t kMaxHostThreadCount = 64;

/// The relays' probes are not part of the score, but the bench's failures on them are.
void merge_relay_health(const Tally& relay_tally, Tally& tally) {
  for (const auto& [name, sum] : relay_tally.get_data().sum_metrics) {
    tally.record_metric(name, sum.value, MetricMerge::kSum);
  }
  for (const auto& [name, maximum] : relay_tally.get_data().max_metrics) {
    tally.record_metric(name, maximum.value, MetricMerge::kMax);
  }
  for (const auto& [reason, count] : relay_tally.get_data().invalid_reasons) {
    tally.record_invalid_reason("relays: " + reason);
  }
}

bool is_file_system_full(const std::filesystem::path& directory) {
  constexpr std::uintmax_t kMinFreeBytes = 64 << 10;
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  // A file system without a limit reports no blocks.
  return !error && space.capacity != 0 &&
         (geteuid() == 0 ? space.free : space.available) < kMinFreeBytes;
}

}  // namespace

Fleet::Fleet(RunPlan plan, ScratchDirectory disk_directory, ScratchDirectory memory_directory)
    : context_(std::move(plan)),
      disk_directory_(std::move(disk_directory)),
      memory_directory_(std::move(memory_directory)) {}

Result<std::unique_ptr<Fleet>> Fleet::create_unrecorded_fleet(RunPlan plan) {
  std::error_code error;
  const std::filesystem::path temporary_directory = std::filesystem::temp_directory_path(error);
  if (error) {
    return make_input_error("TMPDIR: {}", error.message());
  }
  CURLEW_ASSIGN_OR_RETURN(auto disk, ScratchDirectory::create_directory(temporary_directory));
  CURLEW_ASSIGN_OR_RETURN(auto memory, ScratchDirectory::create_directory("/dev/shm"));
  return std::unique_ptr<Fleet>(new Fleet(std::move(plan), std::move(disk), std::move(memory)));
}

Result<std::unique_ptr<Fleet>> Fleet::create_fleet(RunPlan plan,
                                                   const RecorderOptions& recorder_options) {
  CURLEW_ASSIGN_OR_RETURN(auto fleet, create_unrecorded_fleet(std::move(plan)));
  RecorderOptions options = recorder_options;
  options.open_timeout = kShortOpenTimeout;  // The run's clock has started.
  CURLEW_ASSIGN_OR_RETURN(fleet->recorder_,
                          open_run_recorder(options, fleet->context_.plan.description));
  return fleet;
}

Result<Fleet*> Fleet::add_relay_fleet(RunPlan plan) {
  CURLEW_ASSIGN_OR_RETURN(relay_fleet_, create_unrecorded_fleet(std::move(plan)));
  relay_fleet_->parent_scenario_ = &context_.plan.scenario;
  return relay_fleet_.get();
}

ServerLaunch Fleet::describe_server(std::size_t server_index) const {
  const sim::Scenario& scenario = context_.plan.scenario;
  ServerLaunch launch{
      get_directory() / fmt::format("server-{}", server_index),
      sim::format_scenario(parent_scenario_ != nullptr ? *parent_scenario_ : scenario)};
  if (parent_scenario_ != nullptr) {
    launch.extra_arguments = {"--for-relays"};
  } else if (scenario.servers[server_index].is_relay()) {
    const std::size_t host_index =
        relay_fleet_->context_.plan.scenario.find_relay_host(server_index);
    launch.extra_arguments = {
        "--relay", relay_fleet_->get_runtime_directory(host_index), "--origin-raw-ns",
        std::to_string(static_cast<std::uint64_t>(context_.plan.clock.to_raw_ns({})))};
  }
  return launch;
}

Result<> Fleet::start_network(const ShardLayout& layout, ServerQueues queues,
                              const InterfaceFactory& open_interface) {
  const sim::Scenario& scenario = context_.plan.scenario;
  queues_ = std::make_unique<ServerQueues>(std::move(queues));
  interfaces_.resize(scenario.servers.size());
  std::vector<EmulatorFactory> emulators;
  bool has_modelled_timestamps = true;
  for (std::size_t index = 0; index < scenario.servers.size(); ++index) {
    if (!is_server_polled(scenario, scenario.servers[index])) {
      continue;
    }
    CURLEW_ASSIGN_OR_RETURN(interfaces_[index], open_interface(index));
    has_modelled_timestamps &= interfaces_[index]->can_delay_departure();
    if (scenario.servers[index].needs_max_error()) {
      emulators.push_back(prepare_ptp_emulator(context_, index, *interfaces_[index]));
      continue;
    }
    ServerEndpoint& endpoint = endpoints_.emplace_back(layout, index);
    if (layout.get_server_shard(index) == layout.get_own_index()) {
      start_task(make_server_task(context_, endpoint, describe_server(index)));
    }
    CURLEW_ASSIGN_OR_RETURN(emulators.emplace_back(),
                            prepare_network_emulator(context_, endpoint, *interfaces_[index],
                                                     queues_->get_queue(index)));
  }
  std::ranges::move(
      start_emulator_threads(context_.plan, std::move(emulators), has_modelled_timestamps),
      std::back_inserter(threads_));
  return {};
}

void Fleet::start_hosts(const HostFactory& make_host) {
  const sim::HostSet& hosts = context_.plan.hosts;
  std::vector<TaskList> groups(std::min(hosts.get_host_count(), kMaxHostThreadCount));
  // Events select ranges of hosts, so interleaving spreads each event over all threads.
  for (const std::size_t index : hosts.get_indexes()) {
    groups[hosts.get_offset(index) % groups.size()].push_back(
        make_host(index, describe_environment(index)));
  }
  for (TaskList& group : groups) {
    threads_.push_back(start_task_thread(context_, std::move(group)));
  }
}

void Fleet::start_task(std::unique_ptr<ScheduledTask> task) {
  TaskList tasks;
  tasks.push_back(std::move(task));
  threads_.push_back(start_task_thread(context_, std::move(tasks)));
}

void Fleet::submit_batch() {
  for (const std::filesystem::path& directory : {get_directory(), get_memory_directory()}) {
    if (is_file_system_full(directory)) {
      context_.update_tally([&](Tally& tally) {
        tally.record_invalid_reason(fmt::format("{} was full, which is no fault of the scenario",
                                                directory.parent_path().string()));
      });
    }
  }
  if (relay_fleet_) {
    const Tally relay_tally =
        relay_fleet_->context_.update_tally(std::mem_fn(&Tally::take_observations));
    context_.update_tally(std::bind_front(merge_relay_health, std::cref(relay_tally)));
  }
  recorder_->submit_batch(context_.update_tally(std::mem_fn(&Tally::take_observations)));
}

void Fleet::stop_threads() {
  std::ranges::for_each(threads_, &std::jthread::request_stop);
  if (relay_fleet_) {
    std::ranges::for_each(relay_fleet_->threads_, &std::jthread::request_stop);
    relay_fleet_->threads_.clear();
  }
  threads_.clear();
}

Result<> Fleet::check_aborted() {
  CURLEW_RETURN_IF_ERROR(context_.check_aborted());
  return relay_fleet_ ? relay_fleet_->context_.check_aborted() : Result<>{};
}

void Fleet::record_lags() {
  context_.update_tally([&](Tally& tally) {
    for (const LagMonitor* monitor : {&context_.packet_lag, &context_.read_lag, &context_.timer_lag,
                                      &context_.probe_lag, &context_.fault_lag}) {
      monitor->record_outcome(context_.plan.hosts.get_indexes().front(), tally);
    }
  });
}

std::unique_ptr<RunRecorder> Fleet::release_recorder() {
  record_lags();
  if (relay_fleet_) {
    relay_fleet_->record_lags();
  }
  submit_batch();
  return std::move(recorder_);
}

std::filesystem::path Fleet::get_runtime_directory(std::size_t host_index) const {
  return get_memory_directory() / fmt::format("host-{}", host_index);
}

HostEnvironment Fleet::describe_environment(std::size_t host_index) const {
  const sim::Scenario& scenario = context_.plan.scenario;
  const std::string name = fmt::format("host-{}", host_index);
  HostEnvironment environment{get_directory() / name, get_runtime_directory(host_index)};
  const std::size_t site_index = scenario.get_site_index(host_index);
  environment.site = scenario.sites[site_index].name;
  for (const std::size_t index : scenario.get_server_indexes(site_index)) {
    environment.servers.push_back({index, scenario.servers[index].name,
                                   interfaces_[index]->get_server_address(host_index),
                                   scenario.get_declared_delays(site_index, index)});
  }
  return environment;
}

}  // namespace curlew
