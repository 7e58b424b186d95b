#pragma once

#include <span>
#include <vector>

#include "estimator/point/exchange_store.h"
#include "estimator/point/local_clock.h"
#include "estimator/point/offset_vote.h"
#include "estimator/vote_map.h"

// Fits the first seconds of exchanges in a batch, before the local clock has levels to follow.
namespace curlew::point {

/// Returns the slope, in [min_ppm, max_ppm], on which `prior_ppm` and the lower edges of each
/// server's `samples` agree. The samples are measured with a clock of slope zero.
[[nodiscard]] UncertainValue acquire_slope(std::span<const std::vector<Sample>> samples,
                                           std::span<const double> server_errors_us,
                                           UncertainValue prior_ppm, double min_ppm, double max_ppm,
                                           const VoteMap& votes, const Parameters& parameters);

/// Returns the lowest delays of `samples`, as a clock with `slope_ppm` measures them at `time_s`.
[[nodiscard]] Block acquire_block(std::span<const Sample> samples, double time_s,
                                  UncertainValue slope_ppm);

/// Returns the advance of the clock that puts the delays of `blocks` at the levels of an earlier
/// local clock, and so continues that clock.
[[nodiscard]] UncertainValue align_with_levels(std::span<const Block> blocks,
                                               std::span<const PathLevels> paths,
                                               const Parameters& parameters);

/// Repeats the vote that gave `offset_us`, for a host without a calibration. Distant paths agree
/// poorly in their first exchanges, so near liars could win by their precision alone. Here, that
/// precision counts no more than an honest server's. Returns `offset_us` unless the result is far
/// from it.
[[nodiscard]] double confirm_first_offset(double offset_us, OffsetRange range,
                                          std::span<const PathOffset> offsets,
                                          std::span<const std::vector<Sample>> samples,
                                          std::span<const Block> blocks, const VoteMap& votes,
                                          const Parameters& parameters);

}  // namespace curlew::point
