#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "bench/sim/host_set.h"
#include "bench/sim/scenario.h"
#include "platform/udp/socket_address.h"

namespace curlew {

inline constexpr std::uint16_t kDefaultShardPort = 12'300;

/// Divides hosts, servers and UDP ports among the machines of a run. From its base port P, a shard
/// uses P for beacons, P + 1 + 2i for server i and P + 2 + 2i for its network emulator to server i.
class ShardLayout {
 public:
  /// `peers` has one "HOST[:PORT]" for each shard. Without peers, the run is one shard on loopback
  /// with ports that the kernel selects. Hosts are divided by `weights`, or equally without them.
  [[nodiscard]] static Result<ShardLayout> create_layout(const sim::Scenario& scenario,
                                                         std::size_t shard_index,
                                                         const std::vector<std::string>& peers,
                                                         std::vector<std::uint16_t> weights = {});

  [[nodiscard]] std::size_t get_own_index() const { return own_index_; }
  [[nodiscard]] std::size_t get_shard_count() const { return base_addresses_.size(); }
  /// The shards take hosts in turns, so each has its share of every site and of every fault.
  [[nodiscard]] sim::HostSet get_hosts(std::size_t shard_index) const {
    return sim::HostSet(host_indexes_[shard_index]);
  }
  /// Every shard runs every relay, whose clock page is in the time frame of its machine.
  [[nodiscard]] std::size_t get_server_shard(std::size_t server_index) const;

  [[nodiscard]] SocketAddress get_beacon_address(std::size_t shard_index) const;
  [[nodiscard]] SocketAddress get_server_address(std::size_t server_index) const;
  [[nodiscard]] SocketAddress get_emulator_address(std::size_t server_index) const;

 private:
  ShardLayout(const sim::Scenario& scenario, std::size_t own_index);

  [[nodiscard]] SocketAddress offset_address(std::size_t shard_index,
                                             std::size_t port_offset) const;

  /// By shard index.
  std::vector<std::vector<std::size_t>> host_indexes_;
  /// By server index.
  std::vector<bool> is_relay_;
  std::size_t own_index_;
  std::vector<SocketAddress> base_addresses_;
};

/// Returns 127.0.0.1 + `index`, with port 0. `index` is less than 2^16.
[[nodiscard]] SocketAddress make_loopback_address(std::size_t index = 0);

}  // namespace curlew
