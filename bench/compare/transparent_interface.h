#pragma once

#include <memory>
#include <span>

#include "bench/compare/host_frame.h"
#include "bench/live/host_interface.h"
#include "bench/live/run_context.h"

namespace curlew {

/// Returns an interface that exchanges plain NTP packets, on one loopback socket for each host. It
/// rewrites the server's timestamps into the host's frame. The references must outlive it.
[[nodiscard]] Result<std::unique_ptr<HostInterface>> open_transparent_interface(
    RunContext& context, std::span<const HostFrame> frames, std::size_t server_index);

}  // namespace curlew
