#include "host/identity/alias_claims.h"

#include <fmt/core.h>

#include <algorithm>
#include <string_view>
#include <tuple>

#include "host/identity/connected_components.h"
#include "host/identity/server_addresses.h"

namespace curlew {
namespace {

/// The servers that refer to one machine.
struct MachineReferences {
  /// Those whose own address or redirect target is on it.
  ServerMask definite;
  /// Those, and the servers that have it in `other_family_aliases`.
  ServerMask possible;
};

/// Returns whether `addresses` has one that `server` has or had without any claim.
bool contains_resolved_address(const Addresses& addresses, const ServerIdentity& server) {
  return !find_common_address(addresses, get_machine_addresses(server)).empty() ||
         !find_common_address(addresses, server.lookup.reverse_aliases).empty() ||
         (!server.is_pool_name && !find_common_address(addresses, server.former_addresses).empty());
}

/// Returns, by server index, the references to that server's machine.
std::vector<MachineReferences> find_machine_references(std::span<const ServerIdentity> servers) {
  const std::vector<std::size_t> machines =
      find_components(servers.size(), [servers](std::size_t first, std::size_t second) {
        return contains_resolved_address(get_machine_addresses(servers[first]), servers[second]) ||
               contains_resolved_address(get_machine_addresses(servers[second]), servers[first]);
      });
  std::vector<MachineReferences> references(servers.size());
  for (std::size_t target = 0; target < servers.size(); ++target) {
    MachineReferences& machine = references[machines[target]];
    const Addresses addresses = get_machine_addresses(servers[target]);
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const LookupResult& lookup = servers[index].lookup;
      if (index == target || contains_resolved_address(lookup.possible_aliases, servers[target])) {
        machine.definite.set(index);
        machine.possible.set(index);
      } else if (!find_common_address(lookup.other_family_aliases, addresses).empty()) {
        machine.possible.set(index);
      }
    }
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    references[index] = references[machines[index]];
  }
  return references;
}

std::vector<ServerMask> find_related_servers(std::span<const ServerIdentity> servers,
                                             std::span<const MachineReferences> references) {
  std::vector<ServerMask> related(servers.size());
  for (std::size_t second = 1; second < servers.size(); ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      const auto relates_both = [first, second](const MachineReferences& machine) {
        return machine.possible[first] && machine.possible[second] &&
               (machine.definite[first] || machine.definite[second]);
      };
      if (std::ranges::any_of(references, relates_both) ||
          !find_relating_address(servers[first], servers[second]).empty()) {
        related[first].set(second);
        related[second].set(first);
      }
    }
  }
  return related;
}

/// Counts the configured votes in `neighbors` that are unrelated to another one there.
std::size_t count_conflicting_votes(ServerMask neighbors, std::span<const ServerMask> related,
                                    std::span<const std::size_t> configured_votes) {
  ServerMask votes;
  for (std::size_t first = 0; first < related.size(); ++first) {
    for (std::size_t second = 0; neighbors[first] && second < related.size(); ++second) {
      if (neighbors[second] && !related[first][second] &&
          configured_votes[first] != configured_votes[second]) {
        votes.set(configured_votes[first]);
      }
    }
  }
  return votes.count();
}

/// Relates the servers whose `other_family_aliases` name only one machine, and the same one. They
/// may all be that machine, so its exclusion would give it several votes.
void relate_claimants(std::span<const ServerIdentity> servers,
                      std::span<const std::size_t> configured_votes,
                      std::span<ServerMask> related) {
  std::vector<ServerMask> targets(servers.size());
  // A redirect to several addresses may cover the aliases of several machines.
  ServerMask single_machines;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const LookupResult& lookup = servers[index].lookup;
    single_machines[index] = lookup.possible_aliases.size() <= 1;
    for (std::size_t target = 0; target < servers.size(); ++target) {
      targets[index][target] =
          target != index &&
          !find_common_address(lookup.other_family_aliases, get_current_addresses(servers[target]))
               .empty();
    }
    if (count_conflicting_votes(targets[index], related, configured_votes) > 0) {
      targets[index].reset();
    }
  }
  for (std::size_t second = 1; second < servers.size(); ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      if ((targets[first] & targets[second] & single_machines).any()) {
        related[first].set(second);
        related[second].set(first);
      }
    }
  }
}

/// Returns whether `server` claims more than a dual-stack machine's one address in each family.
bool claims_several_machines(const ServerIdentity& server) {
  const Addresses aliases =
      join_addresses(server.lookup.possible_aliases, server.lookup.other_family_aliases);
  const auto ipv6_count = std::ranges::count_if(aliases, is_ipv6_address);
  return ipv6_count > 1 || std::ssize(aliases) - ipv6_count > 1;
}

/// Relates the servers at the addresses of an excluded server's reverse name, if they are no more
/// than `reverse_aliases` may join. A name of several excluded servers may be a round-robin name.
void relate_reverse_name_users(std::span<const ServerIdentity> servers, ServerMask excluded,
                               std::span<ServerMask> related) {
  std::vector<ServerMask> users_by_server(servers.size());
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const LookupResult& lookup = servers[index].lookup;
    for (std::size_t user = 0; excluded[index] && user < servers.size(); ++user) {
      users_by_server[index][user] =
          !find_common_address(lookup.other_family_aliases, get_current_addresses(servers[user]))
               .empty();
    }
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const LookupResult& lookup = servers[index].lookup;
    const ServerMask users = users_by_server[index];
    if (!lookup.has_reverse_name || !lookup.possible_aliases.empty() ||
        lookup.other_family_aliases.size() <= kMaxReverseAliasCount ||
        users.count() > kMaxReverseAliasCount || std::ranges::count(users_by_server, users) > 1) {
      continue;
    }
    for (std::size_t user = 0; user < servers.size(); ++user) {
      related[user] |= users[user] ? users : ServerMask{};
    }
  }
}

}  // namespace

AliasClaims::AliasClaims(std::span<const ServerIdentity> servers,
                         std::span<const std::size_t> configured_votes) {
  const std::vector<MachineReferences> references = find_machine_references(servers);
  related_ = find_related_servers(servers, references);
  relate_claimants(servers, configured_votes, related_);
  // Each iteration excludes only the server that would join the most votes, because that may
  // resolve the conflicts of its neighbors. The configured addresses break ties, so that the order
  // of `servers` has no effect.
  using Priority = std::tuple<std::size_t, bool, std::string_view, std::string_view>;
  while (excluded_.count() < servers.size()) {
    std::vector<Priority> priorities(servers.size());
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (!excluded_[index]) {
        const ServerMask neighbors = related_[index] & ~excluded_ & ~references[index].definite;
        priorities[index] = {count_conflicting_votes(neighbors, related_, configured_votes),
                             claims_several_machines(servers[index]),
                             servers[index].configured_address, servers[index].source_address};
      }
    }
    const auto highest = std::ranges::max_element(priorities);
    if (std::get<0>(*highest) == 0) {
      break;
    }
    excluded_.set(highest - priorities.begin());
  }
  relate_reverse_name_users(servers, excluded_, related_);
}

std::string describe_exclusion(const ServerIdentity& server) {
  return claims_several_machines(server)
             ? fmt::format("its NTS redirect or reverse lookup names several other servers{}",
                           kPoolAdvice)
             : "NTS redirects or reverse lookups relate it to several other servers";
}

}  // namespace curlew
