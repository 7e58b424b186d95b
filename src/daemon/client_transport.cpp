#include "daemon/client_transport.h"

#include <algorithm>
#include <utility>

#include "ntp/packet.h"
#include "platform/udp/datagram_batch.h"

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
  KernelTransport(UdpSocket socket, const SocketAddress& server_address, TransportClocks clocks)
      : socket_(std::move(socket)),
        server_address_(server_address),
        clocks_(std::move(clocks)),
        sample_before_send_(clocks_.take_sample()) {}

  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }

  [[nodiscard]] SocketAddress get_source_address() const override {
    return socket_.get_local_address();
  }

  bool send_request(ByteView bytes) override {
    request_.assign(bytes.begin(), bytes.end());
    send_batch_.add_datagram(bytes, server_address_, {.request_timestamp = true});
    sample_before_send_ = clocks_.take_sample();
    counter_send_ = sample_before_send_.reading.counter.latest;
    if (send_batch_.send_datagrams(socket_) != 0) {
      return false;
    }
    // The timestamp is usually queued already, and reading it now saves a wake-up.
    read_transmit_timestamps();
    return true;
  }

  std::optional<ReceivedReply> receive_reply() override {
    read_transmit_timestamps();
    const auto datagrams = receive_batch_.receive_datagrams(socket_);
    if (datagrams.empty()) {
      return std::nullopt;
    }
    // A reply that arrived before the latest send gets a later counter value, which is safe.
    const ReceivedDatagram& datagram = datagrams.front();
    return ReceivedReply{
        .bytes = datagram.bytes,
        .counter_receive = clocks_.locate_packet(datagram.kernel_time, sample_before_send_).latest,
        .counter_send = is_reply_to(datagram.bytes, request_) ? counter_send_ : std::nullopt};
  }

 private:
  void read_transmit_timestamps() {
    while (true) {
      const auto datagrams = receive_batch_.receive_transmit_timestamps(socket_);
      if (datagrams.empty()) {
        return;
      }
      const ByteView frame = datagrams.front().bytes;
      if (std::ranges::equal(frame.last(std::min(frame.size(), request_.size())), request_)) {
        // Stacked devices can each report the request. The reply is later than all of them.
        counter_send_ =
            clocks_.locate_packet(datagrams.front().kernel_time, sample_before_send_).earliest;
      }
    }
  }

  UdpSocket socket_;
  SocketAddress server_address_;
  TransportClocks clocks_;
  ReceiveBatch receive_batch_{1};
  SendBatch send_batch_{1};
  // These describe the latest request.
  Bytes request_;
  TransportSample sample_before_send_;
  std::optional<std::uint64_t> counter_send_;
};

}  // namespace

Result<std::unique_ptr<ClientTransport>> open_kernel_transport(const SocketAddress& server_address,
                                                               TransportClocks clocks,
                                                               std::uint8_t dscp) {
  CURLEW_ASSIGN_OR_RETURN(UdpSocket socket,
                          UdpSocket::open_connected_socket(
                              server_address, {.use_kernel_timestamps = true, .dscp = dscp}));
  return std::make_unique<KernelTransport>(std::move(socket), server_address, std::move(clocks));
}

}  // namespace curlew
