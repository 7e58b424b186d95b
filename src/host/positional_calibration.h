#pragma once

#include <cstdint>

#include "host/calibration.h"

namespace curlew {

/// The last calibration version whose fields have no tags.
inline constexpr std::uint32_t kLastPositionalCalibrationVersion = 5;

/// Reads the fields between the header and the estimator's state, in the layout of
/// `calibration.format_version`. `flags` is the header's last byte.
void read_positional_fields(ByteReader& reader, std::uint8_t flags, Calibration& calibration);

}  // namespace curlew
