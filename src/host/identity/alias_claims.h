#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "host/identity/server_identity.h"
#include "host/identity/vote_table.h"

namespace curlew {

/// Decides which servers may be one machine, and which are excluded from polling. A *claim* is an
/// alias from an NTS redirect, which a liar can select, or from a reverse name that may have
/// several machines. `reverse_aliases` are no claims. tests/host/alias_invariants_test.cpp checks
/// these invariants:
///
/// 1. Two polled servers that an address relates share a vote, whichever others are excluded. A
///    claim on one address of a configured name or of `reverse_aliases` applies to all of its
///    addresses.
/// 2. The claims of one server cost at most one polled vote, and join no two other votes.
/// 3. A reverse name that all servers share costs at most the votes of the less used family,
///    unless 4 applies.
/// 4. Servers that claim only one machine in the other family, and the same one, share a vote.
/// 5. Polled servers at the addresses in one server's `reverse_aliases` share a vote. So do the
///    only two at the addresses of one server's larger reverse name, as an exception to 2.
/// 6. The order of the servers changes neither the exclusions nor the number of polled votes.
class AliasClaims {
 public:
  /// `configured_votes` is the result of find_configured_votes().
  AliasClaims(std::span<const ServerIdentity> servers,
              std::span<const std::size_t> configured_votes);

  [[nodiscard]] ServerMask get_excluded_servers() const { return excluded_; }

  [[nodiscard]] bool must_share_vote(std::size_t first, std::size_t second) const {
    return !excluded_[first] && !excluded_[second] && related_[first][second];
  }

 private:
  /// By server index: the servers that may be the same machine. Symmetric, but not transitive.
  std::vector<ServerMask> related_;
  ServerMask excluded_;
};

/// Returns the `shared_vote_reason` of an excluded server.
[[nodiscard]] std::string describe_exclusion(const ServerIdentity& server);

}  // namespace curlew
