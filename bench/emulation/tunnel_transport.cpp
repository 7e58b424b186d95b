#include "bench/emulation/tunnel_transport.h"

#include <utility>

#include "bench/sim/source_ports.h"

namespace curlew {
namespace {

/// One reply, and room that shows that it has no duplicate.
constexpr std::size_t kNtpBatchSize = 2;

class TunnelTransport final : public ClientTransport {
 public:
  explicit TunnelTransport(TunnelSocket socket)
      : socket_(std::move(socket)), ports_(socket_.get_socket().get_local_address().get_port()) {}

  [[nodiscard]] int get_descriptor() const override {
    return socket_.get_socket().get_descriptor();
  }
  [[nodiscard]] Duration get_max_read_delay() const override {
    return socket_.get_max_read_delay();
  }

  [[nodiscard]] bool carries_all_flows() const override { return true; }
  void set_flow_id(FlowId flow_id) override { source_port_ = ports_.open_port(flow_id); }
  void prepare_follow_up() override { socket_.prepare_follow_up(); }

  bool send_request(ByteView bytes) override { return socket_.send_packet(bytes, source_port_); }

  std::optional<ReceivedReply> receive_reply() override {
    const std::optional<ByteView> datagram = socket_.receive_datagram();
    if (!datagram) {
      return std::nullopt;
    }
    const std::optional<TunnelPacket> packet = socket_.decode_packet(*datagram);
    // Empty bytes count as malformed.
    if (!packet || !ports_.is_open(packet->header.source_port)) {
      return ReceivedReply{.counter_receive = socket_.read_counter(),
                           .has_successor = socket_.has_successor()};
    }
    socket_.record_reply(packet->header);
    return ReceivedReply{.bytes = packet->payload,
                         .counter_receive = static_cast<std::uint64_t>(packet->header.wire_time),
                         .counter_send = packet->header.request_time,
                         .has_successor = socket_.has_successor()};
  }

 private:
  TunnelSocket socket_;
  sim::SourcePort source_port_ = 0;
  /// They start at the real port, which differs after a restart.
  sim::SourcePorts ports_;
};

}  // namespace

Result<std::unique_ptr<ClientTransport>> open_tunnel_transport(
    const SocketAddress& emulator_address, const TransportClocks& clocks,
    const TunnelSettings& settings) {
  CURLEW_ASSIGN_OR_RETURN(TunnelSocket socket, TunnelSocket::open_socket(emulator_address, clocks,
                                                                         settings, kNtpBatchSize));
  return std::make_unique<TunnelTransport>(std::move(socket));
}

}  // namespace curlew
