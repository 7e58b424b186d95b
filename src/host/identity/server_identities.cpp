#include "host/identity/server_identities.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "host/identity/alias_claims.h"
#include "host/identity/connected_components.h"
#include "host/identity/dual_stack_members.h"
#include "host/identity/lookup_inheritance.h"
#include "host/identity/server_addresses.h"

namespace curlew {
namespace {

using Servers = std::span<const ServerIdentity>;

/// Replaces the result of find_components() with numbers from 0 without gaps.
std::vector<std::size_t> number_components(std::vector<std::size_t> roots) {
  std::size_t component_count = 0;
  for (std::size_t index = 0; index < roots.size(); ++index) {
    roots[index] = roots[index] == index ? component_count++ : roots[roots[index]];
  }
  return roots;
}

bool is_same_configured_vote(const ServerIdentity& left, const ServerIdentity& right) {
  return left.configured_address == right.configured_address ||
         (!left.group.empty() && left.group == right.group);
}

/// Sets `is_ipv6_pool`. Dual-stack pools use the family in which other servers list their members,
/// and otherwise IPv6 only if all pools prefer it.
void select_pool_families(std::span<ServerIdentity> servers) {
  const DualStackMembers members(servers);
  const auto is_family_required = [&](bool is_ipv6) {
    return std::ranges::any_of(servers, [&](const ServerIdentity& server) {
      return members.has_single_family(
          server.is_pool_name ? server.lookup.addresses : get_related_addresses(server), is_ipv6);
    });
  };
  const auto permits_ipv6 = [](const ServerIdentity& server) {
    return !server.is_pool_name || server.lookup.addresses.empty() ||
           is_ipv6_address(server.source_address.empty() ? server.lookup.addresses.front()
                                                         : server.source_address);
  };
  const bool use_ipv6 = !is_family_required(false) &&
                        (is_family_required(true) || std::ranges::all_of(servers, permits_ipv6));
  for (ServerIdentity& server : servers) {
    const Addresses& addresses = server.lookup.addresses;
    const bool prefers_ipv6 =
        server.source_address.empty() ? use_ipv6 : is_ipv6_address(server.source_address);
    server.is_ipv6_pool = prefers_ipv6 ? std::ranges::any_of(addresses, is_ipv6_address)
                                       : std::ranges::all_of(addresses, is_ipv6_address);
  }
}

/// Returns whether no other server uses the machine at `address`.
bool is_address_free(const std::string& address, const ServerIdentity& server, Servers servers) {
  return std::ranges::none_of(servers, [&](const ServerIdentity& other) {
    return &other != &server && contains_address(get_related_addresses(other), address);
  });
}

/// Moves `server` to the address after its own, if it has one. A pool name skips used machines, and
/// those in `reserved`.
void advance_address(ServerIdentity& server, Servers servers, const Addresses& reserved = {}) {
  const std::vector<std::string>& addresses = server.lookup.addresses;
  const std::size_t start = std::ranges::find(addresses, server.address) - addresses.begin();
  for (std::size_t step = 1; step < addresses.size(); ++step) {
    const std::string& address = addresses[(start + step) % addresses.size()];
    if (!server.is_pool_name ||
        (server.may_poll_address(address) && is_address_free(address, server, servers) &&
         !contains_address(reserved, address))) {
      server.address = address;
      return;
    }
  }
}

/// Gives each server one of its addresses, and each pool name a machine of its own if one is free.
void select_addresses(std::span<ServerIdentity> servers) {
  for (ServerIdentity& server : servers) {
    if (!server.may_poll_address(server.address)) {
      const auto first = std::ranges::find_if(
          server.lookup.addresses, std::bind_front(&ServerIdentity::may_poll_address, &server));
      server.address = first != server.lookup.addresses.end() ? *first : "";
    }
  }
  // Of two pool names on one machine, the later moves, unless only it has learned that path. A move
  // goes to a free machine and frees none, so a second call changes nothing.
  for (const bool may_lose_path : {false, true}) {
    for (std::size_t index = servers.size(); index-- > 0;) {
      ServerIdentity& server = servers[index];
      if (server.is_pool_name && (may_lose_path || server.address != server.path_address) &&
          !is_address_free(server.address, server, servers)) {
        advance_address(server, servers);
      }
    }
  }
}

/// Makes a pool name a duplicate if another server may poll its member in the other family.
void exclude_ambiguous_members(std::span<ServerIdentity> servers) {
  const DualStackMembers members(servers);
  for (ServerIdentity& server : servers) {
    for (const ServerIdentity& other : servers) {
      const bool has_priority = !other.is_pool_name || (&other < &server && !other.is_duplicate);
      if (server.is_pool_name && !server.is_duplicate && has_priority &&
          members.may_be_machine_of(server.address, other)) {
        server.is_duplicate = true;
        server.shared_vote_reason =
            fmt::format("{} may be the same pool member in the other address family", other.name);
      }
    }
  }
}

bool has_many_addresses(const ServerIdentity& server) {
  return !server.is_pool_name &&
         (server.lookup.addresses.size() > 2 || server.lookup.possible_aliases.size() > 1);
}

/// Returns a former address of both names whose family one of them lacks, as after a failed A or
/// AAAA query, or that both have omitted; or an address that one has omitted and the other's
/// reverse name has. Returns an empty string if there is none.
std::string find_common_unresolved_address(const ServerIdentity& left,
                                           const ServerIdentity& right) {
  Addresses addresses =
      left.is_pool_name || right.is_pool_name ? Addresses{} : left.former_addresses;
  std::erase_if(addresses, [&](const std::string& address) {
    return has_address_family(left.lookup, address) && has_address_family(right.lookup, address) &&
           !(contains_address(left.omitted_addresses, address) &&
             contains_address(right.omitted_addresses, address));
  });
  return std::max({find_common_address(addresses, right.former_addresses),
                   find_common_address(left.omitted_addresses, right.lookup.reverse_aliases),
                   find_common_address(right.omitted_addresses, left.lookup.reverse_aliases)});
}

/// Removes each of the `omitted_addresses` that would join so many votes that no quorum remains.
/// The host had no quorum with that record either, so its withdrawal is a correction.
void forget_withdrawn_addresses(std::span<ServerIdentity> servers,
                                const VoteTable& configured_votes) {
  Addresses withdrawn;
  const auto is_withdrawn = [&](const std::string& address) {
    ServerMask unrelated;
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (servers[index].lookup.has_address(address)) {
        return false;
      }
      unrelated[index] = !contains_address(servers[index].omitted_addresses, address) &&
                         !contains_address(servers[index].lookup.reverse_aliases, address);
    }
    return configured_votes.count_votes(unrelated) < configured_votes.liar_count;
  };
  for (const ServerIdentity& server : servers) {
    std::ranges::copy_if(server.omitted_addresses, std::back_inserter(withdrawn), is_withdrawn);
  }
  for (ServerIdentity& server : servers) {
    std::erase_if(server.omitted_addresses,
                  [&](const std::string& address) { return contains_address(withdrawn, address); });
  }
}

/// Returns which lookup relates the server at `index` to one with another configured vote, or else
/// which setting relates it to another server.
std::string describe_shared_vote(Servers servers, std::span<const std::size_t> configured_votes,
                                 std::span<const std::size_t> votes, std::size_t index) {
  const ServerIdentity& server = servers[index];
  for (std::size_t other_index = 0; other_index < servers.size(); ++other_index) {
    const ServerIdentity& other = servers[other_index];
    std::string address = find_relating_address(server, other);
    if (address.empty()) {
      address = find_common_unresolved_address(server, other);
    }
    if (address.empty() || configured_votes[other_index] == configured_votes[index] ||
        votes[other_index] != votes[index]) {
      continue;
    }
    const bool is_ambiguous = contains_address(server.lookup.other_family_aliases, address) ||
                              contains_address(other.lookup.other_family_aliases, address);
    const bool is_current = contains_address(get_current_addresses(server), address) &&
                            contains_address(get_current_addresses(other), address);
    const std::string_view uncertain_verb = is_ambiguous ? "may lead" : "recently led";
    return fmt::format("{}{}, because both {} to {}{}", kSharedVotePrefix, other.name,
                       is_current ? "lead" : uncertain_verb, address,
                       has_many_addresses(server) ? kPoolAdvice : "");
  }
  for (const ServerIdentity& other : servers) {
    if (&other != &server && is_same_configured_vote(server, other)) {
      return fmt::format(
          "{}{}, because both have the same {}", kSharedVotePrefix, other.name,
          other.configured_address == server.configured_address ? "address" : "group");
    }
  }
  return "";
}

/// Sets `is_duplicate`, `has_conflicting_aliases`, `vote_index` and `shared_vote_reason`.
VoteTable assign_votes(std::span<ServerIdentity> servers,
                       std::optional<std::size_t> tolerated_liars) {
  std::vector<Addresses> addresses;
  std::ranges::transform(servers, std::back_inserter(addresses), get_machine_addresses);
  const std::vector<std::size_t> machines =
      find_components(servers.size(), [&](std::size_t first, std::size_t second) {
        return !find_common_address(addresses[first], addresses[second]).empty();
      });
  const std::vector<std::size_t> configured_votes = find_configured_votes(servers);
  const std::size_t liar_count =
      tolerated_liars.value_or(get_tolerated_liar_count(std::ranges::max(configured_votes) + 1));
  forget_withdrawn_addresses(servers, {configured_votes, liar_count});
  const AliasClaims claims(servers, configured_votes);
  const ServerMask excluded = claims.get_excluded_servers();
  const auto is_same_vote = [&](std::size_t first, std::size_t second) {
    return configured_votes[first] == configured_votes[second] ||
           machines[first] == machines[second] || claims.must_share_vote(first, second) ||
           !find_common_unresolved_address(servers[first], servers[second]).empty();
  };
  std::vector<std::size_t> votes = number_components(find_components(servers.size(), is_same_vote));

  for (std::size_t index = 0; index < servers.size(); ++index) {
    ServerIdentity& server = servers[index];
    const auto is_same_path = [&server](const ServerIdentity& other) {
      return !other.is_duplicate && other.address == server.address &&
             other.source_address == server.source_address;
    };
    // An excluded server does not represent its machine.
    std::size_t first_index = machines[index];
    while (first_index < index &&
           (excluded[first_index] || machines[first_index] != machines[index])) {
      ++first_index;
    }
    server.is_duplicate =
        excluded[index] || configured_votes[first_index] != configured_votes[index] ||
        (!server.address.empty() && std::ranges::any_of(servers.first(index), is_same_path));
    server.has_conflicting_aliases = excluded[index];
    server.vote_index = static_cast<std::uint8_t>(votes[index]);
    server.shared_vote_reason = excluded[index]
                                    ? describe_exclusion(server)
                                    : describe_shared_vote(servers, configured_votes, votes, index);
  }
  exclude_ambiguous_members(servers);
  return {std::move(votes), liar_count};
}

/// Returns whether the machine of `owner`'s path has the vote of `server`, or else no vote.
bool may_take_path(const ServerIdentity& server, const ServerIdentity& owner, Servers servers) {
  // The target of an NTS redirect is the machine. Only the name of a single machine inherits its
  // earlier targets as aliases, which keep their votes joined.
  if (server.is_duplicate ||
      (server.lookup.possible_aliases != owner.lookup.possible_aliases &&
       (server.is_pool_name || server.configured_address != owner.configured_address))) {
    return false;
  }
  const std::string& address = owner.path_address;
  const auto has_same_member = [&](const ServerIdentity& other) {
    return other.path_address == address && other.vote_index != server.vote_index;
  };
  return server.has_machine_address(address) ||
         (server.may_poll_address(address) && is_address_free(address, server, servers) &&
          std::ranges::none_of(servers, has_same_member));
}

/// Moves each path of `previous` to the server that uses it, and sets `path_address`.
StateIndexes assign_paths(std::span<ServerIdentity> servers, Servers previous) {
  StateIndexes state_indexes(servers.size());
  const auto take_path = [&](std::size_t index, const std::string& address) {
    const ServerIdentity& server = servers[index];
    const auto match = std::ranges::find_if(previous, [&](const ServerIdentity& candidate) {
      return candidate.path_address == address && candidate.source_address == server.source_address;
    });
    const std::size_t state_index = match - previous.begin();
    if (!state_indexes[index] && match != previous.end() &&
        may_take_path(server, *match, servers) &&
        std::ranges::count(state_indexes, state_index) == 0) {
      state_indexes[index] = state_index;
    }
  };
  for (std::size_t index = 0; index < servers.size(); ++index) {
    take_path(index, servers[index].address);
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    take_path(index, servers[index].path_address);
    servers[index].path_address =
        state_indexes[index] ? previous[*state_indexes[index]].path_address : "";
  }
  return state_indexes;
}

}  // namespace

std::vector<std::size_t> find_configured_votes(Servers servers) {
  return number_components(
      find_components(servers.size(), [servers](std::size_t first, std::size_t second) {
        return is_same_configured_vote(servers[first], servers[second]);
      }));
}

StateIndexes ServerIdentities::assign_servers(std::vector<ServerIdentity> servers,
                                              std::optional<std::size_t> tolerated_liars) {
  tolerated_liars_ = tolerated_liars;
  const std::vector<ServerIdentity> configured = servers;
  for (ServerIdentity& server : servers) {
    inherit_identity(server, servers_, servers_, address_history_);
  }
  refresh_conflicting_aliases(
      servers, configured,
      AliasClaims(servers, find_configured_votes(servers)).get_excluded_servers());
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::set_lookup(std::size_t server_index, LookupResult lookup) {
  std::vector<LookupResult> lookups(servers_.size());
  lookups[server_index] = std::move(lookup);
  return set_lookups(lookups);
}

StateIndexes ServerIdentities::set_lookups(std::span<const LookupResult> lookups) {
  std::vector<ServerIdentity> servers = servers_;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (!lookups[index].addresses.empty()) {
      servers[index].lookup = lookups[index];
      inherit_identity(servers[index], std::span(servers_).subspan(index, 1), servers_,
                       address_history_);
    }
  }
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::select_next_address(std::size_t server_index) {
  std::vector<ServerIdentity> servers = servers_;
  // In an outage all pool names move, and each must be able to return to its member.
  Addresses reserved;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (index != server_index) {
      reserved.push_back(servers[index].path_address);
    }
  }
  advance_address(servers[server_index], servers, reserved);
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::select_path_address(std::size_t server_index) {
  std::vector<ServerIdentity> servers = servers_;
  if (ServerIdentity& server = servers[server_index]; !server.path_address.empty()) {
    server.address = server.path_address;
  }
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::confirm_path(std::size_t server_index) {
  StateIndexes state_indexes(servers_.size());
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    const ServerIdentity& server = servers_[index];
    if (!server.path_address.empty() &&
        (index != server_index || server.path_address == server.address)) {
      state_indexes[index] = index;
    }
  }
  servers_[server_index].path_address = servers_[server_index].address;
  return state_indexes;
}

StateIndexes ServerIdentities::apply_servers(std::vector<ServerIdentity> servers) {
  for (ServerIdentity& server : servers) {
    for (Addresses* const addresses :
         {&server.lookup.addresses, &server.lookup.possible_aliases,
          &server.lookup.other_family_aliases, &server.lookup.reverse_aliases}) {
      addresses->resize(std::min(addresses->size(), kMaxAddressCount));
    }
  }
  update_former_addresses(servers);
  address_history_.record_lookups(servers, servers_);
  select_pool_families(servers);
  select_addresses(servers);
  VoteTable votes = assign_votes(servers, tolerated_liars_);
  StateIndexes state_indexes = assign_paths(servers, servers_);
  servers_ = std::move(servers);
  votes_ = std::move(votes);
  return state_indexes;
}

}  // namespace curlew
