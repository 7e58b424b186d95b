#pragma once

#include <cstddef>
#include <span>

#include "estimator/point/exchange_store.h"
#include "estimator/point/offset_vote.h"

namespace curlew::point {

/// A liar can fake a shorter route, which would overrule its honest exchanges for a day. This
/// forgets a shorter route that has ended on no more paths than may lie.
void discard_ended_shortcuts(std::span<ExchangeStore> stores, std::span<const PathOffset> offsets,
                             std::size_t liar_count, double time_s, const Parameters& parameters);

}  // namespace curlew::point
