#pragma once

#include <memory>
#include <span>
#include <vector>

#include "stream/stamp_reader.h"

namespace curlew {

/// Assigns each input to its source, and sorts `readers` by source name and then as their writer
/// created them. Adds a warning for each missing file of a rotated series and each probable copy.
/// Fails if one input is certainly a copy of another. If an origin is provisional, it leaves the
/// series to check_final_origins(), and returns the origins for it; otherwise it returns none.
[[nodiscard]] Result<std::vector<InputOrigin>> identify_sources(
    std::vector<std::unique_ptr<StampReader>>& readers);

/// Reports copies and missing files after the inputs have been read. `origins` and `summaries` are
/// in the order of the sorted readers.
void check_final_origins(std::vector<InputOrigin> origins, std::span<SourceSummary> summaries);

}  // namespace curlew
