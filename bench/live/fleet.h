#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "bench/live/host_interface.h"
#include "bench/live/server_queues.h"
#include "bench/live/server_task.h"
#include "bench/process/scratch_directory.h"
#include "bench/store/run_recorder.h"

namespace curlew {

struct ServerAddress {
  std::size_t server_index = 0;
  std::string name;
  SocketAddress address;
  MinDelays min_delays;
};

/// What a host's daemon is configured with. The directories do not exist yet.
struct HostEnvironment {
  /// On disk, for the configuration, the log and the state directory.
  std::filesystem::path directory;
  /// In shared memory.
  std::filesystem::path runtime_directory;
  std::vector<ServerAddress> servers;
  std::string site;

  [[nodiscard]] std::filesystem::path get_state_directory() const { return directory / "state"; }
};

/// The directories, servers, network emulators and hosts of one run on this machine. Destruction
/// stops all threads and processes and removes the directories.
class Fleet {
 public:
  using InterfaceFactory =
      std::function<Result<std::unique_ptr<HostInterface>>(std::size_t server_index)>;
  using HostFactory = std::function<std::unique_ptr<ScheduledTask>(std::size_t host_index,
                                                                   HostEnvironment environment)>;

  [[nodiscard]] static Result<std::unique_ptr<Fleet>> create_fleet(
      RunPlan plan, const RecorderOptions& recorder_options);

  /// Adds the fleet of the relays' machines, which this one then owns, stops and reports on. `plan`
  /// has a result of sim::make_relay_fleet(). Call it before start_network().
  [[nodiscard]] Result<Fleet*> add_relay_fleet(RunPlan plan);

  ~Fleet() { stop_threads(); }

  /// Starts this shard's servers, and a network emulator to every server.
  [[nodiscard]] Result<> start_network(const ShardLayout& layout, ServerQueues queues,
                                       const InterfaceFactory& open_interface);

  /// Call after start_network().
  void start_hosts(const HostFactory& make_host);

  /// Runs `task` on a thread of its own.
  void start_task(std::unique_ptr<ScheduledTask> task);

  /// Submits the observations since the last call.
  void submit_batch();

  void stop_threads();

  /// Call last, after stop_threads(). Submits the final batch and returns the recorder.
  [[nodiscard]] std::unique_ptr<RunRecorder> release_recorder();

  /// As RunContext::check_aborted(), for the relays too.
  [[nodiscard]] Result<> check_aborted();

  [[nodiscard]] RunContext& get_context() { return context_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const {
    return disk_directory_.get_path();
  }
  [[nodiscard]] const std::filesystem::path& get_memory_directory() const {
    return memory_directory_.get_path();
  }

 private:
  Fleet(RunPlan plan, ScratchDirectory disk_directory, ScratchDirectory memory_directory);

  [[nodiscard]] static Result<std::unique_ptr<Fleet>> create_unrecorded_fleet(RunPlan plan);
  void record_lags();
  [[nodiscard]] std::filesystem::path get_runtime_directory(std::size_t host_index) const;
  [[nodiscard]] ServerLaunch describe_server(std::size_t server_index) const;
  [[nodiscard]] HostEnvironment describe_environment(std::size_t host_index) const;

  RunContext context_;
  /// Of a relay fleet: the scenario from which a file can derive it.
  const sim::Scenario* parent_scenario_ = nullptr;
  std::unique_ptr<Fleet> relay_fleet_;
  /// Null in a relay fleet.
  std::unique_ptr<RunRecorder> recorder_;
  ScratchDirectory disk_directory_;
  ScratchDirectory memory_directory_;
  std::deque<ServerEndpoint> endpoints_;
  std::unique_ptr<ServerQueues> queues_;
  /// By server index. Null for a source that no host polls.
  std::vector<std::unique_ptr<HostInterface>> interfaces_;
  std::vector<std::jthread> threads_;
};

}  // namespace curlew
