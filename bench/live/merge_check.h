#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "bench/live/host_machine.h"
#include "bench/live/task_thread.h"

namespace curlew {

using EventRecorders = std::vector<std::shared_ptr<EventRecorder>>;

/// Gives a recorder to each of a sample of `machines`, with its files in `directory`.
[[nodiscard]] EventRecorders add_event_recorders(const HostMachines& machines,
                                                 const std::filesystem::path& directory);

/// Returns a task that records nearly simultaneous events on random groups of hosts, at most about
/// two million in a run. `plan` must outlive it.
[[nodiscard]] std::unique_ptr<ScheduledTask> make_event_sampler(const RunPlan& plan,
                                                                const EventRecorders& recorders);

/// Merges the recorders' files as `curlewctl merge` does, and records how the merged order compares
/// with the true order.
[[nodiscard]] Result<> check_merged_events(RunContext& context, const EventRecorders& recorders);

}  // namespace curlew
