#pragma once

#include <optional>
#include <vector>

#include "daemon/hardware_timestamper.h"
#include "platform/udp/datagram_batch.h"

namespace curlew {

struct SentRequest {
  Bytes bytes;
  TransportSample sample_before_send;
  std::uint64_t counter_send = 0;
  bool has_kernel_timestamp = false;
  HardwareTimestamper::Readings nic_readings_before_send;
  std::optional<HardwareTimestamp> hardware_time;
};

/// Sends the requests of one socket, and keeps the latest ones with their transmit timestamps.
///
/// A request's `counter_send` precedes the departure of each of its copies. It is read while the
/// socket still holds the request, unless `is_single_link` declares that there are no copies. The
/// kernel's and the NIC's timestamps then replace it. See journal/transmit-timestamp-invariant.md.
class RequestLog {
 public:
  explicit RequestLog(bool is_single_link) : is_single_link_(is_single_link) {}

  /// Returns false, with `errno` set, if the kernel did not accept the request.
  bool send_request(const UdpSocket& socket, const SocketAddress& server_address,
                    const TransportClocks& clocks, ByteView bytes);

  void read_transmit_timestamps(const UdpSocket& socket, const TransportClocks& clocks);

  /// Returns the latest request for which `is_match(packet, request)` holds, or nullptr.
  [[nodiscard]] SentRequest* find_request(ByteView packet, bool (*is_match)(ByteView, ByteView));

 private:
  bool is_single_link_;
  /// The latest first.
  std::vector<SentRequest> requests_;
};

/// Reads one datagram, which is valid until the thread's next call. Returns nullptr without one.
[[nodiscard]] const ReceivedDatagram* receive_datagram(const UdpSocket& socket);

}  // namespace curlew
