#include "daemon/client_transport.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "daemon/hardware_timestamper.h"
#include "ntp/packet.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {
namespace {

/// A pair of requests, and the pair before it. An older request's reply has no kernel timestamps.
constexpr std::size_t kRecordedRequestCount = 4;

struct SentRequest {
  Bytes bytes;
  TransportSample sample_before_send;
  std::uint64_t counter_send = 0;
  bool has_kernel_timestamp = false;
  HardwareTimestamper::Readings nic_readings_before_send;
  std::optional<HardwareTimestamp> hardware_time;
};

bool is_reply_to(ByteView reply_bytes, ByteView request_bytes) {
  const std::optional<NtpHeader> reply = decode_header(reply_bytes);
  const std::optional<NtpHeader> request = decode_header(request_bytes);
  return reply && request &&
         (reply->origin == request->transmit || reply->origin == request->receive);
}

/// `frame` has link, IP and UDP headers before its payload.
bool is_frame_of(ByteView frame, ByteView request_bytes) {
  return std::ranges::equal(frame.last(std::min(frame.size(), request_bytes.size())),
                            request_bytes);
}

/// The sockets of one thread share these, which keeps them in the cache.
struct TransportBuffers {
  ReceiveBatch replies{1};
  /// Separate, because a late timestamp is read while the reply is held.
  ReceiveBatch timestamps{1};
  SendBatch requests{1};
};

TransportBuffers& get_transport_buffers() {
  thread_local TransportBuffers buffers;
  return buffers;
}

class KernelTransport final : public ClientTransport {
 public:
  KernelTransport(UdpSocket socket, const SocketAddress& server_address, TransportClocks clocks)
      : socket_(std::move(socket)), server_address_(server_address), clocks_(std::move(clocks)) {}

  [[nodiscard]] int get_descriptor() const override { return socket_.get_descriptor(); }

  [[nodiscard]] SocketAddress get_source_address() const override {
    return socket_.get_local_address();
  }

  bool send_request(ByteView bytes) override {
    if (requests_.size() < kRecordedRequestCount) {
      requests_.emplace_back();
    }
    std::ranges::rotate(requests_, requests_.end() - 1);
    SentRequest& request = requests_.front();
    request.bytes.assign(bytes.begin(), bytes.end());
    HardwareTimestamper* const timestamper = clocks_.hardware_timestamper.get();
    SendBatch& send_batch = get_transport_buffers().requests;
    send_batch.add_datagram(
        bytes, server_address_,
        {.request_timestamp = true,
         .request_hardware_timestamp =
             timestamper != nullptr && timestamper->get_settings().is_single_link});
    if (timestamper != nullptr) {
      request.hardware_time.reset();
      request.nic_readings_before_send = timestamper->read_clocks(clocks_);
    }
    request.sample_before_send = clocks_.take_sample();
    request.counter_send = request.sample_before_send.reading.counter.latest;
    request.has_kernel_timestamp = false;
    if (send_batch.send_datagrams(socket_) != 0) {
      return false;
    }
    // The timestamp is usually queued already, and reading it now saves a wake-up.
    read_transmit_timestamps();
    return true;
  }

  std::optional<ReceivedReply> receive_reply() override {
    read_transmit_timestamps();
    const auto datagrams = get_transport_buffers().replies.receive_datagrams(socket_);
    if (datagrams.empty()) {
      return std::nullopt;
    }
    const ReceivedDatagram& datagram = datagrams.front();
    const SentRequest* const request = find_request(datagram.bytes, is_reply_to);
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
        read_transmit_timestamps();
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

  [[nodiscard]] SentRequest* find_request(ByteView packet, bool (*is_match)(ByteView, ByteView)) {
    const auto match = std::ranges::find_if(
        requests_, [&](const SentRequest& request) { return is_match(packet, request.bytes); });
    return match != requests_.end() ? &*match : nullptr;
  }

  void read_transmit_timestamps() {
    while (true) {
      const auto datagrams =
          get_transport_buffers().timestamps.receive_transmit_timestamps(socket_);
      if (datagrams.empty()) {
        return;
      }
      const ReceivedDatagram& datagram = datagrams.front();
      SentRequest* const request = find_request(datagram.bytes, is_frame_of);
      if (request != nullptr && datagram.hardware_time) {
        request->hardware_time = datagram.hardware_time;
      } else if (request != nullptr && !std::exchange(request->has_kernel_timestamp, true)) {
        // Stacked devices each report the request, and only the first precedes every copy.
        request->counter_send =
            clocks_.locate_packet(datagram.kernel_time, request->sample_before_send).earliest;
      }
    }
  }

  UdpSocket socket_;
  SocketAddress server_address_;
  TransportClocks clocks_;
  /// The latest first.
  std::vector<SentRequest> requests_;
};

}  // namespace

Result<std::unique_ptr<ClientTransport>> open_kernel_transport(const SocketAddress& server_address,
                                                               TransportClocks clocks,
                                                               const TransportOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(UdpSocket socket,
                          UdpSocket::open_connected_socket(
                              server_address, {.use_kernel_timestamps = true, .dscp = options.dscp},
                              options.source_address));
  if (clocks.hardware_timestamper) {
    // The software timestamps remain after a failure, which scan_nics() reports.
    std::ignore = socket.enable_hardware_timestamps(
        get_virtual_clock(clocks.hardware_timestamper->get_settings()));
  }
  return std::make_unique<KernelTransport>(std::move(socket), server_address, std::move(clocks));
}

}  // namespace curlew
