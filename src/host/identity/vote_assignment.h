// Votes are a function of the configuration. Lookups and redirects only select where a server's
// packets go, and one guard makes servers whose addresses overlap count once.

#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "host/identity/server_identity.h"

namespace curlew {

/// Returns the votes that the configuration implies, numbered from 0 without gaps: servers with one
/// group, or with one configured address, share a vote.
[[nodiscard]] std::vector<std::size_t> find_configured_votes(
    std::span<const ServerIdentity> servers);

/// Sets `is_duplicate` so that, of the servers whose names have a common address, only those of one
/// configured vote are polled. That is the vote which already polls the machine, or else the first.
void mark_duplicate_servers(std::span<ServerIdentity> servers);

/// Sets `vote_index` and `shared_vote_reason`. Joins the configured votes whose addresses or direct
/// destinations overlap. A redirect joins none, because a lying key server selects it: a redirected
/// server that overlaps another vote becomes a duplicate. So does one side of each pair that only
/// its address families tell apart.
void assign_votes(std::span<ServerIdentity> servers);

/// Returns whether `server` has only IPv6 addresses and no group, and `other` only IPv4 addresses.
/// Nothing then shows whether they are one machine.
[[nodiscard]] bool needs_group(const ServerIdentity& server, const ServerIdentity& other);

}  // namespace curlew
