#pragma once

#include <cstddef>
#include <span>

#include "estimator/point/offset_vote.h"
#include "estimator/point/path_history.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// The offset of a silent server stays in the vote, but is only as good as the local clock has been
/// since. Adds the drift that a quorum of other paths proves, and raises its errors to
/// that.
void correct_silent_offsets(std::span<const PathHistory> histories, std::span<PathOffset> offsets,
                            const VoteMap& votes);

}  // namespace curlew::point
