#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <span>
#include <string>
#include <tuple>

#include "host/identity/server_identity.h"

namespace curlew {

/// Records which addresses the host first saw as separate machines. A name that moves between two
/// of them, by a swap or by a resolver's error and its correction, does not relate them. A name
/// that alternates between them does.
class AddressHistory {
 public:
  /// Call it after each change from `previous` to `servers`.
  void record_lookups(std::span<const ServerIdentity> servers,
                      std::span<const ServerIdentity> previous);

  /// Returns whether `server`, whose lookup no longer has `address`, has left it for the first time
  /// since the lookup was stable, and has only addresses of other known machines.
  [[nodiscard]] bool is_reassignment(const ServerIdentity& server,
                                     const std::string& address) const;

 private:
  void assign_machine_id(const ServerIdentity& server, bool is_first_lookup);

  /// By address.
  std::map<std::string, std::size_t> machine_ids_;
  std::size_t next_machine_id_ = 0;
  /// The configured address, the source address, and an address that the lookup has lost.
  std::set<std::tuple<std::string, std::string, std::string>> lost_addresses_;
};

}  // namespace curlew
