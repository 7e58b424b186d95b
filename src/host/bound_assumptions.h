#pragma once

#include <cstddef>
#include <vector>

#include "host/calibration.h"
#include "host/identity/server_identities.h"

namespace curlew {

/// Returns the declared delays of `server`, or zero unless they are trusted.
[[nodiscard]] MinDelays get_used_delays(const SavedServer& server);

/// The settings under which an earlier bound was computed, and on which the page may rest.
struct BoundAssumptions {
  std::vector<SavedServer> servers;
  std::size_t tolerated_liar_count = 0;
  OscillatorEnvelope envelope;

  /// Returns whether all of these still hold under `current`. `state_indexes` refer to `servers`.
  [[nodiscard]] bool is_implied_by(const BoundAssumptions& current,
                                   const StateIndexes& state_indexes) const;

  /// Returns whether the estimator of these assumptions must be reconfigured to fit `identities`.
  [[nodiscard]] bool needs_reconfiguration(const ServerIdentities& identities,
                                           const StateIndexes& state_indexes) const;
};

}  // namespace curlew
