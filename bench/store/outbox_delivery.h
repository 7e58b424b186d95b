#pragma once

#include <cstdint>

#include "bench/store/store_location.h"
#include "common/units.h"

namespace curlew {

/// Commits every batch of `source`, an outbox or any other store, to `target`, and returns their
/// number. Batches that `target` has already are acknowledged again. Fails at a damaged batch, or
/// when one is not acknowledged within `timeout`. Leaves `source` unchanged.
[[nodiscard]] Result<std::int64_t> deliver_outbox(const StoreLocation& source,
                                                  const StoreLocation& target, Duration timeout);

}  // namespace curlew
