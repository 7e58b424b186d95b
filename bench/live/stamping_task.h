#pragma once

#include "bench/live/host_machine.h"
#include "bench/live/task_thread.h"

namespace curlew {

/// Returns tasks for up to eight evenly spaced hosts, fewer on a small machine or fleet. Each task
/// needs its own thread, takes 2 million stamps a second through libcurlew, and checks every stamp
/// against true time and against the one before it. The references must outlive the tasks.
[[nodiscard]] TaskList make_stamping_tasks(RunContext& context, const HostMachines& machines);

}  // namespace curlew
