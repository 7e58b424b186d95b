#pragma once

#include <sys/socket.h>

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "common/units.h"
#include "platform/udp/udp_socket.h"

namespace curlew {

/// Longer datagrams are received as empty ones. No unfragmented Ethernet packet is longer.
inline constexpr std::size_t kMaxDatagramSize = 1'500;

/// The time of a packet on the clock of the NIC that it passed.
struct HardwareTimestamp {
  /// 0 if the kernel did not report it.
  int interface_index = 0;
  std::int64_t nic_time_ns = 0;
};

struct ReceivedDatagram {
  ByteView bytes;
  SocketAddress sender;
  /// On a socket bound to a wildcard address: the address that the sender used, without the port.
  std::optional<SocketAddress> destination;
  /// False if `destination` is a broadcast or multicast address.
  bool is_unicast = true;
  /// CLOCK_REALTIME at arrival or, for a sent datagram, at departure.
  std::optional<UnixTime> kernel_time;
  /// Needs UdpSocket::enable_hardware_timestamps(). For a sent datagram, it comes in a message of
  /// its own.
  std::optional<HardwareTimestamp> hardware_time;
};

/// Buffers for receiving up to `capacity` datagrams in one system call. A result is valid until the
/// next call, and is empty if nothing is queued or the socket reports an error.
class ReceiveBatch {
 public:
  explicit ReceiveBatch(std::size_t capacity);
  ReceiveBatch(ReceiveBatch&&) = default;
  ReceiveBatch& operator=(ReceiveBatch&&) = default;

  [[nodiscard]] std::span<const ReceivedDatagram> receive_datagrams(const UdpSocket& socket);

  /// Returns the datagrams sent with `request_timestamp` that have entered a device since the last
  /// call, once for each stacked device. Their `bytes` have link, IP and UDP headers before the
  /// payload. Pending ones raise POLLERR.
  [[nodiscard]] std::span<const ReceivedDatagram> receive_transmit_timestamps(
      const UdpSocket& socket);

 private:
  struct Buffer {
    iovec vector;
    /// Holds a timestamp, a destination address, and an extended error or an interface.
    alignas(cmsghdr) std::array<std::uint8_t, 192> control;
    std::array<std::uint8_t, kMaxDatagramSize> payload;
  };

  [[nodiscard]] std::span<const ReceivedDatagram> receive_messages(const UdpSocket& socket,
                                                                   int flags);
  void reset_header(std::size_t index);

  std::vector<Buffer> buffers_;
  std::vector<mmsghdr> headers_;
  std::vector<ReceivedDatagram> datagrams_;
};

struct SendOptions {
  /// The local address to send from; unset lets the kernel choose.
  std::optional<SocketAddress> source;
  /// Needs a socket with `use_kernel_timestamps`. A copy that netfilter makes can leave before this
  /// timestamp, so request it only if the operator has declared that there are no copies.
  bool request_timestamp = false;
  /// Needs `request_timestamp`, and UdpSocket::enable_hardware_timestamps().
  bool request_hardware_timestamp = false;
};

/// Collects up to `capacity` datagrams and sends them in one system call.
class SendBatch {
 public:
  explicit SendBatch(std::size_t capacity);
  SendBatch(SendBatch&&) = default;
  SendBatch& operator=(SendBatch&&) = default;

  [[nodiscard]] bool is_full() const { return size_ == headers_.size(); }

  /// Copies `bytes`, of at most kMaxDatagramSize. The batch must not be full.
  void add_datagram(ByteView bytes, const SocketAddress& peer_address,
                    const SendOptions& options = {});

  /// Sends and empties the batch. Returns how many datagrams the kernel did not accept.
  std::size_t send_datagrams(const UdpSocket& socket);

 private:
  struct Buffer {
    iovec vector;
    SocketAddress peer_address;
    /// Holds a source address and timestamping flags.
    alignas(cmsghdr) std::array<std::uint8_t, 64> control;
    std::array<std::uint8_t, kMaxDatagramSize> payload;
  };

  std::vector<Buffer> buffers_;
  std::vector<mmsghdr> headers_;
  std::size_t size_ = 0;
};

}  // namespace curlew
