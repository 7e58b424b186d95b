#pragma once

#include <cstddef>
#include <thread>

#include "bench/live/host_interface.h"
#include "bench/live/run_context.h"
#include "bench/live/server_task.h"

namespace curlew {

/// Holds the requests of 4,000 hosts for several seconds, where the kernel grants it.
inline constexpr int kEmulatorBufferSize = 16 << 20;

/// Starts a thread that emulates the network between this shard's hosts and one server, and that
/// server's queue. It records the traffic, and marks the run invalid if it loses packets that the
/// scenario delivers. All arguments must outlive the thread.
[[nodiscard]] Result<std::jthread> start_network_emulator(RunContext& context,
                                                          const ServerEndpoint& server,
                                                          HostInterface& host_interface);

}  // namespace curlew
