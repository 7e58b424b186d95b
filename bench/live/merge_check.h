#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "bench/live/host_machine.h"
#include "bench/live/task_thread.h"

namespace curlew {

struct SampledStamp {
  std::optional<Stamp> stamp;
  sim::ScenarioTime true_time{};
};

/// The stamps of each of a shard's hosts, in the order in which they were taken.
using SampledStamps = std::vector<std::vector<SampledStamp>>;

/// Returns a task that stamps nearly simultaneous events on random groups of hosts, at most about
/// two million in a run. The references must outlive it.
[[nodiscard]] std::unique_ptr<ScheduledTask> make_stamp_sampler(const RunPlan& plan,
                                                                const HostMachines& machines,
                                                                SampledStamps& stamps);

/// Writes one stamp file for each host into a new `directory`, merges the files as `curlewctl
/// merge` does, and records how the merged order compares with the true order.
[[nodiscard]] Result<> check_merged_stamps(RunContext& context, const SampledStamps& stamps,
                                           const std::filesystem::path& directory);

}  // namespace curlew
