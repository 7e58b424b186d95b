#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "bench/live/shard_layout.h"
#include "bench/live/task_thread.h"

namespace curlew {

/// A server's process starts this long before it has to answer.
inline constexpr Duration kServerStartDuration = std::chrono::seconds{1};

/// Where this shard's network emulator reaches one server. Thread-safe.
class ServerEndpoint {
 public:
  ServerEndpoint(const ShardLayout& layout, std::size_t index)
      : server_index(index),
        listen_address(layout.get_server_address(index)),
        emulator_address(layout.get_emulator_address(index)),
        bound_port_(listen_address.get_port()) {}

  [[nodiscard]] SocketAddress get_address() const {
    SocketAddress address = listen_address;
    address.set_port(bound_port_);
    return address;
  }

  /// With a listen port of 0, each start of the server binds another port.
  void set_bound_port(std::uint16_t port) { bound_port_ = port; }

  const std::size_t server_index;
  const SocketAddress listen_address;
  const SocketAddress emulator_address;

 private:
  std::atomic<std::uint16_t> bound_port_;
};

/// What curlew-bench-server needs beside its address and its server index.
struct ServerLaunch {
  /// For its files.
  std::filesystem::path directory;
  std::string scenario_text;
  std::vector<std::string> extra_arguments;
};

/// Returns a task that runs the server process of `endpoint` and kills it for each outage that
/// affects all hosts, and reports any other exit. The references must outlive the task.
[[nodiscard]] std::unique_ptr<ScheduledTask> make_server_task(RunContext& context,
                                                              ServerEndpoint& endpoint,
                                                              ServerLaunch launch);

}  // namespace curlew
