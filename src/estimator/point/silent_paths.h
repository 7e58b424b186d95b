#pragma once

#include <cstddef>
#include <span>

#include "estimator/point/exchange_store.h"
#include "estimator/point/offset_vote.h"

namespace curlew::point {

/// The offset of a silent server stays in the vote, but is only as good as the local clock has been
/// since. Adds the drift that more than `liar_count` other paths prove, and raises its errors to
/// that.
void correct_silent_offsets(std::span<const ExchangeStore> stores, std::span<PathOffset> offsets,
                            std::size_t liar_count);

}  // namespace curlew::point
