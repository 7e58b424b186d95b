#include "host/identity/address_history.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace curlew {
namespace {

/// Limits the memory for names that keep resolving to new addresses.
constexpr std::size_t kMaxRecordedAddressCount = 4096;

bool has_settled_lookup(const ServerIdentity& server) {
  return server.is_pool_name || server.lookup.is_stable || server.lookup.addresses.empty();
}

}  // namespace

void AddressHistory::record_lookups(std::span<const ServerIdentity> servers,
                                    std::span<const ServerIdentity> previous) {
  // The host then knows what a new host knows.
  const bool is_reset = std::ranges::all_of(servers, has_settled_lookup) ||
                        machine_ids_.size() + lost_addresses_.size() > kMaxRecordedAddressCount;
  if (is_reset) {
    machine_ids_.clear();
    lost_addresses_.clear();
  }
  for (const ServerIdentity& server : servers) {
    if (server.is_pool_name) {
      continue;
    }
    bool is_first_lookup = true;
    for (const ServerIdentity& earlier : previous) {
      if (is_reset || earlier.configured_address != server.configured_address) {
        continue;
      }
      for (const std::string& address : earlier.lookup.addresses) {
        is_first_lookup = false;
        if (earlier.source_address == server.source_address &&
            !server.lookup.has_address(address)) {
          lost_addresses_.emplace(server.configured_address, server.source_address, address);
        }
      }
    }
    if (server.lookup.is_stable) {
      std::erase_if(lost_addresses_, [&server](const auto& entry) {
        return std::get<0>(entry) == server.configured_address;
      });
    }
    assign_machine_id(server, is_first_lookup);
  }
}

/// A new address belongs to the machine that the name had. A name's first lookup also joins the
/// machines of all its addresses, because their order of arrival must not matter.
void AddressHistory::assign_machine_id(const ServerIdentity& server, bool is_first_lookup) {
  std::vector<std::string> addresses = server.lookup.addresses;
  addresses.insert(addresses.end(), server.former_addresses.begin(), server.former_addresses.end());
  const auto known = std::ranges::find_if(
      addresses, [this](const std::string& address) { return machine_ids_.contains(address); });
  const std::size_t machine_id =
      known != addresses.end() ? machine_ids_.at(*known) : next_machine_id_++;
  for (const std::string& address : addresses) {
    const std::size_t other_id = machine_ids_.try_emplace(address, machine_id).first->second;
    if (is_first_lookup && other_id != machine_id) {
      std::ranges::replace(machine_ids_ | std::views::values, other_id, machine_id);
    }
  }
}

bool AddressHistory::is_reassignment(const ServerIdentity& server,
                                     const std::string& address) const {
  const auto lost = machine_ids_.find(address);
  return lost != machine_ids_.end() && !server.is_pool_name &&
         !lost_addresses_.contains({server.configured_address, server.source_address, address}) &&
         std::ranges::all_of(server.lookup.addresses, [&](const std::string& current_address) {
           const auto current = machine_ids_.find(current_address);
           return current != machine_ids_.end() && current->second != lost->second;
         });
}

}  // namespace curlew
