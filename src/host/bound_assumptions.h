#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "host/calibration.h"
#include "host/host_settings.h"

namespace curlew {

/// The settings under which an earlier bound was computed. Each bound is narrowed by its
/// predecessor, so the effect of a false setting would outlast the operator's correction.
struct BoundAssumptions {
  std::vector<SavedServer> servers;
  std::size_t tolerated_liar_count = 0;
  OscillatorEnvelope envelope;

  /// Returns whether `settings` tolerate more liars, have a wider envelope, or remove or declare
  /// less of more servers than could lie. `paths` has the key of each server of `settings`.
  [[nodiscard]] bool are_withdrawn(const HostSettings& settings,
                                   std::span<const PathKey> paths) const;
};

}  // namespace curlew
