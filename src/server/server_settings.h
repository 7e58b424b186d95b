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
