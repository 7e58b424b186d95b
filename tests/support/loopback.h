#pragma once

#include <poll.h>

#include <stdexcept>
#include <string_view>

#include "daemon/client_transport.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {

[[nodiscard]] inline SocketAddress make_address(std::string_view host, std::uint16_t port = 0) {
  return parse_socket_address(host, port).value();
}

/// Throws after a timeout that only a lost packet reaches.
inline void wait_until_readable(int descriptor) {
  pollfd poll_descriptor{.fd = descriptor, .events = POLLIN};
  if (poll(&poll_descriptor, 1, 60'000) == 0) {
    throw std::runtime_error("timeout of 60 s expired waiting for a datagram");
  }
}

/// The result refers to `batch`, whose capacity must be 1.
[[nodiscard]] inline ReceivedDatagram wait_for_datagram(const UdpSocket& socket,
                                                        ReceiveBatch& batch) {
  while (true) {
    if (const auto datagrams = batch.receive_datagrams(socket); !datagrams.empty()) {
      return datagrams.front();
    }
    wait_until_readable(socket.get_descriptor());
  }
}

[[nodiscard]] inline ReceivedReply wait_for_reply(ClientTransport& transport) {
  while (true) {
    if (const std::optional<ReceivedReply> reply = transport.receive_reply()) {
      return *reply;
    }
    wait_until_readable(transport.get_descriptor());
  }
}

/// A 1 GHz counter for TransportClocks.
[[nodiscard]] inline std::uint64_t read_steady_counter() {
  return Duration{std::chrono::steady_clock::now().time_since_epoch()}.count();
}

}  // namespace curlew
