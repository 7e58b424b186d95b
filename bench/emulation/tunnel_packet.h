#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/byte_stream.h"

namespace curlew {

/// The live bench's emulated network card: a prefix on each NTP packet that replaces kernel
/// timestamps. Between a daemon and its network emulator both times are the daemon's counter ticks.
/// Between a network emulator and a server `wire_time` is scenario nanoseconds; the server adds its
/// residence time to it and echoes the other fields.
struct TunnelHeader {
  std::uint32_t host_index = 0;
  /// In a reply: when the request that it answers left the host.
  std::int64_t request_time = 0;
  /// When the packet left the sender or, after the network emulator, reached the receiver.
  std::int64_t wire_time = 0;
  /// To a server, for an adaptive liar: the ends of the host's interval minus true time, in
  /// nanoseconds. From a daemon, for the reply that waited longest since its last request: the
  /// ticks from its arrival until the daemon read it, and until `wire_time`; both 0 without one.
  std::array<std::int64_t, 2> context{};
  /// The request's emulated port. One real socket carries all flows.
  std::uint16_t source_port = 0;
  /// The network emulator's own state.
  std::uint32_t request_host_latency_ns = 0;
  /// How long before `wire_time` the server takes its receive timestamp.
  std::uint32_t stamped_wait_ns = 0;

  bool operator==(const TunnelHeader&) const = default;
};

inline constexpr std::size_t kTunnelHeaderSize = 50;

struct TunnelPacket {
  TunnelHeader header;
  ByteView payload;
};

/// Replaces the contents of `datagram`, which must not overlap `payload`.
void encode_tunnel_packet(const TunnelHeader& header, ByteView payload, Bytes& datagram);

/// Returns std::nullopt unless `datagram` starts with a tunnel header. The payload refers to it.
[[nodiscard]] std::optional<TunnelPacket> decode_tunnel_packet(ByteView datagram);

/// Appends `packet` to `bundle`, which starts empty. A bundle carries several tunneled packets in
/// one datagram between a network emulator and a server.
void append_to_bundle(ByteView packet, Bytes& bundle);

/// Returns views of the packets in `datagram`, or none unless it is an intact bundle.
[[nodiscard]] std::vector<ByteView> split_bundle(ByteView datagram);

}  // namespace curlew
