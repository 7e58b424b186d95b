#include "host/identity/server_identities.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <numeric>
#include <utility>

namespace curlew {
namespace {

using Servers = std::span<const ServerIdentity>;

/// A machine on two networks has two addresses of one family.
constexpr std::ptrdiff_t kMaxMachineAddressCount = 2;

/// Returns, for each index, the lowest index of its connected component.
std::vector<std::size_t> find_components(std::size_t count, const auto& is_related) {
  std::vector<std::size_t> roots(count);
  std::iota(roots.begin(), roots.end(), std::size_t{0});
  for (std::size_t second = 1; second < count; ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      if (is_related(first, second)) {
        const auto [low, high] = std::minmax({roots[first], roots[second]});
        std::ranges::replace(roots, high, low);
      }
    }
  }
  return roots;
}

/// Replaces the result of find_components() with numbers from 0 without gaps.
std::vector<std::size_t> number_components(std::vector<std::size_t> roots) {
  std::size_t component_count = 0;
  for (std::size_t index = 0; index < roots.size(); ++index) {
    roots[index] = roots[index] == index ? component_count++ : roots[roots[index]];
  }
  return roots;
}

bool has_common_element(std::span<const std::string> left, std::span<const std::string> right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

bool has_many_addresses(const ServerIdentity& server) {
  const std::vector<std::string>& addresses = server.lookup.addresses;
  const std::ptrdiff_t ipv6_count = std::ranges::count_if(addresses, is_ipv6_address);
  return std::max(ipv6_count, std::ssize(addresses) - ipv6_count) > kMaxMachineAddressCount;
}

bool has_common_address(const ServerIdentity& left, const ServerIdentity& right) {
  return has_common_element(left.lookup.addresses, right.lookup.addresses);
}

bool is_same_configured_vote(const ServerIdentity& left, const ServerIdentity& right) {
  return left.configured_address == right.configured_address ||
         (!left.group.empty() && left.group == right.group);
}

/// A name stands for one machine, unless it has many addresses and shares them with another such
/// name, or with two otherwise unrelated servers. Each address of a pool name is a machine.
bool is_pool_name(const ServerIdentity& server, Servers servers) {
  const auto shares_address = [&server](const ServerIdentity& other) {
    return other.configured_address != server.configured_address &&
           has_common_address(other, server);
  };
  return has_many_addresses(server) && std::ranges::any_of(servers, [&](const auto& first) {
           const auto is_other_member = [&](const ServerIdentity& second) {
             return shares_address(second) && !has_common_address(first, second) &&
                    !is_same_configured_vote(first, second);
           };
           return shares_address(first) &&
                  (has_many_addresses(first) || std::ranges::any_of(servers, is_other_member));
         });
}

/// Sets `is_pool_name` and `is_ipv6_pool`. Dual-stack pools use IPv6 only if all pools prefer it.
void classify_names(std::span<ServerIdentity> servers) {
  bool prefers_ipv6 = true;
  for (ServerIdentity& server : servers) {
    server.is_pool_name = is_pool_name(server, servers);
    if (server.is_pool_name) {
      prefers_ipv6 &= is_ipv6_address(server.source_address.empty() ? server.lookup.addresses[0]
                                                                    : server.source_address);
    }
  }
  for (ServerIdentity& server : servers) {
    const std::vector<std::string>& addresses = server.lookup.addresses;
    server.is_ipv6_pool = prefers_ipv6 ? std::ranges::any_of(addresses, is_ipv6_address)
                                       : std::ranges::all_of(addresses, is_ipv6_address);
  }
}

std::vector<std::string> get_machine_addresses(const ServerIdentity& server) {
  std::vector<std::string> addresses =
      server.is_pool_name ? std::vector{server.address} : server.lookup.addresses;
  if (const std::string alias = server.lookup.alias.value_or(""); !alias.empty()) {
    addresses.push_back(alias);
  }
  return addresses;
}

/// Returns whether no other server uses the machine at `address`.
bool is_address_free(const std::string& address, const ServerIdentity& server, Servers servers) {
  return std::ranges::none_of(servers, [&](const ServerIdentity& other) {
    return &other != &server &&
           (other.has_machine_address(address) || other.lookup.alias == address);
  });
}

/// Moves `server` to the address after its own, if it has one. A pool name skips used machines.
void advance_address(ServerIdentity& server, Servers servers) {
  const std::vector<std::string>& addresses = server.lookup.addresses;
  const std::size_t start = std::ranges::find(addresses, server.address) - addresses.begin();
  for (std::size_t step = 1; step < addresses.size(); ++step) {
    const std::string& address = addresses[(start + step) % addresses.size()];
    if (!server.is_pool_name ||
        (server.may_poll_address(address) && is_address_free(address, server, servers))) {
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

/// Sets `is_duplicate` and `vote_index`.
VoteTable assign_votes(std::span<ServerIdentity> servers,
                       std::optional<std::size_t> tolerated_liars) {
  std::vector<std::vector<std::string>> addresses;
  std::ranges::transform(servers, std::back_inserter(addresses), get_machine_addresses);
  const std::vector<std::size_t> machines =
      find_components(servers.size(), [&](std::size_t first, std::size_t second) {
        return has_common_element(addresses[first], addresses[second]);
      });
  const std::vector<std::size_t> configured_votes = find_configured_votes(servers);
  const auto is_same_vote = [&](std::size_t first, std::size_t second) {
    return machines[first] == machines[second] ||
           configured_votes[first] == configured_votes[second];
  };
  std::vector<std::size_t> votes = number_components(find_components(servers.size(), is_same_vote));
  std::size_t vote_count = std::ranges::max(votes) + 1;

  for (std::size_t index = 0; index < servers.size(); ++index) {
    ServerIdentity& server = servers[index];
    const auto is_same_path = [&server](const ServerIdentity& other) {
      return !other.is_duplicate && other.address == server.address &&
             other.source_address == server.source_address;
    };
    server.is_duplicate =
        configured_votes[machines[index]] != configured_votes[index] ||
        (!server.address.empty() && std::ranges::any_of(servers.first(index), is_same_path));
    // A configured liar count needs its votes. That of a duplicate is silent, and so cannot lie.
    if (server.is_duplicate && get_tolerated_liar_count(vote_count) < tolerated_liars &&
        std::ranges::count(votes, votes[index]) > 1) {
      votes[index] = vote_count++;
    }
    server.vote_index = static_cast<std::uint8_t>(votes[index]);
  }
  return {std::move(votes), tolerated_liars.value_or(get_tolerated_liar_count(vote_count))};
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
    if (!state_indexes[index] && !server.is_duplicate && server.has_machine_address(address) &&
        match != previous.end() && std::ranges::count(state_indexes, state_index) == 0) {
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

/// Gives `server` what was known about its configured address. A new one prefers a learned path.
void inherit_identity(ServerIdentity& server, Servers previous) {
  bool has_predecessor = false;
  for (const ServerIdentity& candidate : previous) {
    const bool is_same_name = candidate.configured_address.empty()
                                  ? candidate.name == server.name
                                  : candidate.configured_address == server.configured_address;
    if (is_same_name && server.lookup.addresses.empty()) {
      server.lookup = candidate.lookup;
    } else if (is_same_name && !server.lookup.alias &&
               server.lookup.addresses == candidate.lookup.addresses) {
      server.lookup.alias = candidate.lookup.alias;
    }
    if (candidate.source_address == server.source_address && !has_predecessor &&
        (is_same_name || server.lookup.has_address(candidate.path_address))) {
      has_predecessor = is_same_name;
      server.address = is_same_name ? candidate.address : candidate.path_address;
      server.path_address = candidate.path_address;
    }
  }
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
  for (ServerIdentity& server : servers) {
    inherit_identity(server, servers_);
  }
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::set_lookup(std::size_t server_index, LookupResult lookup) {
  std::vector<ServerIdentity> servers = servers_;
  servers[server_index].lookup = std::move(lookup);
  inherit_identity(servers[server_index], std::span(servers_).subspan(server_index, 1));
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::select_next_address(std::size_t server_index) {
  std::vector<ServerIdentity> servers = servers_;
  advance_address(servers[server_index], servers);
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
    server.lookup.addresses.resize(std::min(server.lookup.addresses.size(), kMaxAddressCount));
  }
  classify_names(servers);
  select_addresses(servers);
  VoteTable votes = assign_votes(servers, tolerated_liars_);
  // The learned paths may include as many liars as were tolerated then.
  const Servers previous = votes.liar_count >= votes_.liar_count ? Servers(servers_) : Servers();
  StateIndexes state_indexes = assign_paths(servers, previous);
  servers_ = std::move(servers);
  votes_ = std::move(votes);
  return state_indexes;
}

}  // namespace curlew
