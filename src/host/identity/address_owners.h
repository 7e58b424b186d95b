#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <span>
#include <string>

#include "host/identity/server_identity.h"

namespace curlew {

/// Records which name first resolved to each address. That tells a name that is given to another
/// known server from one whose machine has a further address.
class AddressOwners {
 public:
  void add_lookups(std::span<const ServerIdentity> servers) {
    if (owners_.size() > kMaxOwnedAddressCount) {
      owners_.clear();
    }
    for (const ServerIdentity& server : servers) {
      for (const auto* const addresses : {&server.former_addresses, &server.lookup.addresses}) {
        for (std::size_t index = 0; index < addresses->size() && !server.is_pool_name; ++index) {
          owners_.try_emplace((*addresses)[index], server.configured_address);
        }
      }
    }
  }

  /// Returns whether every address of `current` belongs to a name other than `configured_address`
  /// that owns no address of `earlier`.
  [[nodiscard]] bool is_reassignment(const std::string& configured_address,
                                     const LookupResult& earlier,
                                     const LookupResult& current) const {
    return std::ranges::all_of(current.addresses, [&](const std::string& address) {
      const std::string owner = find_owner(address);
      return !owner.empty() && owner != configured_address &&
             std::ranges::none_of(earlier.addresses, [&](const std::string& earlier_address) {
               return find_owner(earlier_address) == owner;
             });
    });
  }

 private:
  /// A forgotten owner can only make more entries share a vote.
  static constexpr std::size_t kMaxOwnedAddressCount = 4096;

  [[nodiscard]] std::string find_owner(const std::string& address) const {
    const auto match = owners_.find(address);
    return match != owners_.end() ? match->second : "";
  }

  /// The configured address, by resolved address.
  std::map<std::string, std::string> owners_;
};

}  // namespace curlew
