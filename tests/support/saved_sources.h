#pragma once

#include <cstdint>
#include <vector>

#include "estimator/bound/saved_state.h"
#include "estimator/point/point_estimator.h"

namespace curlew {

/// Returns the bound's record of each server in the saved state of an estimator with six servers.
inline std::vector<SavedSource> decode_saved_sources(
    ByteView estimator_state, std::uint32_t format_version = kCalibrationVersion) {
  ByteReader reader(estimator_state);
  point::PointEstimator({.server_count = 6}, {})
      .restore_state(
          reader, {.saved_server_indexes = {0, 1, 2, 3, 4, 5}, .format_version = format_version});
  return read_saved_bound(reader, format_version).value_or(SavedBound{}).sources;
}

}  // namespace curlew
