#include "bench/emulation/ptp_tunnel.h"

#include <poll.h>

#include <algorithm>
#include <deque>
#include <utility>

namespace curlew {
namespace {

constexpr int kClockReadTimeoutMs = 1000;

/// The messages of two Sync intervals.
constexpr std::size_t kPtpMessageBatchSize = 8;

/// Returns std::nullopt once the socket is empty. Skips the packets of an earlier boot.
std::optional<TunnelPacket> receive_packet(TunnelSocket& socket) {
  while (const std::optional<ByteView> datagram = socket.receive_datagram()) {
    if (const std::optional<TunnelPacket> packet = socket.decode_packet(*datagram)) {
      return packet;
    }
  }
  return std::nullopt;
}

/// With a read delay, a Sync can be in the socket before the response to a follow-up that it
/// follows in the model. The client would then complete both requests of the pair, and poll less.
/// So the packets behind the first response wait for the next read, which orders them by arrival.
class PtpTunnel final : public ClientTransport {
 public:
  explicit PtpTunnel(TunnelSocket socket) : socket_(std::move(socket)) {}

  [[nodiscard]] int get_descriptor() const override {
    return socket_.get_socket().get_descriptor();
  }
  [[nodiscard]] Duration get_max_read_delay() const override {
    return socket_.get_max_read_delay();
  }
  [[nodiscard]] bool carries_all_flows() const override { return true; }
  [[nodiscard]] bool receives_unsolicited_packets() const override { return true; }

  void prepare_follow_up() override {
    socket_.prepare_follow_up();
    is_read_paused_ = has_successor_ && get_max_read_delay() > Duration::zero();
  }

  bool send_request(ByteView bytes) override { return socket_.send_packet(bytes, 0); }

  std::optional<ReceivedReply> receive_reply() override {
    if (!std::exchange(has_successor_, false)) {
      enqueue_packets();
    }
    if (std::exchange(is_read_paused_, false) || packets_.empty()) {
      return std::nullopt;
    }
    last_packet_ = std::move(packets_.front());
    packets_.pop_front();
    has_successor_ = !packets_.empty();
    const TunnelHeader& header = last_packet_.header;
    socket_.record_reply(header);
    ReceivedReply reply{.bytes = last_packet_.payload,
                        .counter_receive = static_cast<std::uint64_t>(header.wire_time),
                        .has_successor = has_successor_};
    if (header.request_time != header.wire_time) {
      reply.counter_send = header.request_time;
    }
    return reply;
  }

 private:
  struct QueuedPacket {
    TunnelHeader header;
    Bytes payload;
  };

  void enqueue_packets() {
    while (const std::optional<TunnelPacket> packet = receive_packet(socket_)) {
      const auto position = std::ranges::upper_bound(
          packets_, packet->header.wire_time, {},
          [](const QueuedPacket& queued) { return queued.header.wire_time; });
      packets_.insert(position, {packet->header, {packet->payload.begin(), packet->payload.end()}});
      if (!socket_.has_successor()) {
        break;
      }
    }
  }

  TunnelSocket socket_;
  /// In the order of their modelled arrivals.
  std::deque<QueuedPacket> packets_;
  QueuedPacket last_packet_;
  /// Of the last result of receive_reply().
  bool has_successor_ = false;
  bool is_read_paused_ = false;
};

class TunnelHardwareClock final : public HardwareClock {
 public:
  explicit TunnelHardwareClock(Result<TunnelSocket> socket) : socket_(std::move(socket)) {}

  PhcReading read_clock(const PhcRequest& request) override {
    if (!socket_) {
      return {.request_index = request.request_index, .error = socket_.error().message};
    }
    sequence_number_ = sequence_number_ % UINT16_MAX + 1;
    socket_->send_packet({}, sequence_number_);
    for (pollfd entry{socket_->get_socket().get_descriptor(), POLLIN};
         socket_->has_successor() || ::poll(&entry, 1, kClockReadTimeoutMs) > 0;) {
      const std::optional<TunnelPacket> reply = receive_packet(*socket_);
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
  Result<TunnelSocket> socket_;
  std::uint16_t sequence_number_ = 0;
};

Result<TunnelSocket> open_tunnel_path(const std::filesystem::path& path,
                                      const TransportClocks& clocks, std::uint32_t host_index) {
  CURLEW_ASSIGN_OR_RETURN(const SocketAddress address,
                          parse_socket_address(path.filename().string(), 0));
  return TunnelSocket::open_socket(address, clocks, {host_index}, kPtpMessageBatchSize);
}

}  // namespace

std::filesystem::path make_tunnel_path(const SocketAddress& emulator_address) {
  return std::filesystem::path("/curlew-tunnel") / emulator_address.to_string();
}

Result<std::unique_ptr<ClientTransport>> open_ptp_tunnel(const SocketAddress& emulator_address,
                                                         const TransportOptions& options,
                                                         const TransportClocks& clocks,
                                                         const TunnelSettings& settings) {
  // The read of a hardware clock follows the responses of ptp4l, so those must not wait.
  CURLEW_ASSIGN_OR_RETURN(
      TunnelSocket socket,
      options.kind == SourceKind::kPhc
          ? open_tunnel_path(options.socket_path, clocks, settings.host_index)
          : TunnelSocket::open_socket(emulator_address, clocks, settings, kPtpMessageBatchSize));
  return std::make_unique<PtpTunnel>(std::move(socket));
}

std::unique_ptr<HardwareClock> open_tunnel_clock(const std::filesystem::path& device,
                                                 const TransportClocks& clocks,
                                                 std::uint32_t host_index) {
  return std::make_unique<TunnelHardwareClock>(open_tunnel_path(device, clocks, host_index));
}

}  // namespace curlew
