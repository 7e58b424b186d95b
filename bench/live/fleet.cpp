#include "bench/live/fleet.h"

#include <algorithm>

#include "bench/live/relay.h"

namespace curlew {
namespace {

/// A kill, a start or a query of chronyd blocks its thread for milliseconds. This many threads keep
/// the lag of a restart of 1,000 hosts far below a second.
constexpr std::size_t kMaxHostThreadCount = 64;

}  // namespace

Fleet::Fleet(RunPlan plan, std::unique_ptr<RunRecorder> recorder, ScratchDirectory disk_directory,
             ScratchDirectory memory_directory)
    : context_(std::move(plan)),
      recorder_(std::move(recorder)),
      disk_directory_(std::move(disk_directory)),
      memory_directory_(std::move(memory_directory)) {}

Result<std::unique_ptr<Fleet>> Fleet::create_fleet(RunPlan plan,
                                                   const RecorderOptions& recorder_options) {
  std::error_code error;
  const std::filesystem::path temporary_directory = std::filesystem::temp_directory_path(error);
  if (error) {
    return make_input_error("TMPDIR: {}", error.message());
  }
  CURLEW_ASSIGN_OR_RETURN(auto disk, ScratchDirectory::create_directory(temporary_directory));
  CURLEW_ASSIGN_OR_RETURN(auto memory, ScratchDirectory::create_directory("/dev/shm"));
  RecorderOptions options = recorder_options;
  options.open_timeout = kShortOpenTimeout;  // The run's clock has started.
  CURLEW_ASSIGN_OR_RETURN(auto recorder, open_run_recorder(options, plan.description));
  return std::unique_ptr<Fleet>(
      new Fleet(std::move(plan), std::move(recorder), std::move(disk), std::move(memory)));
}

Result<> Fleet::start_network(const ShardLayout& layout, const InterfaceFactory& open_interface) {
  for (std::size_t index = 0; index < context_.plan.scenario.servers.size(); ++index) {
    ServerEndpoint& endpoint = endpoints_.emplace_back(layout, index);
    if (layout.get_server_shard(index) == layout.get_own_index()) {
      start_task(
          make_server_task(context_, endpoint, get_directory() / fmt::format("server-{}", index)));
    }
    CURLEW_ASSIGN_OR_RETURN(interfaces_.emplace_back(), open_interface(index));
    CURLEW_ASSIGN_OR_RETURN(threads_.emplace_back(),
                            start_relay_thread(context_, endpoint, *interfaces_.back()));
  }
  return {};
}

void Fleet::start_hosts(const HostFactory& make_host) {
  const sim::HostRange hosts = context_.plan.hosts;
  std::vector<TaskList> groups(std::min(hosts.get_host_count(), kMaxHostThreadCount));
  // Events select ranges of hosts, so interleaving spreads each event over all threads.
  for (std::size_t index = hosts.first; index <= hosts.last; ++index) {
    groups[index % groups.size()].push_back(make_host(index, describe_environment(index)));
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
  recorder_->submit_batch(context_.update_tally(std::mem_fn(&Tally::take_observations)));
}

void Fleet::stop_threads() {
  std::ranges::for_each(threads_, &std::jthread::request_stop);
  threads_.clear();
}

std::unique_ptr<RunRecorder> Fleet::release_recorder() {
  context_.update_tally([&](Tally& tally) {
    context_.packet_lag.record_outcome(tally);
    context_.probe_lag.record_outcome(tally);
    context_.fault_lag.record_outcome(tally);
  });
  submit_batch();
  return std::move(recorder_);
}

HostEnvironment Fleet::describe_environment(std::size_t host_index) const {
  const sim::Scenario& scenario = context_.plan.scenario;
  const std::string name = fmt::format("host-{}", host_index);
  HostEnvironment environment{get_directory() / name, memory_directory_.get_path() / name};
  const std::size_t site_index = scenario.get_site_index(host_index);
  for (const std::size_t index : scenario.get_server_indexes(site_index)) {
    environment.servers.push_back({index, scenario.servers[index].name,
                                   interfaces_[index]->get_server_address(host_index),
                                   scenario.get_declared_delays(site_index, index)});
  }
  return environment;
}

}  // namespace curlew
