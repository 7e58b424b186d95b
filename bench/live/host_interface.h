#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "bench/sim/server_model.h"
#include "bench/sim/source_ports.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {

struct HostRequest {
  std::size_t host_index = 0;
  sim::ScenarioTime send_time{};
  sim::SourcePort source_port = 0;
  ByteView payload;
  /// The longest time from a reply's modelled arrival until its read, since the last request.
  std::optional<Duration> read_lag;
};

struct HostReply {
  std::size_t host_index = 0;
  /// The sender of the latest request, and the port of the answered one.
  SocketAddress host_address;
  sim::SourcePort source_port = 0;
  /// The host's transmit timestamp. It precedes the departure if the host cannot learn of a hold.
  sim::ScenarioTime send_time{};
  /// When the request left the host.
  sim::ScenarioTime departure_time{};
  /// When the reply reaches the host in the model. It is never in the future.
  sim::ScenarioTime arrival_time{};
  /// The time between the host's software timestamp and its NIC, for the request and the reply.
  Duration request_host_latency{};
  Duration reply_host_latency{};
  ByteView payload;
};

/// The side of one server's network emulator that faces the hosts. It decides how modelled times
/// become the hosts' timestamps. Only the network emulator's thread calls the non-const functions.
class HostInterface {
 public:
  virtual ~HostInterface() = default;

  [[nodiscard]] virtual std::span<const UdpSocket> get_sockets() const = 0;

  /// Returns the address at which a host polls the server.
  [[nodiscard]] virtual SocketAddress get_server_address(std::size_t host_index) const = 0;

  /// Whether a host accepts a transmit timestamp that is later than its send call.
  [[nodiscard]] virtual bool can_delay_departure() const = 0;

  /// Returns what an adaptive liar knows of the host's bound.
  [[nodiscard]] virtual sim::BoundOffsets read_host_bound(std::size_t host_index) const = 0;

  /// Returns std::nullopt unless `datagram` is a request from one of this shard's hosts.
  [[nodiscard]] virtual std::optional<HostRequest> decode_request(
      std::size_t socket_index, const ReceivedDatagram& datagram) = 0;

  /// Returns false if the kernel did not accept the datagram.
  virtual bool send_reply(const HostReply& reply) = 0;
};

}  // namespace curlew
