#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace curlew {

/// The start of each ServerIdentity::shared_vote_reason that names another server.
inline constexpr std::string_view kSharedVotePrefix = "shares a vote with ";
/// The end of one that a declaration may remove.
inline constexpr std::string_view kPoolAdvice =
    "; set pool = true if the name has several machines";

/// A lookup's further addresses are ignored.
inline constexpr std::size_t kMaxAddressCount = 64;

/// A reverse name with more IPv4 addresses may be a round-robin name of several machines.
inline constexpr std::size_t kMaxReverseAliasCount = 2;

[[nodiscard]] inline bool is_ipv6_address(const std::string& address) {
  return address.starts_with('[');
}

/// The result of resolving a server's name. An address is any text that identifies an endpoint,
/// such as "192.0.2.1:123".
struct LookupResult {
  /// In order of preference; empty until the name has resolved.
  std::vector<std::string> addresses;
  /// Another address of the same machine, which is never polled. Empty if there is none, and unset
  /// while that is unknown.
  std::optional<std::string> alias;
  /// Further addresses that may be the same machine: the targets of an NTS redirect.
  std::vector<std::string> possible_aliases;
  /// Addresses of the other family, of which any may be the same machine: those of an ambiguous
  /// reverse lookup or of a redirect's name. Two entries that both list one are not related by it.
  /// ServerIdentities appends the aliases of earlier results, in either family.
  std::vector<std::string> other_family_aliases;
  /// The IPv4 addresses of a reverse name that has at most kMaxReverseAliasCount. No key server
  /// selects that name, so they count as one machine. `other_family_aliases` has them too.
  std::vector<std::string> reverse_aliases;
  /// Whether a reverse lookup has succeeded in this process. Calibrations do not store it.
  bool has_reverse_name = false;
  /// Whether the resolver has given this result for so long that no cache should hold an older one.
  /// Calibrations do not store it.
  bool is_stable = false;
  /// Whether the server is an NTS pool whose first reply has yet to give `possible_aliases`.
  /// Calibrations do not store it.
  bool is_redirect_pending = false;
  /// Whether this process has resolved the name in the NTS redirect, so that an empty
  /// `possible_aliases` means none instead of unknown. Calibrations do not store it.
  bool has_redirect_lookup = false;

  [[nodiscard]] bool has_address(const std::string& address) const {
    return std::ranges::find(addresses, address) != addresses.end();
  }

  bool operator==(const LookupResult&) const = default;
};

/// What the host knows about the machine behind one configured server. A *path* is a pair of a
/// source address and a server address.
struct ServerIdentity {
  std::string name;
  /// The name or number that the operator wrote. Empty in calibrations before version 3.
  std::string configured_address;
  /// Empty if the kernel selects it.
  std::string source_address;
  std::string group;
  LookupResult lookup;
  /// The operator's declaration that the addresses of one family in `lookup` are different
  /// machines. Calibrations do not store it.
  bool is_pool_name = false;

  // ServerIdentities derives the rest.

  /// The element of `lookup.addresses` to which requests go.
  std::string address;
  /// The address whose exchanges the estimator's state at this server's index describes; empty if
  /// it has no state. It differs from `address` during a failover.
  std::string path_address;
  std::uint8_t vote_index = 0;
  /// Whether an earlier server is the same machine, although the configuration does not say so.
  /// Such a server is not polled.
  bool is_duplicate = false;
  /// Whether it is a duplicate because its aliases would join the votes of other servers.
  /// Calibrations do not store it.
  bool has_conflicting_aliases = false;
  /// What earlier lookups had and `lookup.addresses` lacks, the latest first. A renumbered machine
  /// may still answer there.
  std::vector<std::string> former_addresses;
  /// The `former_addresses` that a lookup lost without gaining another, as an incomplete answer
  /// does.
  std::vector<std::string> omitted_addresses;
  /// The element of `omitted_addresses` that was `path_address`. Calibrations do not store it.
  std::string omitted_path_address;
  /// Why the server has no vote of its own. Calibrations do not store it.
  std::string shared_vote_reason;
  /// The one address family that a pool name polls, because nothing relates a member's IPv4 address
  /// to its IPv6 one. Calibrations do not store it.
  bool is_ipv6_pool = false;

  [[nodiscard]] bool may_poll_address(const std::string& candidate) const {
    return lookup.has_address(candidate) &&
           (!is_pool_name || is_ipv6_address(candidate) == is_ipv6_pool);
  }

  [[nodiscard]] bool has_machine_address(const std::string& candidate) const {
    return is_pool_name ? candidate == address : lookup.has_address(candidate);
  }

  /// Returns whether the estimator's state describes another pool member than the polled one.
  [[nodiscard]] bool has_path_to_other_member() const {
    return !path_address.empty() && !has_machine_address(path_address);
  }

  bool operator==(const ServerIdentity&) const = default;
};

}  // namespace curlew
