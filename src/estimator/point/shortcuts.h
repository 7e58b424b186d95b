#pragma once

#include <cstddef>
#include <span>

#include "estimator/point/offset_vote.h"
#include "estimator/point/path_history.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// A liar can fake a shorter route, which would overrule its honest exchanges for a day. This
/// forgets a shorter route that has ended on no more paths than may lie.
void discard_ended_shortcuts(std::span<PathHistory> histories, std::span<const PathOffset> offsets,
                             const VoteMap& votes, double time_s, const Parameters& parameters);

}  // namespace curlew::point
