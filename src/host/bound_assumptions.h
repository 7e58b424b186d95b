#pragma once

#include <cstddef>
#include <vector>

#include "host/calibration.h"
#include "host/host_settings.h"
#include "host/identity/server_identities.h"

namespace curlew {

/// The settings under which an earlier bound was computed. Each bound is narrowed by its
/// predecessor, so the effect of a false setting would outlast the operator's correction.
struct BoundAssumptions {
  std::vector<SavedServer> servers;
  std::size_t tolerated_liar_count = 0;
  OscillatorEnvelope envelope;

  /// Returns the number of votes with a server that is now removed or less tightly declared. It is
  /// above `tolerated_liar_count` if votes have merged, or the liar count or the envelope is
  /// larger.
  [[nodiscard]] std::size_t count_withdrawn_votes(const HostSettings& settings,
                                                  const ServerIdentities& identities) const;

  /// Returns whether the estimator of these assumptions must be replaced to fit `identities`.
  [[nodiscard]] bool needs_new_estimator(const ServerIdentities& identities,
                                         const StateIndexes& state_indexes) const;
};

/// Adds up the withdrawn votes of one correction, whose lookups finish one after another.
class WithdrawalCounter {
 public:
  /// Returns the sum since the first withdrawal of the last kLiarWindow.
  [[nodiscard]] std::size_t add_votes(std::size_t vote_count, CounterTime now);

 private:
  std::size_t vote_count_ = 0;
  CounterTime start_time_;
};

}  // namespace curlew
