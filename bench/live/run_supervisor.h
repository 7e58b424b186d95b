#pragma once

#include <array>
#include <csignal>
#include <memory>
#include <span>

#include "bench/live/fleet.h"

namespace curlew {

/// While it exists, SIGINT, SIGTERM, SIGHUP and SIGPIPE end supervise_run() instead of the
/// process. The destructor then raises the signal again. Construct it before the fleets, so that
/// they are cleaned up first.
class RunSupervisor {
 public:
  RunSupervisor();
  RunSupervisor(const RunSupervisor&) = delete;
  RunSupervisor& operator=(const RunSupervisor&) = delete;
  ~RunSupervisor();

  /// Shows progress and submits batches until the scenario ends, then stops the fleets' threads.
  /// All fleets have the same clock and duration.
  [[nodiscard]] Result<> supervise_run(std::span<const std::unique_ptr<Fleet>> fleets) const;

 private:
  static constexpr std::array kSignals{SIGINT, SIGTERM, SIGHUP, SIGPIPE};

  std::array<sighandler_t, kSignals.size()> previous_handlers_{};
};

}  // namespace curlew
