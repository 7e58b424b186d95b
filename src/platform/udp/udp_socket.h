#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/byte_stream.h"
#include "common/result.h"
#include "platform/file_descriptor.h"
#include "platform/udp/socket_address.h"

namespace curlew {

inline constexpr std::uint8_t kMaxDscp = 63;

/// A PTP virtual clock, and the interface to which it belongs.
struct VirtualClock {
  std::string interface_name;
  int clock_index = 0;
};

struct UdpSocketOptions {
  /// Asks the kernel for software timestamps. Where it has none, datagrams carry none.
  bool use_kernel_timestamps = false;
  /// Zero keeps the system default. Without CAP_NET_ADMIN, net.core.rmem_max is the limit.
  int receive_buffer_size = 0;
  /// The same, with net.core.wmem_max.
  int send_buffer_size = 0;
  /// Saves the kernel the choice of an IPv4 identification for each datagram.
  bool forbid_fragmentation = false;
  /// The differentiated services code point (RFC 2474) of sent datagrams; at most kMaxDscp.
  std::uint8_t dscp = 0;
  /// Other sockets with this option may bind the same port (SO_REUSEADDR).
  bool shares_port = false;
  /// Receives a copy of each UDP packet, with its UDP header and any IPv4 header. Needs
  /// CAP_NET_RAW.
  bool is_raw = false;
};

/// A non-blocking UDP socket. An IPv6 socket carries only IPv6. ReceiveBatch reads from it.
class UdpSocket {
 public:
  [[nodiscard]] static Result<UdpSocket> open_socket(int family,
                                                     const UdpSocketOptions& options = {});

  /// Port 0 selects a free port.
  [[nodiscard]] static Result<UdpSocket> open_bound_socket(const SocketAddress& local_address,
                                                           const UdpSocketOptions& options = {});

  /// Returns a socket with a random source port that receives only from `peer_address`. Without
  /// `source_address`, the route selects it.
  [[nodiscard]] static Result<UdpSocket> open_connected_socket(
      const SocketAddress& peer_address, const UdpSocketOptions& options = {},
      const std::optional<SocketAddress>& source_address = std::nullopt);

  /// Adds the timestamps of NICs that are configured to take them to the kernel's. With
  /// `virtual_clock`, they are on that clock, and the socket uses only its interface. After a
  /// failure, datagrams carry no hardware timestamp.
  [[nodiscard]] Result<> enable_hardware_timestamps(
      const std::optional<VirtualClock>& virtual_clock = std::nullopt) const;

  /// Returns another socket on this socket's address (SO_REUSEPORT). The kernel assigns each sender
  /// to one of them. open_bound_socket() on that address still fails.
  [[nodiscard]] Result<UdpSocket> share_address(const UdpSocketOptions& options) const;

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] SocketAddress get_local_address() const;

  /// Returns the kernel's limit on the memory of queued datagrams, in bytes.
  [[nodiscard]] int get_receive_buffer_size() const;
  [[nodiscard]] int get_send_buffer_size() const;

  /// Returns how many datagrams the kernel dropped, usually for lack of buffer space.
  [[nodiscard]] std::uint32_t get_drop_count() const;

  /// Returns false, with `errno` set, if the kernel did not accept the datagram.
  bool send_datagram(ByteView bytes, const SocketAddress& peer_address) const;

  /// Lets the kernel build a datagram and hold it (MSG_MORE) before any hook or device can copy it.
  /// release_datagram() must follow a success. Both return false, with `errno` set, and discard the
  /// datagram if the kernel did not accept it.
  [[nodiscard]] bool hold_datagram(ByteView bytes, const SocketAddress& peer_address) const;
  bool release_datagram(const SocketAddress& peer_address) const;

 private:
  explicit UdpSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  [[nodiscard]] Result<> bind_address(const SocketAddress& local_address) const;
  bool enable_packet_info(int family) const;
  bool set_option(int level, int name, int value) const;

  FileDescriptor descriptor_;
};

}  // namespace curlew
