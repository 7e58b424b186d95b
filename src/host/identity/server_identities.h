#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "host/identity/server_identity.h"
#include "host/identity/vote_assignment.h"
#include "host/identity/vote_table.h"

namespace curlew {

/// Decides, for each configured server, which address is polled, which vote it has, and which
/// learned state belongs to it. One function derives all three after every change, so these
/// invariants hold for any sequence of reloads, restarts, lookups and redirects:
///
/// 1. The liar count follows from the configuration alone. So do the votes, unless servers overlap.
/// 2. All exchanges with one address in the bound's window belong to one vote.
/// 3. The state at a server index describes one path of that server, and no other index has it.
///
/// Each change returns where the estimator's state must move before the next exchange.
class ServerIdentities {
 public:
  /// Continues from an earlier result of get_servers().
  explicit ServerIdentities(std::vector<ServerIdentity> servers = {})
      : servers_(std::move(servers)) {}

  /// Replaces the list. A server without a lookup result inherits that of its configured address.
  /// `tolerated_liars` is at most what the configured votes permit.
  [[nodiscard]] StateIndexes assign_servers(std::vector<ServerIdentity> servers,
                                            std::optional<std::size_t> tolerated_liars);

  /// Applies one result for each server at once. A result without an address has no effect.
  [[nodiscard]] StateIndexes set_lookups(std::span<const LookupResult> lookups);

  /// Moves a silent server to its next address. It keeps its state, as after a change of route.
  [[nodiscard]] StateIndexes select_next_address(std::size_t server_index);

  /// Call it before the estimator gets an exchange of a server that is no duplicate.
  void record_exchange(std::size_t server_index, CounterTime now);

  /// Returns whether a destination's last exchange is more than `window` away from `now`.
  [[nodiscard]] bool has_expired_destination(CounterTime now, Duration window) const;
  /// Forgets those destinations. In holdover the estimator keeps older exchanges, so a server loses
  /// its state if that has such exchanges with a former address, which may have joined its vote to
  /// another.
  [[nodiscard]] StateIndexes expire_destinations(CounterTime now, Duration window);

  /// Returns why a server lacks its configured vote, or an empty string if none does.
  [[nodiscard]] std::string describe_overlap() const;

  [[nodiscard]] const std::vector<ServerIdentity>& get_servers() const { return servers_; }
  [[nodiscard]] const VoteTable& get_votes() const { return votes_; }

 private:
  /// Returns the servers whose vote has another configured vote in it.
  [[nodiscard]] ServerMask find_joined_servers() const;
  /// Makes `servers` current. Their `address` and `path_address` are preferences.
  [[nodiscard]] StateIndexes apply_servers(std::vector<ServerIdentity> servers);

  std::vector<ServerIdentity> servers_;
  VoteTable votes_;
  /// The servers with an exchange since the last apply_servers(). Their paths are confirmed.
  ServerMask confirmed_servers_;
};

}  // namespace curlew
