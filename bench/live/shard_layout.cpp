#include "bench/live/shard_layout.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>

namespace curlew {
namespace {

Result<SocketAddress> resolve_peer(const std::string& peer, std::size_t port_count) {
  const Result<HostAndPort> name = parse_host_and_port(peer, kDefaultShardPort);
  if (!name) {
    return make_input_error("--peers: {}", name.error().message);
  }
  if (const std::size_t max_port = UINT16_MAX + 1 - port_count;
      name->port == 0 || name->port > max_port) {
    return make_input_error("--peers: the port of {} must be from 1 to {}", peer, max_port);
  }
  const Result<std::vector<SocketAddress>> addresses = resolve_addresses(*name);
  if (!addresses) {
    return make_input_error("--peers: {}", addresses.error().message);
  }
  SocketAddress address = addresses->front();
  address.set_port(name->port);
  return address;
}

bool is_loopback(const SocketAddress& address) {
  return address.to_string().starts_with("127.") || address.to_string().starts_with("[::1]");
}

Result<> check_peer_pair(const SocketAddress& first, const SocketAddress& second,
                         std::size_t port_count) {
  if (first.get_family() != second.get_family() || is_loopback(first) != is_loopback(second)) {
    return make_input_error(
        "--peers: {} and {} cannot reach each other; give numeric addresses "
        "on one network",
        first.to_string(), second.to_string());
  }
  SocketAddress second_host = second;
  second_host.set_port(first.get_port());
  if (first == second_host &&
      static_cast<std::size_t>(std::abs(first.get_port() - second.get_port())) < port_count) {
    return make_input_error("--peers: {} and {} overlap; each shard uses {} consecutive ports",
                            first.to_string(), second.to_string(), port_count);
  }
  return {};
}

Result<std::vector<std::vector<std::size_t>>> divide_hosts(std::size_t host_count,
                                                           std::size_t shard_count,
                                                           std::vector<std::uint16_t> weights) {
  if (shard_count > host_count) {
    return make_input_error("--peers: {} shards need at least as many hosts, got {}", shard_count,
                            host_count);
  }
  if (weights.empty()) {
    weights.assign(shard_count, 1);
  }
  if (weights.size() != shard_count) {
    return make_input_error("--weights: expected {} values, one for each shard, got {}",
                            shard_count, weights.size());
  }
  const std::size_t total_weight = std::accumulate(weights.begin(), weights.end(), 0UL);
  // A shard's turns are evenly spaced in (0, 1), and the hosts follow the order of all turns.
  std::vector<std::pair<double, std::size_t>> turns;
  for (std::size_t index = 0, weight_sum = 0; index < shard_count; ++index) {
    weight_sum += weights[index];
    const std::size_t turn_count =
        weights[index] == 0 ? 0 : weight_sum * host_count / total_weight - turns.size();
    if (turn_count == 0) {
      return make_input_error("--weights: shard {} gets none of the {} hosts", index, host_count);
    }
    for (std::size_t turn = 0; turn < turn_count; ++turn) {
      turns.emplace_back((static_cast<double>(turn) + 0.5) / static_cast<double>(turn_count),
                         index);
    }
  }
  std::ranges::sort(turns);
  std::vector<std::vector<std::size_t>> host_indexes(shard_count);
  for (std::size_t host_index = 0; host_index < host_count; ++host_index) {
    host_indexes[turns[host_index].second].push_back(host_index);
  }
  return host_indexes;
}

}  // namespace

ShardLayout::ShardLayout(const sim::Scenario& scenario, std::size_t own_index)
    : own_index_(own_index) {
  for (const sim::Server& server : scenario.servers) {
    is_relay_.push_back(server.is_relay());
  }
}

Result<ShardLayout> ShardLayout::create_layout(const sim::Scenario& scenario,
                                               std::size_t shard_index,
                                               const std::vector<std::string>& peers,
                                               std::vector<std::uint16_t> weights) {
  ShardLayout layout(scenario, shard_index);
  CURLEW_ASSIGN_OR_RETURN(
      layout.host_indexes_,
      divide_hosts(scenario.get_host_count(), std::max(peers.size(), 1UL), std::move(weights)));
  const std::size_t port_count = 1 + 2 * scenario.servers.size();
  for (const std::string& peer : peers) {
    CURLEW_ASSIGN_OR_RETURN(const SocketAddress address, resolve_peer(peer, port_count));
    for (const SocketAddress& earlier_address : layout.base_addresses_) {
      CURLEW_RETURN_IF_ERROR(check_peer_pair(earlier_address, address, port_count));
    }
    layout.base_addresses_.push_back(address);
  }
  if (peers.empty()) {
    layout.base_addresses_.push_back(make_loopback_address());
  }
  if (shard_index >= layout.get_shard_count()) {
    return make_input_error("--shard must be less than the number of --peers, {}, got {}",
                            layout.get_shard_count(), shard_index);
  }
  return layout;
}

std::size_t ShardLayout::get_server_shard(std::size_t server_index) const {
  return is_relay_[server_index] ? own_index_ : server_index * get_shard_count() / is_relay_.size();
}

SocketAddress ShardLayout::get_beacon_address(std::size_t shard_index) const {
  return base_addresses_[shard_index];
}

SocketAddress ShardLayout::get_server_address(std::size_t server_index) const {
  return offset_address(get_server_shard(server_index), 1 + 2 * server_index);
}

SocketAddress ShardLayout::get_emulator_address(std::size_t server_index) const {
  return offset_address(own_index_, 2 + 2 * server_index);
}

SocketAddress ShardLayout::offset_address(std::size_t shard_index, std::size_t port_offset) const {
  SocketAddress address = base_addresses_[shard_index];
  if (address.get_port() != 0) {
    address.set_port(static_cast<std::uint16_t>(address.get_port() + port_offset));
  }
  return address;
}

SocketAddress make_loopback_address(std::size_t index) {
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_addr = {htonl(INADDR_LOOPBACK + static_cast<in_addr_t>(index))}};
  return *SocketAddress::from_native(reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

}  // namespace curlew
