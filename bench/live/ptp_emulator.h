#pragma once

#include <cstddef>

#include "bench/live/emulator_thread.h"
#include "bench/live/host_interface.h"
#include "bench/live/run_context.h"

namespace curlew {

/// Returns an emulator that runs the simulator's model of one PTP server or hardware clock, and of
/// the paths to it, for this shard's hosts. bench/emulation/ptp_tunnel.h specifies the packets. The
/// references must outlive it.
[[nodiscard]] EmulatorFactory prepare_ptp_emulator(RunContext& context, std::size_t server_index,
                                                   HostInterface& hosts);

}  // namespace curlew
