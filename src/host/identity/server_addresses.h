#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "host/identity/server_identity.h"

namespace curlew {

using Addresses = std::vector<std::string>;

[[nodiscard]] inline bool contains_address(const Addresses& addresses, const std::string& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

/// Returns an empty string if there is none.
[[nodiscard]] inline std::string find_common_address(const Addresses& left,
                                                     const Addresses& right) {
  const auto match = std::ranges::find_first_of(left, right);
  return match != left.end() ? *match : "";
}

/// Appends each nonempty element of `further` that `addresses` lacks.
[[nodiscard]] inline Addresses join_addresses(Addresses addresses, const Addresses& further) {
  for (const std::string& address : further) {
    if (!address.empty() && !contains_address(addresses, address)) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

/// A result without the family of `address` may come from a failed A or AAAA query.
[[nodiscard]] inline bool has_address_family(const LookupResult& lookup,
                                             const std::string& address) {
  return std::ranges::count(lookup.addresses, is_ipv6_address(address), is_ipv6_address) != 0;
}

/// The addresses that are known to be the server's machine.
[[nodiscard]] inline Addresses get_machine_addresses(const ServerIdentity& server) {
  return join_addresses(
      join_addresses({}, server.is_pool_name ? Addresses{server.address} : server.lookup.addresses),
      {server.lookup.alias.value_or("")});
}

/// Those that may be, by the latest lookup.
[[nodiscard]] inline Addresses get_current_addresses(const ServerIdentity& server) {
  return join_addresses(get_machine_addresses(server), server.lookup.possible_aliases);
}

/// Those that may be, by any lookup. Only another server's current addresses relate it by these.
[[nodiscard]] inline Addresses get_related_addresses(const ServerIdentity& server) {
  return join_addresses(
      join_addresses(get_current_addresses(server), server.lookup.other_family_aliases),
      server.is_pool_name ? Addresses{} : server.former_addresses);
}

/// Returns an address by which the machines of the two servers may be one, or an empty string.
[[nodiscard]] inline std::string find_relating_address(const ServerIdentity& left,
                                                       const ServerIdentity& right) {
  const std::string address =
      find_common_address(get_current_addresses(left), get_related_addresses(right));
  return !address.empty()
             ? address
             : find_common_address(get_related_addresses(left), get_current_addresses(right));
}

}  // namespace curlew
