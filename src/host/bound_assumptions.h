#pragma once

#include <cstddef>
#include <vector>

#include "host/calibration.h"
#include "host/identity/server_identities.h"

namespace curlew {

struct Withdrawal {
  /// The earlier votes with a server that is now removed or less tightly declared. It is above any
  /// liar count if votes have merged, or the liar count or the envelope is larger.
  std::size_t vote_count = 0;
  /// The current servers that are less tightly declared.
  ServerMask corrected_servers;
};

/// The settings under which an earlier bound was computed. Each bound is narrowed by its
/// predecessor, so the effect of a false setting would outlast the operator's correction.
struct BoundAssumptions {
  std::vector<SavedServer> servers;
  std::size_t tolerated_liar_count = 0;
  OscillatorEnvelope envelope;

  /// Returns what no longer holds under `current`.
  [[nodiscard]] Withdrawal find_withdrawal(const BoundAssumptions& current) const;

  /// Returns whether the estimator of these assumptions must be reconfigured to fit `identities`.
  [[nodiscard]] bool needs_reconfiguration(const ServerIdentities& identities,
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
