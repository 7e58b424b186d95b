#pragma once

#include <cstddef>

#include "bench/live/emulator_thread.h"
#include "bench/live/host_interface.h"
#include "bench/live/run_context.h"
#include "bench/live/server_task.h"
#include "bench/sim/server_queue.h"

namespace curlew {

/// Holds the requests of 4,000 hosts for several seconds, where the kernel grants it.
inline constexpr int kEmulatorBufferSize = 16 << 20;

/// Returns the emulator of the network between this shard's hosts and one server, and of that
/// server's queue. It records the traffic, and marks the run invalid if it loses packets that the
/// scenario delivers. The references must outlive it.
[[nodiscard]] Result<EmulatorFactory> prepare_network_emulator(RunContext& context,
                                                               const ServerEndpoint& server,
                                                               HostInterface& host_interface,
                                                               sim::ServerQueue& queue);

}  // namespace curlew
