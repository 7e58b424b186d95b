#pragma once

#include <cstdint>

#include "bench/store/store_location.h"
#include "common/units.h"

namespace curlew {

struct DeliveryReport {
  std::int64_t batch_count = 0;
  /// Counts each source, run or batch that was left out.
  std::int64_t error_count = 0;
};

/// Commits every intact batch of `sources` to a majority of `targets`, and then repairs those. A
/// source is an outbox, any other store or a node's archive, and stays unchanged. Batches that the
/// targets have already are acknowledged again. Logs each error of the report. Fails only if the
/// targets are unusable, or do not acknowledge a batch within `timeout`.
[[nodiscard]] Result<DeliveryReport> deliver_outboxes(const StoreLocations& sources,
                                                      const StoreLocations& targets,
                                                      Duration timeout);

}  // namespace curlew
