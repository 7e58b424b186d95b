#include "daemon/client_transport.h"

#include <algorithm>
#include <utility>

#include "ntp/packet.h"
#include "platform/udp/datagram_batch.h"
#include "platform/udp/wire_envelope.h"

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
    counter_send_ = sample_before_send_.counter.latest;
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
        .counter_receive = convert_timestamp(datagram).latest,
        .counter_send = is_reply_to(datagram.bytes, request_) ? counter_send_ : std::nullopt};
  }

 private:
  [[nodiscard]] CounterRange convert_timestamp(const ReceivedDatagram& datagram) const {
    const ClockSample now = clocks_.take_sample();
    if (!datagram.kernel_time) {
      return {sample_before_send_.counter.latest, now.counter.earliest};
    }
    return convert_kernel_time(*datagram.kernel_time, sample_before_send_, now,
                               clocks_.ticks_per_second);
  }

  void read_transmit_timestamps() {
    while (true) {
      const auto datagrams = receive_batch_.receive_transmit_timestamps(socket_);
      if (datagrams.empty()) {
        return;
      }
      const ByteView frame = datagrams.front().bytes;
      if (std::ranges::equal(frame.last(std::min(frame.size(), request_.size())), request_)) {
        // Stacked devices can each report the request. The reply is later than all of them.
        counter_send_ = convert_timestamp(datagrams.front()).earliest;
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
  ClockSample sample_before_send_;
  std::optional<std::uint64_t> counter_send_;
};

class EnvelopeTransport final : public ClientTransport {
 public:
  EnvelopeTransport(UdpSocket socket, const SocketAddress& relay_address, TransportClocks clocks,
                    std::uint32_t host_index)
      : socket_(std::move(socket)),
        relay_address_(relay_address),
        clocks_(std::move(clocks)),
        host_index_(host_index) {}

  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }

  bool send_request(ByteView bytes) override {
    const auto counter = static_cast<std::int64_t>(clocks_.read_counter());
    encode_envelope({.host_index = host_index_, .request_time = counter, .wire_time = counter},
                    bytes, datagram_);
    send_batch_.add_datagram(datagram_, relay_address_);
    return send_batch_.send_datagrams(socket_) == 0;
  }

  std::optional<ReceivedReply> receive_reply() override {
    const auto datagrams = receive_batch_.receive_datagrams(socket_);
    if (datagrams.empty()) {
      return std::nullopt;
    }
    const std::uint64_t now = clocks_.read_counter();
    const std::optional<EnvelopedPacket> packet = decode_envelope(datagrams.front().bytes);
    // A wire time in the future belongs to an earlier boot. Empty bytes count as malformed.
    if (!packet || packet->envelope.host_index != host_index_ ||
        static_cast<std::uint64_t>(packet->envelope.wire_time) > now) {
      return ReceivedReply{.counter_receive = now};
    }
    return ReceivedReply{.bytes = packet->payload,
                         .counter_receive = static_cast<std::uint64_t>(packet->envelope.wire_time),
                         .counter_send = packet->envelope.request_time};
  }

 private:
  UdpSocket socket_;
  SocketAddress relay_address_;
  TransportClocks clocks_;
  std::uint32_t host_index_;
  ReceiveBatch receive_batch_{1};
  SendBatch send_batch_{1};
  Bytes datagram_;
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

Result<std::unique_ptr<ClientTransport>> open_envelope_transport(const SocketAddress& relay_address,
                                                                 TransportClocks clocks,
                                                                 std::uint32_t host_index) {
  CURLEW_ASSIGN_OR_RETURN(UdpSocket socket, UdpSocket::open_connected_socket(relay_address));
  return std::make_unique<EnvelopeTransport>(std::move(socket), relay_address, std::move(clocks),
                                             host_index);
}

}  // namespace curlew
