#include "host/identity/lookup_inheritance.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "host/identity/server_addresses.h"

namespace curlew {
namespace {

using Servers = std::span<const ServerIdentity>;

/// Returns whether neither `lookup`, which lost `address`, nor a name that still has it can be out
/// of date.
bool is_address_expired(const std::string& address, const LookupResult& lookup, Servers servers) {
  return lookup.is_stable && std::ranges::none_of(servers, [&address](const ServerIdentity& other) {
           return !other.lookup.is_stable && other.lookup.has_address(address);
         });
}

/// Returns whether `alias` may come from a reverse lookup that has not succeeded in this process.
bool awaits_reverse_lookup(const std::string& alias, const LookupResult& lookup) {
  return !alias.empty() && !is_ipv6_address(alias) && !lookup.has_reverse_name &&
         lookup.addresses.size() == 1 && is_ipv6_address(lookup.addresses.front());
}

/// Counts the elements of `addresses` that one of `servers` has or is redirected to.
std::size_t count_used_addresses(const Addresses& addresses, Servers servers) {
  return std::ranges::count_if(addresses, [servers](const std::string& address) {
    return std::ranges::any_of(servers, [&address](const ServerIdentity& server) {
      return server.has_machine_address(address) ||
             contains_address(server.lookup.possible_aliases, address);
    });
  });
}

/// Keeps the aliases of `earlier` until they expire. They remain aliases, because a former address
/// can join the votes of other servers.
void inherit_aliases(LookupResult& lookup, const LookupResult& earlier, Servers previous) {
  const auto is_expired = [&](const std::string& address) {
    return is_address_expired(address, lookup, previous) && !awaits_reverse_lookup(address, lookup);
  };
  const Addresses replaced_alias{earlier.addresses == lookup.addresses &&
                                         earlier.alias != lookup.alias
                                     ? earlier.alias.value_or("")
                                     : ""};
  Addresses aliases = join_addresses(
      join_addresses(earlier.possible_aliases, earlier.other_family_aliases), replaced_alias);
  std::erase_if(aliases, [&](const std::string& address) {
    return contains_address(lookup.possible_aliases, address) || is_expired(address);
  });
  lookup.other_family_aliases = join_addresses(std::move(lookup.other_family_aliases), aliases);
  Addresses reverse_aliases = join_addresses(earlier.reverse_aliases, replaced_alias);
  std::erase_if(reverse_aliases, is_expired);
  reverse_aliases = join_addresses(lookup.reverse_aliases, reverse_aliases);
  // A round-robin name may return a subset each time. Its earlier results are then only claims.
  if (count_used_addresses(join_addresses(reverse_aliases, {lookup.alias.value_or("")}),
                           previous) <= kMaxReverseAliasCount) {
    lookup.reverse_aliases = std::move(reverse_aliases);
  }
}

/// Completes the lookup of `server` from that of an earlier entry with its configured address.
void inherit_lookup(ServerIdentity& server, const ServerIdentity& predecessor, Servers previous,
                    const AddressHistory& history) {
  LookupResult& lookup = server.lookup;
  const LookupResult& earlier = predecessor.lookup;
  if (lookup.addresses.empty()) {
    lookup = earlier;
  } else if (lookup.addresses == earlier.addresses) {
    if (!lookup.alias ||
        (lookup.alias->empty() && awaits_reverse_lookup(earlier.alias.value_or(""), lookup))) {
      lookup.alias = earlier.alias;
    }
    if (lookup.possible_aliases.empty() && !lookup.has_redirect_lookup && !lookup.is_stable &&
        !server.is_pool_name) {
      lookup.possible_aliases = earlier.possible_aliases;
    }
    if (lookup.other_family_aliases.empty() && !lookup.is_stable) {
      lookup.other_family_aliases = earlier.other_family_aliases;
    }
    if (lookup.reverse_aliases.empty() && !lookup.has_reverse_name) {
      lookup.reverse_aliases = earlier.reverse_aliases;
    }
  }
  // A pool's first reply gives its redirect again, but a learned path votes before that reply.
  if (lookup.is_redirect_pending && !predecessor.path_address.empty() &&
      predecessor.source_address == server.source_address && earlier.possible_aliases.size() == 1) {
    lookup.possible_aliases = earlier.possible_aliases;
    lookup.other_family_aliases =
        join_addresses(std::move(lookup.other_family_aliases), earlier.other_family_aliases);
  }
  if (!server.is_pool_name &&
      std::ranges::all_of(lookup.addresses,
                          std::bind_front(&LookupResult::has_address, &earlier))) {
    server.omitted_addresses =
        join_addresses(std::move(server.omitted_addresses), earlier.addresses);
  }
  server.omitted_addresses =
      join_addresses(std::move(server.omitted_addresses), predecessor.omitted_addresses);
  Addresses former = earlier.addresses;
  std::erase_if(
      former, [&](const std::string& address) { return history.is_reassignment(server, address); });
  if (!former.empty()) {
    if (lookup.addresses != earlier.addresses || server.is_pool_name) {
      former = join_addresses(std::move(former), {earlier.alias.value_or("")});
    }
    if (!server.is_pool_name) {
      inherit_aliases(lookup, earlier, previous);
    }
  }
  former = join_addresses(std::move(former), predecessor.former_addresses);
  server.former_addresses = join_addresses(std::move(former), server.former_addresses);
}

/// Returns a name to its learned path, if a former duplicate has kept that while lookups omitted
/// it.
void resume_omitted_path(ServerIdentity& server, const ServerIdentity& predecessor,
                         Servers previous) {
  const std::string& address = predecessor.omitted_path_address.empty()
                                   ? predecessor.path_address
                                   : predecessor.omitted_path_address;
  const bool is_resolved = server.lookup.has_address(address);
  server.omitted_path_address = is_resolved ? "" : address;
  const auto has_path = [&](const ServerIdentity& other) {
    return other.path_address == address && other.source_address == server.source_address;
  };
  if (is_resolved && !predecessor.omitted_path_address.empty() &&
      std::ranges::any_of(previous, has_path)) {
    server.address = address;
  }
}

}  // namespace

void inherit_identity(ServerIdentity& server, Servers candidates, Servers previous,
                      const AddressHistory& history) {
  bool has_predecessor = false;
  for (const ServerIdentity& candidate : candidates) {
    const bool is_same_name = candidate.configured_address.empty()
                                  ? candidate.name == server.name
                                  : candidate.configured_address == server.configured_address;
    if (is_same_name) {
      inherit_lookup(server, candidate, previous, history);
    }
    if (candidate.source_address == server.source_address && !has_predecessor &&
        (is_same_name || server.lookup.has_address(candidate.path_address))) {
      has_predecessor = is_same_name;
      server.address = is_same_name ? candidate.address : candidate.path_address;
      server.path_address = candidate.path_address;
      if (is_same_name) {
        resume_omitted_path(server, candidate, previous);
      }
    }
  }
}

void refresh_conflicting_aliases(std::span<ServerIdentity> servers, Servers configured,
                                 ServerMask excluded) {
  for (std::size_t index = 0; index < servers.size(); ++index) {
    // The exchanges of a learned path vote before the first reply.
    if (!excluded[index] || !servers[index].path_address.empty()) {
      continue;
    }
    LookupResult& lookup = servers[index].lookup;
    const LookupResult& latest = configured[index].lookup;
    lookup.has_reverse_name = latest.has_reverse_name;
    std::erase_if(lookup.other_family_aliases, [&lookup](const std::string& alias) {
      return !awaits_reverse_lookup(alias, lookup) &&
             !contains_address(lookup.reverse_aliases, alias);
    });
    lookup.other_family_aliases =
        join_addresses(latest.other_family_aliases, lookup.other_family_aliases);
    lookup.possible_aliases = latest.possible_aliases;
  }
}

void update_former_addresses(std::span<ServerIdentity> servers) {
  for (ServerIdentity& server : servers) {
    const LookupResult& lookup = server.lookup;
    std::erase_if(server.former_addresses, [&](const std::string& address) {
      return lookup.has_address(address) || address == lookup.alias ||
             (has_address_family(lookup, address) && is_address_expired(address, lookup, servers));
    });
    server.former_addresses.resize(std::min(server.former_addresses.size(), kMaxAddressCount));
    std::erase_if(server.omitted_addresses, [&server](const std::string& address) {
      return !contains_address(server.former_addresses, address);
    });
    if (!contains_address(server.omitted_addresses, server.omitted_path_address)) {
      server.omitted_path_address.clear();
    }
  }
}

}  // namespace curlew
