#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "host/identity/address_history.h"
#include "host/identity/server_identity.h"
#include "host/identity/vote_table.h"

namespace curlew {

/// Returns the votes that the configuration alone implies: servers with one group, or with one
/// configured address, share a vote. Lookups can only merge them.
[[nodiscard]] std::vector<std::size_t> find_configured_votes(
    std::span<const ServerIdentity> servers);

/// Decides, for each configured server, which address is polled, which vote it has, and which
/// learned state belongs to it. One function derives all three after every change, so these
/// invariants hold for any sequence of reloads, restarts and lookups:
///
/// 1. Polled servers share a vote if they share a group, or if a lookup has related their machines.
///    Only the operator's `is_pool_name` makes the addresses of one name different machines.
/// 2. The state at a server index describes one path of that server, and no other index has it.
/// 3. The liar count follows from the configuration alone, so no lookup lowers it.
///
/// Each change returns where the estimator's state must move before the next exchange.
class ServerIdentities {
 public:
  /// Continues from earlier results of get_servers() and get_votes().liar_count.
  ServerIdentities(std::vector<ServerIdentity> servers, std::size_t liar_count)
      : servers_(std::move(servers)), votes_{.liar_count = liar_count} {
    address_history_.record_lookups(servers_, {});
  }

  /// Replaces the list. A server without a lookup result inherits that of its configured address.
  /// `tolerated_liars` is at most what the configured votes permit.
  [[nodiscard]] StateIndexes assign_servers(std::vector<ServerIdentity> servers,
                                            std::optional<std::size_t> tolerated_liars);

  [[nodiscard]] StateIndexes set_lookup(std::size_t server_index, LookupResult lookup);
  /// Applies one result for each server at once. A result without an address has no effect.
  [[nodiscard]] StateIndexes set_lookups(std::span<const LookupResult> lookups);

  /// Moves a silent server to its next address. It keeps its state until that address answers.
  [[nodiscard]] StateIndexes select_next_address(std::size_t server_index);

  /// Moves a server back to the address that its state describes, if it has state.
  [[nodiscard]] StateIndexes select_path_address(std::size_t server_index);

  /// Gives the server's index to the path in use. Call it before that path's first exchange.
  [[nodiscard]] StateIndexes confirm_path(std::size_t server_index);

  [[nodiscard]] const std::vector<ServerIdentity>& get_servers() const { return servers_; }
  [[nodiscard]] const VoteTable& get_votes() const { return votes_; }

 private:
  /// Makes `servers` current. Their `address` and `path_address` are preferences.
  [[nodiscard]] StateIndexes apply_servers(std::vector<ServerIdentity> servers);

  std::vector<ServerIdentity> servers_;
  AddressHistory address_history_;
  VoteTable votes_;
  std::optional<std::size_t> tolerated_liars_;
};

}  // namespace curlew
