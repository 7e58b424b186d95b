#pragma once

#include "merger/slice_builder.h"
#include "merger/state_writer.h"

namespace curlew {

/// Runs the scheduler's jobs, one at a time, until the merger stops. Several threads call it.
void run_jobs(MergerState& state, const BuilderContext& context, StateWriter& writer);

}  // namespace curlew
