#pragma once

#include <memory>
#include <vector>

#include "stream/stamp_reader.h"

namespace curlew {

/// Assigns each input to its source, and sorts `readers` by source name and then as their writer
/// created them. Adds a warning for each missing file of a rotated series and each probable copy.
/// Fails if one input is certainly a copy of another.
[[nodiscard]] Result<> identify_sources(std::vector<std::unique_ptr<StampReader>>& readers);

}  // namespace curlew
