#pragma once

#include <string_view>

#include "common/result.h"
#include "common/units.h"

namespace curlew {

/// The fields of `chronyc -c tracking` that make up an answer.
struct ChronyTracking {
  bool is_synchronized = false;
  /// chronyd's estimate of true time minus the system clock.
  Duration correction{};
  Rate frequency;
  /// Skew plus the magnitude of the residual frequency. The bound grows at this rate plus
  /// maxclockerror.
  Rate frequency_uncertainty;
  /// Root delay / 2 + root dispersion.
  Duration bound{};
};

[[nodiscard]] Result<ChronyTracking> parse_chrony_tracking(std::string_view line);

/// Returns what chronyd would report `elapsed` later, without a new sample.
[[nodiscard]] ChronyTracking extrapolate_tracking(ChronyTracking tracking, Duration elapsed,
                                                  Rate max_clock_error);

}  // namespace curlew
