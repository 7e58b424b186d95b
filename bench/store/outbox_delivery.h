#pragma once

#include <cstdint>
#include <vector>

#include "bench/store/store_location.h"
#include "common/units.h"

namespace curlew {

struct DeliveryReport {
  std::int64_t batch_count = 0;
  /// One for each source, run or batch that was left out.
  std::vector<Error> errors;
};

/// Commits every intact batch of `source`, an outbox or any other store, to `target`. Batches that
/// `target` has already are acknowledged again. Fails only if `target` is unusable, or does not
/// acknowledge a batch within `timeout`. Leaves `source` unchanged.
[[nodiscard]] Result<DeliveryReport> deliver_outbox(const StoreLocation& source,
                                                    const StoreLocation& target, Duration timeout);

}  // namespace curlew
