#include "host/identity/server_identities.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

/// Completes `lookup` with the parts of `previous` that it leaves unknown.
LookupResult complete_lookup(LookupResult lookup, const LookupResult& previous) {
  if (lookup.addresses.empty()) {
    lookup.addresses = previous.addresses;
  }
  if (std::exchange(lookup.is_redirect_pending, false)) {
    lookup.redirect_addresses = previous.redirect_addresses;
  }
  for (Addresses* const addresses : {&lookup.addresses, &lookup.redirect_addresses}) {
    addresses->resize(std::min(addresses->size(), kMaxAddressCount));
  }
  return lookup;
}

/// Gives `server` what `previous` knew about its configured address.
void inherit_identity(ServerIdentity& server, std::span<const ServerIdentity> previous) {
  ServerIdentity predecessor;
  for (const ServerIdentity& candidate : previous) {
    const bool is_same_address = candidate.configured_address.empty()
                                     ? candidate.name == server.name
                                     : candidate.configured_address == server.configured_address;
    if (is_same_address && candidate.source_address == server.source_address) {
      predecessor = candidate;
      break;
    }
    if (is_same_address) {
      predecessor = {.lookup = candidate.lookup};
    }
  }
  server.lookup = complete_lookup(std::move(server.lookup), predecessor.lookup);
  server.address = std::move(predecessor.address);
  server.path_address = std::move(predecessor.path_address);
  server.destinations = std::move(predecessor.destinations);
}

/// Keeps the address of `server` while its name has it. A new address prefers a learned path.
void select_address(ServerIdentity& server, std::span<const ServerIdentity> previous) {
  if (server.lookup.has_address(server.address)) {
    return;
  }
  const auto learned = std::ranges::find_if(previous, [&server](const ServerIdentity& owner) {
    return owner.source_address == server.source_address &&
           server.lookup.has_address(owner.path_address);
  });
  if (learned != previous.end()) {
    server.address = learned->path_address;
  } else {
    server.address = server.lookup.addresses.empty() ? "" : server.lookup.addresses.front();
  }
}

/// A name that leaves its machine to one which was polling another, as in a swap, is not
/// renumbered: the machines had separate votes before. Its destinations then go with their
/// exchanges.
void release_reassigned_destinations(std::span<ServerIdentity> servers) {
  ServerMask reassigned_servers;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const std::string& address = servers[index].path_address;
    const auto has_arrived = [&address](const ServerIdentity& other) {
      return other.lookup.has_address(address) && !other.destinations.empty() &&
             std::ranges::count(other.destinations, address, &Destination::address) == 0;
    };
    reassigned_servers[index] =
        !servers[index].lookup.has_address(address) && std::ranges::any_of(servers, has_arrived);
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (reassigned_servers[index]) {
      servers[index].destinations.clear();
    }
  }
}

/// Adds `destination` to the front, unless `destinations` has its address.
void merge_destination(std::vector<Destination>& destinations, const Destination& destination) {
  const auto match = std::ranges::find(destinations, destination.address, &Destination::address);
  if (match == destinations.end()) {
    destinations.insert(destinations.begin(), destination);
  } else {
    match->last_exchange = std::max(match->last_exchange, destination.last_exchange);
    match->is_in_state = destination.is_in_state;
  }
}

/// Moves each path of `previous`, with its destinations, to the server that uses it.
StateIndexes assign_paths(std::span<ServerIdentity> servers,
                          std::span<const ServerIdentity> previous) {
  StateIndexes state_indexes(servers.size());
  for (ServerIdentity& server : servers) {
    for (Destination& destination : server.destinations) {
      destination.is_in_state = false;
    }
  }
  const auto take_path = [&](std::size_t index, const std::string& address) {
    ServerIdentity& server = servers[index];
    // The exchanges of a redirected server are not those of the machine at its path.
    const auto owner = std::ranges::find_if(previous, [&](const ServerIdentity& candidate) {
      return candidate.path_address == address &&
             candidate.source_address == server.source_address &&
             (!candidate.is_redirected() ||
              candidate.configured_address == server.configured_address);
    });
    const std::size_t state_index = owner - previous.begin();
    if (!state_indexes[index] && !server.is_duplicate && server.lookup.has_address(address) &&
        owner != previous.end() && std::ranges::count(state_indexes, state_index) == 0) {
      state_indexes[index] = state_index;
      for (const Destination& destination : owner->destinations) {
        merge_destination(server.destinations, destination);
      }
    }
  };
  for (std::size_t index = 0; index < servers.size(); ++index) {
    take_path(index, servers[index].address);
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    take_path(index, servers[index].path_address);
  }
  return state_indexes;
}

bool is_expired(const Destination& destination, CounterTime now, Duration window) {
  return std::chrono::abs(now - destination.last_exchange) > window;
}

}  // namespace

StateIndexes ServerIdentities::assign_servers(std::vector<ServerIdentity> servers,
                                              std::optional<std::size_t> tolerated_liars) {
  const std::size_t vote_count = std::ranges::max(find_configured_votes(servers)) + 1;
  votes_.liar_count = tolerated_liars.value_or(get_tolerated_liar_count(vote_count));
  for (ServerIdentity& server : servers) {
    inherit_identity(server, servers_);
  }
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::set_lookups(std::span<const LookupResult> lookups) {
  std::vector<ServerIdentity> servers = servers_;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (!lookups[index].addresses.empty()) {
      servers[index].lookup = complete_lookup(lookups[index], servers[index].lookup);
    }
  }
  return apply_servers(std::move(servers));
}

StateIndexes ServerIdentities::select_next_address(std::size_t server_index) {
  std::vector<ServerIdentity> servers = servers_;
  ServerIdentity& server = servers[server_index];
  if (const Addresses& addresses = server.lookup.addresses; !addresses.empty()) {
    const std::size_t position = std::ranges::find(addresses, server.address) - addresses.begin();
    server.address = addresses[(position + 1) % addresses.size()];
  }
  return apply_servers(std::move(servers));
}

void ServerIdentities::record_exchange(std::size_t server_index, CounterTime now) {
  ServerIdentity& server = servers_[server_index];
  if (!confirmed_servers_[server_index] && !server.is_path_confirmed()) [[unlikely]] {
    server.path_address = server.address;
    std::erase_if(server.destinations, [&server](const Destination& destination) {
      return destination.address == server.get_destination();
    });
    server.destinations.push_back({server.get_destination(), server.is_redirected()});
  }
  confirmed_servers_[server_index] = true;
  server.destinations.back().last_exchange = now;
}

bool ServerIdentities::has_expired_destination(CounterTime now, Duration window) const {
  return std::ranges::any_of(servers_, [=](const ServerIdentity& server) {
    return std::ranges::any_of(server.destinations, [=](const Destination& destination) {
      return is_expired(destination, now, window);
    });
  });
}

StateIndexes ServerIdentities::expire_destinations(CounterTime now, Duration window) {
  const ServerMask joined_servers = find_joined_servers();
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    ServerIdentity& server = servers_[index];
    for (const Destination& destination : server.destinations) {
      if (is_expired(destination, now, window) && destination.is_in_state &&
          joined_servers[index] && !server.lookup.has_address(destination.address) &&
          destination.address != server.get_destination()) {
        server.path_address.clear();
      }
    }
    std::erase_if(server.destinations, [=](const Destination& destination) {
      return is_expired(destination, now, window);
    });
  }
  return apply_servers(servers_);
}

std::string ServerIdentities::describe_overlap() const {
  if (votes_.count_votes(~ServerMask{}) == servers_.size() &&
      std::ranges::none_of(servers_, &ServerIdentity::is_duplicate)) {
    return "";
  }
  const ServerMask joined_servers = find_joined_servers();
  for (std::size_t index = servers_.size(); index-- > 0;) {
    if (servers_[index].is_duplicate || joined_servers[index]) {
      return servers_[index].name + " " + servers_[index].shared_vote_reason;
    }
  }
  return "";
}

ServerMask ServerIdentities::find_joined_servers() const {
  const std::vector<std::size_t> configured_votes = find_configured_votes(servers_);
  ServerMask joined_servers;
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    joined_servers[index] = std::ranges::count(votes_.vote_indexes, servers_[index].vote_index) >
                            std::ranges::count(configured_votes, configured_votes[index]);
  }
  return joined_servers;
}

StateIndexes ServerIdentities::apply_servers(std::vector<ServerIdentity> servers) {
  for (ServerIdentity& server : servers) {
    select_address(server, servers_);
  }
  release_reassigned_destinations(servers);
  mark_duplicate_servers(servers);
  StateIndexes state_indexes = assign_paths(servers, servers_);
  assign_votes(servers);
  votes_.vote_indexes.clear();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    ServerIdentity& server = servers[index];
    if (server.is_duplicate) {
      state_indexes[index].reset();
    }
    server.path_address = state_indexes[index] ? servers_[*state_indexes[index]].path_address : "";
    votes_.vote_indexes.push_back(server.vote_index);
  }
  servers_ = std::move(servers);
  confirmed_servers_.reset();
  return state_indexes;
}

}  // namespace curlew
