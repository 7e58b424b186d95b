#pragma once

#include <optional>

#include "bench/compare/host_frame.h"
#include "bench/live/fleet.h"
#include "bench/live/scored_host.h"
#include "curlew/clock.h"

namespace curlew {

/// A host of a comparison. Its daemon runs on a machine clock, which cannot be reset, so a restart
/// is a gap in polling for every time service: the daemon is stopped and later continued.
class ComparedHost : public ScoredHost {
 public:
  /// The references must outlive the host.
  ComparedHost(RunContext& run_context, std::size_t index, HostEnvironment host_environment,
               const HostFrame& host_frame)
      : ScoredHost(run_context, index),
        environment(std::move(host_environment)),
        frame(host_frame) {}

 protected:
  [[nodiscard]] virtual Result<> start_daemon() = 0;

  [[nodiscard]] Result<> start_host() final;
  [[nodiscard]] Result<> apply_fault(const sim::HostFault& fault,
                                     const sim::HostCondition& previous) final;

  /// Pairs `reading` with true time in this host's frame.
  [[nodiscard]] Probe make_probe(const Reading& reading, sim::ScenarioTime time);

  const HostEnvironment environment;
  const HostFrame& frame;
};

/// Runs curlewd with kernel timestamps.
class ComparedCurlewHost final : public ComparedHost {
 public:
  using ComparedHost::ComparedHost;

 private:
  Result<> start_daemon() override;
  Result<std::optional<Probe>> take_probe() override;

  Clock clock_{environment.runtime_directory};
};

}  // namespace curlew
