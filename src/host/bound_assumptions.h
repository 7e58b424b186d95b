#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "host/calibration.h"
#include "host/host_settings.h"
#include "host/identity/server_identities.h"

namespace curlew {

/// Returns the declared delays of `server`, or zero unless they are trusted.
[[nodiscard]] MinDelays get_used_delays(const SavedServer& server);

/// Returns `server.terms`, and the terms that the other fields of both arguments imply.
[[nodiscard]] ExchangeTerms derive_exchange_terms(const HostSettings& settings,
                                                  const ServerSettings& server);

/// The record of every setting that admits, narrows or counts an exchange. The calibration has that
/// of its exchanges, and the runtime directory that of the clock page.
///
/// Invariant: every answer is valid under the more cautious of the settings that gathered its
/// exchanges and the current ones. See journal/settings-record.md.
struct BoundAssumptions {
  std::vector<SavedServer> servers;
  std::size_t tolerated_liar_count = 0;
  OscillatorEnvelope envelope;
  /// As in Calibration.
  std::optional<RouteFloors> route_floors;

  /// Returns std::nullopt if `calibration` has no record, as in version 1.
  [[nodiscard]] static std::optional<BoundAssumptions> load_record(const Calibration& calibration);
  void store_record(Calibration& calibration) const;

  /// Returns whether `current` has the same settings for each server index. It ignores addresses.
  [[nodiscard]] bool has_same_settings(const BoundAssumptions& current) const;
  /// Returns whether each entry of `current` still stands for the same machine.
  [[nodiscard]] bool has_same_machines(const BoundAssumptions& current) const;
  /// Returns whether each server's exchanges stay at its index. `state_indexes` refer to `servers`.
  [[nodiscard]] bool keeps_all_exchanges(const StateIndexes& state_indexes) const;

  /// Returns the latest counter value since which a quorum of `votes` has agreed with the saved
  /// bound, or zero. `state_indexes` refer to `servers`.
  [[nodiscard]] CounterTime find_quorum_agreement(const VoteTable& votes,
                                                  const StateIndexes& state_indexes,
                                                  ServerMask invalidated_servers) const;

  /// Returns whether the estimator of these assumptions must be reconfigured to fit `identities`.
  [[nodiscard]] bool needs_reconfiguration(const ServerIdentities& identities,
                                           const StateIndexes& state_indexes) const;
};

/// Returns the servers of `current` that must lose their earlier exchanges, because a replay cannot
/// make those valid: their terms do not admit them, or they would turn one vote into several.
/// `state_indexes` refer to `previous`.
[[nodiscard]] ServerMask find_invalidated_servers(const std::vector<SavedServer>& previous,
                                                  const std::vector<SavedServer>& current,
                                                  const StateIndexes& state_indexes);

}  // namespace curlew
