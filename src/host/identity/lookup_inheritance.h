// Carries what earlier lookups showed into a server's new lookup, until it expires.

#pragma once

#include <span>

#include "host/identity/address_history.h"
#include "host/identity/server_identity.h"
#include "host/identity/vote_table.h"

namespace curlew {

/// Gives `server` what was known about its configured address. A new one prefers a learned path.
/// `candidates` are the elements of `previous` that may be its predecessor.
void inherit_identity(ServerIdentity& server, std::span<const ServerIdentity> candidates,
                      std::span<const ServerIdentity> previous, const AddressHistory& history);

/// Replaces the inherited aliases of each excluded server with those in `configured`, if all are
/// known again before it votes. The first reply gives the redirect, but a reverse lookup can fail.
void refresh_conflicting_aliases(std::span<ServerIdentity> servers,
                                 std::span<const ServerIdentity> configured, ServerMask excluded);

/// Removes the `former_addresses` and `omitted_addresses` that are current again or have expired.
void update_former_addresses(std::span<ServerIdentity> servers);

}  // namespace curlew
