#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "bench/emulation/request_timer.h"
#include "daemon/timestamp_conversion.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {

struct TunnelSettings {
  std::uint32_t host_index = 0;
  /// See ClientTransport::get_max_read_delay().
  Duration max_read_delay{};
};

/// A daemon's socket to the emulator of one source.
class TunnelSocket {
 public:
  /// One system call reads up to `batch_size` datagrams.
  [[nodiscard]] static Result<TunnelSocket> open_socket(const SocketAddress& emulator_address,
                                                        const TransportClocks& clocks,
                                                        const TunnelSettings& settings,
                                                        std::size_t batch_size);

  [[nodiscard]] const UdpSocket& get_socket() const { return socket_; }
  [[nodiscard]] Duration get_max_read_delay() const { return settings_.max_read_delay; }
  [[nodiscard]] std::uint64_t read_counter() const { return read_counter_(); }

  bool send_packet(ByteView payload, std::uint16_t source_port);
  void prepare_follow_up() { timer_.prepare_follow_up(); }

  /// Returns std::nullopt if the socket is empty. The result is valid until the next call.
  [[nodiscard]] std::optional<ByteView> receive_datagram();
  /// Returns whether a further datagram has been read, or may not have fitted the last batch.
  [[nodiscard]] bool has_successor() const { return !unread_datagrams_.empty() || is_batch_full_; }

  /// Returns std::nullopt unless `datagram` is a packet for this host and boot.
  [[nodiscard]] std::optional<TunnelPacket> decode_packet(ByteView datagram) const;
  /// Call when the daemon gets the packet with `header`.
  void record_reply(const TunnelHeader& header) {
    timer_.record_reply(static_cast<std::uint64_t>(header.wire_time), read_counter_());
  }

 private:
  TunnelSocket(UdpSocket socket, const TransportClocks& clocks, const TunnelSettings& settings,
               std::size_t batch_size);

  UdpSocket socket_;
  std::function<std::uint64_t()> read_counter_;
  TunnelSettings settings_;
  RequestTimer timer_;
  std::size_t batch_size_;
  ReceiveBatch batch_;
  std::span<const ReceivedDatagram> unread_datagrams_;
  bool is_batch_full_ = false;
};

}  // namespace curlew
