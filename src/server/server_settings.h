#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "ntp/authenticator.h"
#include "platform/udp/socket_address.h"

namespace curlew {

struct NtpServerSettings {
  std::vector<SocketAddress> listen_addresses;
  std::size_t thread_count = 1;
  std::vector<SymmetricKey> keys;
  /// Requested for each socket. If the kernel grants less, the server opens more sockets.
  int socket_buffer_size = 16 << 20;
  std::uint8_t dscp = 0;
  /// The operator's declaration that this host never copies a reply. It permits the kernel's
  /// transmit timestamps in interleaved replies, which remove the send latency from the clients'
  /// bounds. It is off because netfilter's copy can leave before them. Turn it on unless a `dup` or
  /// `TEE` rule copies outgoing packets; see journal/transmit-timestamp-invariant.md.
  bool is_single_link = false;
};

struct ServerStatistics {
  std::uint64_t answered_count = 0;
  std::uint64_t malformed_count = 0;
  std::uint64_t authentication_failure_count = 0;
  /// Answers that the kernel did not accept.
  std::uint64_t send_failure_count = 0;
  /// Packets that the kernel dropped before the server read them.
  std::uint64_t overflow_count = 0;
};

}  // namespace curlew
