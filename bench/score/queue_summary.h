#pragma once

#include <cstddef>

#include "bench/score/score.h"

namespace curlew {

/// Compares the busiest part of the run with its quiet parts. The swell is the ratio of their mean
/// times in the server (wait plus `service_time`): the quiet wait alone is close to zero.
[[nodiscard]] QueueSummary summarize_queue(const TallyData& data, std::size_t server_index,
                                           Duration service_time);

}  // namespace curlew
