#include "bench/compare/transparent_interface.h"

#include "bench/live/shard_layout.h"
#include "ntp/packet.h"

namespace curlew {
namespace {

NtpTimestamp shift_timestamp(NtpTimestamp timestamp, Duration shift) {
  return to_ntp_timestamp(from_ntp_timestamp(timestamp) + shift);
}

class TransparentInterface final : public HostInterface {
 public:
  TransparentInterface(RunContext& context, std::span<const HostFrame> frames,
                       std::vector<UdpSocket> sockets, UdpSocket discard_socket)
      : context_(context),
        clock_(context.plan.clock),
        frames_(frames),
        sockets_(std::move(sockets)),
        discard_socket_(std::move(discard_socket)),
        discard_address_(discard_socket_.get_local_address()) {}

  [[nodiscard]] std::span<const UdpSocket> get_sockets() const override { return sockets_; }

  [[nodiscard]] SocketAddress get_server_address(std::size_t host_index) const override {
    return sockets_[host_index].get_local_address();
  }

  [[nodiscard]] bool can_delay_departure() const override { return false; }

  /// compare refuses scenarios with adaptive liars.
  [[nodiscard]] sim::BoundOffsets read_host_bound(std::size_t /*host_index*/) const override {
    return {};
  }

  std::optional<HostRequest> decode_request(std::size_t socket_index,
                                            const ReceivedDatagram& datagram) override {
    if (!datagram.kernel_time) {
      return std::nullopt;
    }
    return HostRequest{socket_index, *datagram.kernel_time - measure_realtime_origin(clock_),
                       datagram.sender.get_port(), datagram.bytes};
  }

  bool send_reply(const HostReply& reply) override {
    std::optional<NtpHeader> header = decode_header(reply.payload);
    const std::optional<NtpTrailer> trailer = decode_trailer(reply.payload);
    if (!header || !trailer) {
      return false;
    }
    const HostFrame& frame = frames_[reply.host_index];
    const UdpSocket& socket = sockets_[reply.host_index];
    SocketAddress host_address = reply.host_address;
    host_address.set_port(reply.source_port);
    const UnixTime epoch = context_.plan.scenario.start_time;
    // A hold under poll_lockstep becomes server residence time.
    const Duration receive_shift =
        frame.get_true_time(reply.send_time) - (epoch + reply.departure_time);
    header->reference = shift_timestamp(header->reference, receive_shift);
    header->receive = shift_timestamp(header->receive, receive_shift);

    // The time from the clock read below to the host's kernel timestamp is unmodelled delay. A
    // discarded datagram first loads the send path into the caches. See
    // journal/transparent-mode.md.
    socket.send_datagram(reply.payload, discard_address_);
    // The relay's lateness becomes server residence time, which a client subtracts.
    header->transmit = shift_timestamp(
        header->transmit, frame.get_true_time(clock_.read_time()) - (epoch + reply.arrival_time));
    NtpPacket packet;
    encode_header(*header, packet);
    if (!trailer->fine_root_field.empty()) {
      append_fine_root_distance(decode_fine_root_distance(trailer->fine_root_field), packet);
    }
    const bool is_sent = socket.send_datagram(packet.get_bytes(), host_address);
    static_cast<void>(receive_batch_.receive_datagrams(discard_socket_));
    return is_sent;
  }

 private:
  RunContext& context_;
  RunClock clock_;
  std::span<const HostFrame> frames_;
  /// By host index.
  std::vector<UdpSocket> sockets_;
  UdpSocket discard_socket_;
  SocketAddress discard_address_;
  ReceiveBatch receive_batch_{1};
};

}  // namespace

Result<std::unique_ptr<HostInterface>> open_transparent_interface(RunContext& context,
                                                                  std::span<const HostFrame> frames,
                                                                  std::size_t server_index) {
  // chronyd accepts only one source for each IP address.
  const SocketAddress address = make_loopback_address(server_index);
  std::vector<UdpSocket> sockets;
  while (sockets.size() < frames.size()) {
    CURLEW_ASSIGN_OR_RETURN(UdpSocket socket,
                            UdpSocket::open_bound_socket(address, {.use_kernel_timestamps = true}));
    sockets.push_back(std::move(socket));
  }
  CURLEW_ASSIGN_OR_RETURN(UdpSocket discard_socket, UdpSocket::open_bound_socket(address));
  return std::make_unique<TransparentInterface>(context, frames, std::move(sockets),
                                                std::move(discard_socket));
}

}  // namespace curlew
