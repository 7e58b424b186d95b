#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <utility>

#include "host/identity/server_addresses.h"

namespace curlew {

/// The addresses of the pools that have both families. Nothing tells which two are one machine.
class DualStackMembers {
 public:
  explicit DualStackMembers(std::span<const ServerIdentity> servers) {
    for (const ServerIdentity& server : servers) {
      const Addresses members = join_addresses(server.lookup.addresses, server.former_addresses);
      if (server.is_pool_name && std::ranges::any_of(members, is_ipv6_address) &&
          !std::ranges::all_of(members, is_ipv6_address)) {
        addresses_ = join_addresses(std::move(addresses_), members);
      }
    }
  }

  /// Returns whether `addresses` has a member, and all its members are in the given family.
  [[nodiscard]] bool has_single_family(Addresses addresses, bool is_ipv6) const {
    std::erase_if(addresses,
                  [this](const auto& address) { return !contains_address(addresses_, address); });
    return !addresses.empty() && std::ranges::all_of(addresses, [is_ipv6](const auto& address) {
      return is_ipv6_address(address) == is_ipv6;
    });
  }

  /// Returns whether `address` is a member that `server` may have in the other family.
  [[nodiscard]] bool may_be_machine_of(const std::string& address,
                                       const ServerIdentity& server) const {
    return contains_address(addresses_, address) &&
           has_single_family(get_related_addresses(server), !is_ipv6_address(address));
  }

 private:
  Addresses addresses_;
};

}  // namespace curlew
