#include "daemon/client_transport.h"

#include <utility>

#include "daemon/ptp_transport.h"
#include "daemon/request_log.h"
#include "ntp/packet.h"

namespace curlew {
namespace {

bool is_reply_to(ByteView reply_bytes, ByteView request_bytes) {
  const std::optional<NtpHeader> reply = decode_header(reply_bytes);
  const std::optional<NtpHeader> request = decode_header(request_bytes);
  return reply && request &&
         (reply->origin == request->transmit || reply->origin == request->receive);
}

class KernelTransport final : public ClientTransport {
 public:
  KernelTransport(UdpSocket socket, const SocketAddress& server_address, TransportClocks clocks,
                  bool is_single_link)
      : socket_(std::move(socket)),
        server_address_(server_address),
        clocks_(std::move(clocks)),
        requests_(is_single_link) {}

  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }

  [[nodiscard]] SocketAddress get_source_address() const override {
    return socket_.get_local_address();
  }

  bool send_request(ByteView bytes) override {
    return requests_.send_request(socket_, server_address_, clocks_, bytes);
  }

  std::optional<ReceivedReply> receive_reply() override {
    requests_.read_transmit_timestamps(socket_, clocks_);
    const ReceivedDatagram* const received = receive_datagram(socket_);
    if (received == nullptr) {
      return std::nullopt;
    }
    const ReceivedDatagram& datagram = *received;
    const SentRequest* const request = requests_.find_request(datagram.bytes, is_reply_to);
    if (request == nullptr) {
      return ReceivedReply{.bytes = datagram.bytes, .counter_receive = clocks_.read_counter()};
    }
    ReceivedReply reply{
        .bytes = datagram.bytes,
        .counter_receive =
            clocks_.locate_packet(datagram.kernel_time, request->sample_before_send).latest,
        .counter_send = request->counter_send};
    if (clocks_.hardware_timestamper) {
      narrow_with_hardware_timestamps(*request, datagram, reply);
    }
    return reply;
  }

 private:
  void narrow_with_hardware_timestamps(const SentRequest& request, const ReceivedDatagram& datagram,
                                       ReceivedReply& reply) {
    HardwareTimestamper& timestamper = *clocks_.hardware_timestamper;
    std::ignore = timestamper.read_clocks(clocks_);
    const auto locate_timestamp = [&](const std::optional<HardwareTimestamp>& timestamp) {
      return HardwareTimestamper::locate_timestamp(timestamp, request.nic_readings_before_send);
    };
    const std::optional<CounterRange> arrival = locate_timestamp(datagram.hardware_time);
    if (arrival && !request.hardware_time && timestamper.get_settings().is_single_link) {
      timestamper.wait_for_timestamp(get_descriptor(), [&] {
        requests_.read_transmit_timestamps(socket_, clocks_);
        return request.hardware_time.has_value();
      });
    }
    const ExchangeCounters software{request.counter_send, reply.counter_receive};
    const ExchangeCounters counters = timestamper.get_latency_limit().limit_counters(
        software,
        apply_hardware_timestamps(software, locate_timestamp(request.hardware_time), arrival));
    reply = {reply.bytes, counters.counter_receive, counters.counter_send,
             counters.has_hardware_send, counters.has_hardware_receive};
  }

  UdpSocket socket_;
  SocketAddress server_address_;
  TransportClocks clocks_;
  RequestLog requests_;
};

}  // namespace

Result<std::unique_ptr<ClientTransport>> open_kernel_transport(const SocketAddress& server_address,
                                                               TransportClocks clocks,
                                                               const TransportOptions& options) {
  if (options.kind == SourceKind::kPtp) {
    return open_ptp_transport(server_address, std::move(clocks), options);
  }
  if (options.kind == SourceKind::kPhc) {
    return open_ptp4l_transport(std::move(clocks), options);
  }
  CURLEW_ASSIGN_OR_RETURN(UdpSocket socket,
                          UdpSocket::open_connected_socket(
                              server_address, {.use_kernel_timestamps = true, .dscp = options.dscp},
                              options.source_address));
  if (clocks.hardware_timestamper) {
    // The software timestamps remain after a failure, which scan_nics() reports.
    std::ignore = socket.enable_hardware_timestamps(
        get_virtual_clock(clocks.hardware_timestamper->get_settings()));
  }
  return std::make_unique<KernelTransport>(std::move(socket), server_address, std::move(clocks),
                                           options.is_single_link);
}

}  // namespace curlew
