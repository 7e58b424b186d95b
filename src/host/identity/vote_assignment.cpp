#include "host/identity/vote_assignment.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "host/identity/vote_table.h"

namespace curlew {
namespace {

/// Returns, for each server, the number of its connected component, from 0 without gaps.
std::vector<std::size_t> find_components(std::span<const ServerIdentity> servers,
                                         const auto& is_related) {
  std::vector<std::size_t> roots(servers.size());
  std::iota(roots.begin(), roots.end(), std::size_t{0});
  for (std::size_t second = 1; second < servers.size(); ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      if (is_related(servers[first], servers[second])) {
        const auto [low, high] = std::minmax({roots[first], roots[second]});
        std::ranges::replace(roots, high, low);
      }
    }
  }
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

/// Returns an empty string if there is none.
std::string find_common_address(const Addresses& left, const Addresses& right) {
  const auto match = std::ranges::find_first_of(left, right);
  return match != left.end() ? *match : "";
}

Addresses append_destinations(Addresses addresses, const ServerIdentity& server, bool is_redirect) {
  for (const Destination& destination : server.destinations) {
    if (destination.is_redirect == is_redirect) {
      addresses.push_back(destination.address);
    }
  }
  return addresses;
}

Addresses get_direct_addresses(const ServerIdentity& server) {
  return replace_ptp_ports(append_destinations(server.lookup.addresses, server, false));
}

/// Returns the addresses that a key server has named.
Addresses get_redirect_addresses(const ServerIdentity& server) {
  return append_destinations(server.lookup.redirect_addresses, server, true);
}

/// Returns those of them that have sent an authentic reply, which a key server cannot invent.
Addresses get_redirect_targets(const ServerIdentity& server) {
  return append_destinations(
      server.is_redirected() ? Addresses{server.get_destination()} : Addresses{}, server, true);
}

std::string describe_shared_vote(std::span<const ServerIdentity> servers,
                                 std::span<const std::size_t> configured_votes, std::size_t index) {
  const ServerIdentity& server = servers[index];
  std::string reason;
  for (std::size_t other_index = 0; other_index < servers.size(); ++other_index) {
    const ServerIdentity& other = servers[other_index];
    if (configured_votes[other_index] != configured_votes[index]) {
      const std::string address =
          find_common_address(get_direct_addresses(server), get_direct_addresses(other));
      if (!address.empty()) {
        const auto has_address = [&address](const ServerIdentity& entry) {
          return std::ranges::count(replace_ptp_ports(entry.lookup.addresses), address) != 0;
        };
        const bool is_current = has_address(server) && has_address(other);
        return fmt::format("{}{}, because both {} to {}", kSharedVotePrefix, other.name,
                           is_current ? "lead" : "recently led", address);
      }
    } else if (other_index != index && reason.empty() && is_same_configured_vote(server, other)) {
      reason =
          fmt::format("{}{}, because both have the same {}", kSharedVotePrefix, other.name,
                      other.configured_address == server.configured_address ? "address" : "group");
    }
  }
  return reason;
}

void exclude_server(ServerIdentity& server, const ServerIdentity& other, std::string_view cause) {
  server.is_duplicate = true;
  server.shared_vote_reason = fmt::format("{}{}, because {}", kSharedVotePrefix, other.name, cause);
}

/// If two redirects name each other's targets, the later server yields.
void exclude_overlapping_redirects(std::span<ServerIdentity> servers) {
  for (std::size_t index = servers.size(); index-- > 0;) {
    ServerIdentity& server = servers[index];
    const Addresses redirect_addresses = get_redirect_addresses(server);
    for (const ServerIdentity& other : servers) {
      std::string address = find_common_address(redirect_addresses, get_direct_addresses(other));
      if (address.empty() && !other.is_duplicate) {
        address = find_common_address(redirect_addresses, get_redirect_targets(other));
      }
      if (!server.is_duplicate && other.vote_index != server.vote_index && !address.empty()) {
        exclude_server(server, other, fmt::format("its NTS redirect leads to {}", address));
      }
    }
  }
}

/// Excludes the family with fewer direct servers, so that one name cannot silence all others.
/// Redirected servers, whose family a lying key server can select, only break a tie.
void exclude_ambiguous_family(std::span<ServerIdentity> servers) {
  std::vector<std::pair<std::size_t, std::size_t>> pairs;
  ServerMask ipv6_servers;
  ServerMask ipv4_servers;
  ServerMask direct_servers;
  for (std::size_t ipv6_index = 0; ipv6_index < servers.size(); ++ipv6_index) {
    direct_servers[ipv6_index] = !servers[ipv6_index].is_redirected();
    for (std::size_t ipv4_index = 0; ipv4_index < servers.size(); ++ipv4_index) {
      const ServerIdentity& ipv6_server = servers[ipv6_index];
      const ServerIdentity& ipv4_server = servers[ipv4_index];
      if (!ipv6_server.is_duplicate && !ipv4_server.is_duplicate &&
          ipv6_server.vote_index != ipv4_server.vote_index &&
          needs_group(ipv6_server, ipv4_server)) {
        pairs.emplace_back(ipv6_index, ipv4_index);
        ipv6_servers.set(ipv6_index);
        ipv4_servers.set(ipv4_index);
      }
    }
  }
  const auto count_servers = [direct_servers](ServerMask family) {
    return std::pair((family & direct_servers).count(), family.count());
  };
  const bool keeps_ipv6 = count_servers(ipv6_servers) > count_servers(ipv4_servers);
  for (const auto& [ipv6_index, ipv4_index] : pairs) {
    exclude_server(servers[keeps_ipv6 ? ipv4_index : ipv6_index],
                   servers[keeps_ipv6 ? ipv6_index : ipv4_index],
                   fmt::format("they may be one machine: {} has only IPv6 addresses, and needs a "
                               "group",
                               servers[ipv6_index].name));
  }
}

}  // namespace

std::vector<std::size_t> find_configured_votes(std::span<const ServerIdentity> servers) {
  return find_components(servers, is_same_configured_vote);
}

void mark_duplicate_servers(std::span<ServerIdentity> servers) {
  const std::vector<std::size_t> votes = find_configured_votes(servers);
  const std::vector<std::size_t> machines =
      find_components(servers, [](const ServerIdentity& left, const ServerIdentity& right) {
        return !find_common_address(left.lookup.addresses, right.lookup.addresses).empty();
      });
  std::vector<std::size_t> order(servers.size());
  std::iota(order.begin(), order.end(), std::size_t{0});
  std::ranges::stable_partition(order, [servers](std::size_t index) {
    return servers[index].lookup.has_address(servers[index].path_address);
  });
  for (auto position = order.begin(); position != order.end(); ++position) {
    ServerIdentity& server = servers[*position];
    server.is_duplicate = std::any_of(order.begin(), position, [&](std::size_t index) {
      const ServerIdentity& other = servers[index];
      const bool is_same_path =
          other.address == server.address && other.source_address == server.source_address;
      return !other.is_duplicate && machines[index] == machines[*position] &&
             (votes[index] != votes[*position] || is_same_path);
    });
  }
}

void assign_votes(std::span<ServerIdentity> servers) {
  const std::vector<std::size_t> configured_votes = find_configured_votes(servers);
  const std::vector<std::size_t> votes = find_components(servers, [](const ServerIdentity& left,
                                                                     const ServerIdentity& right) {
    return is_same_configured_vote(left, right) ||
           !find_common_address(get_direct_addresses(left), get_direct_addresses(right)).empty();
  });
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].vote_index = static_cast<std::uint8_t>(votes[index]);
    servers[index].shared_vote_reason = describe_shared_vote(servers, configured_votes, index);
  }
  exclude_overlapping_redirects(servers);
  exclude_ambiguous_family(servers);
}

bool needs_group(const ServerIdentity& server, const ServerIdentity& other) {
  const auto has_only_family = [](const ServerIdentity& entry, bool is_ipv6) {
    const Addresses& addresses =
        entry.is_redirected() ? entry.lookup.redirect_addresses : entry.lookup.addresses;
    return !addresses.empty() && !is_device_address(addresses.front()) &&
           std::ranges::count(addresses, is_ipv6, is_ipv6_address) == std::ssize(addresses);
  };
  return server.group.empty() && has_only_family(server, true) && has_only_family(other, false);
}

}  // namespace curlew
