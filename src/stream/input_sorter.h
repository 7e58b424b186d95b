#pragma once

#include "stream/event_batch.h"

namespace curlew {

/// Sorts events of one input stably by time, and their text likewise. Marks two events as uncertain
/// if they change order and their intervals overlap.
void sort_input_events(EventBatch& batch);

}  // namespace curlew
