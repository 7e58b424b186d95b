#pragma once

#include <poll.h>

#include <functional>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "bench/live/run_context.h"

namespace curlew {

/// The emulation of one source for this shard's hosts. One thread makes all calls.
class Emulator {
 public:
  virtual ~Emulator() = default;

  /// Returns the sockets to wait for.
  [[nodiscard]] virtual std::vector<int> list_descriptors() const = 0;

  /// Reads the sockets that `entries` marks, in the order of list_descriptors(), and handles the
  /// packets that are due. Returns the time until the next one is due, or zero for a backlog.
  [[nodiscard]] virtual Duration handle_packets(std::span<const pollfd> entries) = 0;

  /// Records the last observations.
  virtual void finish_emulation() = 0;
};

/// Runs on the emulator's thread, because a large shard's paths take long to build.
using EmulatorFactory = std::function<std::unique_ptr<Emulator>()>;

/// Returns how long the daemons of `plan` let a reply wait for their next timer.
[[nodiscard]] Duration select_read_delay(const RunPlan& plan);

/// Starts threads that run the emulators. `plan` must outlive them.
///
/// A wake-up costs more than the emulation of a packet. If `has_modelled_timestamps`, a packet's
/// delay changes no timestamp, so emulators share threads, and all wake at the shard's next tick.
[[nodiscard]] std::vector<std::jthread> start_emulator_threads(
    const RunPlan& plan, std::vector<EmulatorFactory> factories, bool has_modelled_timestamps);

}  // namespace curlew
