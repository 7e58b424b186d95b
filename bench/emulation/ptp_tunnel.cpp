#include "bench/emulation/ptp_tunnel.h"

#include <poll.h>

#include <utility>

#include "bench/emulation/request_timer.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {
namespace {

constexpr int kClockReadTimeoutMs = 1000;

/// A socket to the emulator of one source.
class PtpTunnelSocket {
 public:
  static Result<PtpTunnelSocket> open_socket(const SocketAddress& address,
                                             const TransportClocks& clocks,
                                             std::uint32_t host_index) {
    CURLEW_ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open_connected_socket(address));
    return PtpTunnelSocket(std::move(socket), address, clocks, host_index);
  }

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

  bool send_packet(ByteView payload, std::uint16_t source_port) {
    TunnelHeader header = timer_.make_header(read_counter_());
    header.host_index = host_index_;
    header.source_port = source_port;
    encode_tunnel_packet(header, payload, datagram_);
    return socket_.send_datagram(datagram_, address_);
  }

  /// Makes a request that follows at once a reaction to `packet`.
  void record_reply(const TunnelPacket& packet) {
    timer_.record_reply(static_cast<std::uint64_t>(packet.header.wire_time), read_counter_());
  }

  /// Returns std::nullopt once the socket is empty. Skips the packets of an earlier boot.
  std::optional<TunnelPacket> receive_packet() {
    while (true) {
      const auto datagrams = batch_.receive_datagrams(socket_);
      if (datagrams.empty()) {
        return std::nullopt;
      }
      if (auto packet = decode_tunnel_packet(datagrams.front().bytes);
          packet && packet->header.host_index == host_index_ &&
          static_cast<std::uint64_t>(packet->header.wire_time) <= read_counter_()) {
        return packet;
      }
    }
  }

 private:
  PtpTunnelSocket(UdpSocket socket, const SocketAddress& address, const TransportClocks& clocks,
                  std::uint32_t host_index)
      : socket_(std::move(socket)),
        address_(address),
        read_counter_(clocks.read_counter),
        host_index_(host_index) {}

  UdpSocket socket_;
  SocketAddress address_;
  std::function<std::uint64_t()> read_counter_;
  std::uint32_t host_index_;
  RequestTimer timer_;
  ReceiveBatch batch_{1};
  Bytes datagram_;
};

class PtpTunnel final : public ClientTransport {
 public:
  explicit PtpTunnel(PtpTunnelSocket socket) : socket_(std::move(socket)) {}

  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }
  [[nodiscard]] bool carries_all_flows() const override { return true; }
  [[nodiscard]] bool receives_unsolicited_packets() const override { return true; }

  bool send_request(ByteView bytes) override { return socket_.send_packet(bytes, 0); }

  std::optional<ReceivedReply> receive_reply() override {
    const std::optional<TunnelPacket> packet = socket_.receive_packet();
    if (!packet) {
      return std::nullopt;
    }
    socket_.record_reply(*packet);
    ReceivedReply reply{packet->payload, static_cast<std::uint64_t>(packet->header.wire_time)};
    if (packet->header.request_time != packet->header.wire_time) {
      reply.counter_send = packet->header.request_time;
    }
    return reply;
  }

 private:
  PtpTunnelSocket socket_;
};

class TunnelHardwareClock final : public HardwareClock {
 public:
  explicit TunnelHardwareClock(Result<PtpTunnelSocket> socket) : socket_(std::move(socket)) {}

  PhcReading read_clock(const PhcRequest& request) override {
    if (!socket_) {
      return {.request_index = request.request_index, .error = socket_.error().message};
    }
    sequence_number_ = sequence_number_ % UINT16_MAX + 1;
    socket_->send_packet({}, sequence_number_);
    for (pollfd entry{socket_->get_descriptor(), POLLIN};
         ::poll(&entry, 1, kClockReadTimeoutMs) > 0;) {
      const std::optional<TunnelPacket> reply = socket_->receive_packet();
      if (!reply || reply->header.source_port != sequence_number_) {
        continue;
      }
      if (reply->payload.empty()) {
        break;
      }
      return {.request_index = request.request_index,
              .counter_before = static_cast<std::uint64_t>(reply->header.request_time),
              .clock_time = Duration{ByteReader(reply->payload).read_number<std::int64_t>()},
              .counter_after = static_cast<std::uint64_t>(reply->header.wire_time)};
    }
    return {.request_index = request.request_index, .error = "its emulated device is down"};
  }

 private:
  Result<PtpTunnelSocket> socket_;
  std::uint16_t sequence_number_ = 0;
};

Result<PtpTunnelSocket> open_tunnel_path(const std::filesystem::path& path,
                                         const TransportClocks& clocks, std::uint32_t host_index) {
  CURLEW_ASSIGN_OR_RETURN(const SocketAddress address,
                          parse_socket_address(path.filename().string(), 0));
  return PtpTunnelSocket::open_socket(address, clocks, host_index);
}

}  // namespace

std::filesystem::path make_tunnel_path(const SocketAddress& emulator_address) {
  return std::filesystem::path("/curlew-tunnel") / emulator_address.to_string();
}

Result<std::unique_ptr<ClientTransport>> open_ptp_tunnel(const SocketAddress& emulator_address,
                                                         const TransportOptions& options,
                                                         const TransportClocks& clocks,
                                                         std::uint32_t host_index) {
  CURLEW_ASSIGN_OR_RETURN(PtpTunnelSocket socket,
                          options.kind == SourceKind::kPhc
                              ? open_tunnel_path(options.socket_path, clocks, host_index)
                              : PtpTunnelSocket::open_socket(emulator_address, clocks, host_index));
  return std::make_unique<PtpTunnel>(std::move(socket));
}

std::unique_ptr<HardwareClock> open_tunnel_clock(const std::filesystem::path& device,
                                                 const TransportClocks& clocks,
                                                 std::uint32_t host_index) {
  return std::make_unique<TunnelHardwareClock>(open_tunnel_path(device, clocks, host_index));
}

}  // namespace curlew
