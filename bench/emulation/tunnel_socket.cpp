#include "bench/emulation/tunnel_socket.h"

#include <sys/socket.h>

#include <utility>

namespace curlew {

TunnelSocket::TunnelSocket(UdpSocket socket, const TransportClocks& clocks,
                           const TunnelSettings& settings, std::size_t batch_size)
    : socket_(std::move(socket)),
      read_counter_(clocks.read_counter),
      settings_(settings),
      timer_(settings.max_read_delay),
      batch_size_(batch_size),
      batch_(batch_size) {}

Result<TunnelSocket> TunnelSocket::open_socket(const SocketAddress& emulator_address,
                                               const TransportClocks& clocks,
                                               const TunnelSettings& settings,
                                               std::size_t batch_size) {
  CURLEW_ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open_connected_socket(emulator_address));
  return TunnelSocket(std::move(socket), clocks, settings, batch_size);
}

bool TunnelSocket::send_packet(ByteView payload, std::uint16_t source_port) {
  TunnelHeader header = timer_.make_header(read_counter_());
  header.host_index = settings_.host_index;
  header.source_port = source_port;
  // The sockets of one thread share it, which keeps it in the cache.
  thread_local Bytes datagram;
  encode_tunnel_packet(header, payload, datagram);
  // Without an address, the kernel uses the socket's cached route. A connected socket reports an
  // earlier ICMP error once, instead of sending.
  for (int attempt_count = 0; attempt_count < 2; ++attempt_count) {
    if (::send(socket_.get_descriptor(), datagram.data(), datagram.size(), 0) >= 0) {
      return true;
    }
  }
  return false;
}

std::optional<ByteView> TunnelSocket::receive_datagram() {
  if (unread_datagrams_.empty()) {
    unread_datagrams_ = batch_.receive_datagrams(socket_);
    is_batch_full_ = unread_datagrams_.size() == batch_size_;
  }
  if (unread_datagrams_.empty()) {
    return std::nullopt;
  }
  return std::exchange(unread_datagrams_, unread_datagrams_.subspan(1)).front().bytes;
}

std::optional<TunnelPacket> TunnelSocket::decode_packet(ByteView datagram) const {
  const std::optional<TunnelPacket> packet = decode_tunnel_packet(datagram);
  // A wire time in the future belongs to an earlier boot.
  if (!packet || packet->header.host_index != settings_.host_index ||
      static_cast<std::uint64_t>(packet->header.wire_time) > read_counter_()) {
    return std::nullopt;
  }
  return packet;
}

}  // namespace curlew
