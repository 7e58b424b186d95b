#pragma once

#include <poll.h>

#include <span>

#include "bench/live/run_context.h"

namespace curlew {

/// Waits until one of `descriptors` is readable or `timeout` has passed, and sets their `revents`.
///
/// A wake-up costs more than the emulation of a packet. If `has_modelled_timestamps`, a packet's
/// delay changes no timestamp, so a wait lasts until the shard's next tick, at which all emulators
/// handle their packets together. A `timeout` of zero means a backlog, and never waits.
void wait_for_packets(const RunPlan& plan, std::span<pollfd> descriptors, Duration timeout,
                      bool has_modelled_timestamps);

}  // namespace curlew
