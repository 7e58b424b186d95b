#include "bench/emulation/tunnel_transport.h"

#include <utility>

#include "bench/emulation/request_timer.h"
#include "bench/sim/source_ports.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {
namespace {

class TunnelTransport final : public ClientTransport {
 public:
  TunnelTransport(UdpSocket socket, const SocketAddress& emulator_address, TransportClocks clocks,
                  std::uint32_t host_index)
      : socket_(std::move(socket)),
        emulator_address_(emulator_address),
        clocks_(std::move(clocks)),
        host_index_(host_index),
        ports_(socket_.get_local_address().get_port()) {}

  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }

  [[nodiscard]] bool carries_all_flows() const override { return true; }
  void set_flow_id(FlowId flow_id) override { source_port_ = ports_.open_port(flow_id); }

  bool send_request(ByteView bytes) override {
    TunnelHeader header = timer_.make_header(clocks_.read_counter());
    header.host_index = host_index_;
    header.source_port = source_port_;
    encode_tunnel_packet(header, bytes, datagram_);
    send_batch_.add_datagram(datagram_, emulator_address_);
    return send_batch_.send_datagrams(socket_) == 0;
  }

  std::optional<ReceivedReply> receive_reply() override {
    const auto datagrams = receive_batch_.receive_datagrams(socket_);
    if (datagrams.empty()) {
      return std::nullopt;
    }
    const std::uint64_t now = clocks_.read_counter();
    const std::optional<TunnelPacket> packet = decode_tunnel_packet(datagrams.front().bytes);
    // A wire time in the future belongs to an earlier boot. Empty bytes count as malformed.
    if (!packet || packet->header.host_index != host_index_ ||
        !ports_.is_open(packet->header.source_port) ||
        static_cast<std::uint64_t>(packet->header.wire_time) > now) {
      return ReceivedReply{.counter_receive = now};
    }
    timer_.record_reply(static_cast<std::uint64_t>(packet->header.wire_time), now);
    return ReceivedReply{.bytes = packet->payload,
                         .counter_receive = static_cast<std::uint64_t>(packet->header.wire_time),
                         .counter_send = packet->header.request_time};
  }

 private:
  UdpSocket socket_;
  SocketAddress emulator_address_;
  TransportClocks clocks_;
  std::uint32_t host_index_;
  /// They start at the real port, which differs after a restart.
  sim::SourcePorts ports_;
  sim::SourcePort source_port_ = 0;
  RequestTimer timer_;
  ReceiveBatch receive_batch_{1};
  SendBatch send_batch_{1};
  Bytes datagram_;
};

}  // namespace

Result<std::unique_ptr<ClientTransport>> open_tunnel_transport(
    const SocketAddress& emulator_address, TransportClocks clocks, std::uint32_t host_index) {
  CURLEW_ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open_connected_socket(emulator_address));
  return std::make_unique<TunnelTransport>(std::move(socket), emulator_address, std::move(clocks),
                                           host_index);
}

}  // namespace curlew
