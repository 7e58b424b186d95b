#include "daemon/request_log.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

/// A pair of requests, and the pair before it. An older request's reply has no kernel timestamps.
constexpr std::size_t kRecordedRequestCount = 4;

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

}  // namespace

bool RequestLog::send_request(const UdpSocket& socket, const SocketAddress& server_address,
                              const TransportClocks& clocks, ByteView bytes) {
  if (requests_.size() < kRecordedRequestCount) {
    requests_.emplace_back();
  }
  std::ranges::rotate(requests_, requests_.end() - 1);
  SentRequest& request = requests_.front();
  request.bytes.assign(bytes.begin(), bytes.end());
  HardwareTimestamper* const timestamper = clocks.hardware_timestamper.get();
  SendBatch& send_batch = get_transport_buffers().requests;
  // The kernel builds a held datagram before `counter_send`, which removes most of the send
  // latency. It can fail with the ICMP error of an earlier request, after which the batch is used.
  const bool is_held = !is_single_link_ && socket.hold_datagram(bytes, server_address);
  if (!is_held) {
    send_batch.add_datagram(bytes, server_address,
                            {.request_timestamp = is_single_link_,
                             .request_hardware_timestamp = timestamper != nullptr});
  }
  if (timestamper != nullptr) {
    request.hardware_time.reset();
    request.nic_readings_before_send = timestamper->read_clocks(clocks);
  }
  request.sample_before_send = clocks.take_sample();
  request.counter_send = request.sample_before_send.reading.counter.latest;
  request.has_kernel_timestamp = false;
  if (is_held ? !socket.release_datagram(server_address) : send_batch.send_datagrams(socket) != 0) {
    return false;
  }
  // The timestamp is usually queued already, and reading it now saves a wake-up.
  read_transmit_timestamps(socket, clocks);
  return true;
}

SentRequest* RequestLog::find_request(ByteView packet, bool (*is_match)(ByteView, ByteView)) {
  const auto match = std::ranges::find_if(
      requests_, [&](const SentRequest& request) { return is_match(packet, request.bytes); });
  return match != requests_.end() ? &*match : nullptr;
}

void RequestLog::read_transmit_timestamps(const UdpSocket& socket, const TransportClocks& clocks) {
  while (is_single_link_) {
    const auto datagrams = get_transport_buffers().timestamps.receive_transmit_timestamps(socket);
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
          clocks.locate_packet(datagram.kernel_time, request->sample_before_send).earliest;
    }
  }
}

const ReceivedDatagram* receive_datagram(const UdpSocket& socket) {
  const auto datagrams = get_transport_buffers().replies.receive_datagrams(socket);
  return datagrams.empty() ? nullptr : &datagrams.front();
}

}  // namespace curlew
