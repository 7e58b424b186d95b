#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "common/byte_stream.h"
#include "common/result.h"
#include "daemon/timestamp_conversion.h"
#include "host/polling/flow_id.h"
#include "platform/udp/socket_address.h"
#include "ptp/ptp_settings.h"

namespace curlew {

/// The arguments of ClientAssociation::process_reply().
struct ReceivedReply {
  /// Valid until the thread next calls any transport. Not validated.
  ByteView bytes;
  /// Not before the reply's arrival.
  std::uint64_t counter_receive = 0;
  /// Not after the departure of the request that `bytes` answers; unset if unknown.
  std::optional<std::uint64_t> counter_send;
  /// Whether each of the two rests on a NIC's timestamp.
  bool has_hardware_send = false;
  bool has_hardware_receive = false;
  /// Whether the caller must call receive_reply() again, whatever the descriptor shows.
  bool has_successor = false;
};

/// A client's socket for one server, with packet times in raw counter ticks. Several requests may
/// be outstanding. Never blocks, except for up to 1 ms for a NIC's late transmit timestamp.
class ClientTransport {
 public:
  virtual ~ClientTransport() = default;

  /// When this descriptor has POLLIN or POLLERR, call receive_reply() until it returns nothing.
  [[nodiscard]] virtual int get_descriptor() const = 0;

  [[nodiscard]] virtual SocketAddress get_source_address() const { return {}; }

  /// A transport that emulates source ports needs one socket for all flows. Before each request, it
  /// receives the flow's ID.
  [[nodiscard]] virtual bool carries_all_flows() const { return false; }
  virtual void set_flow_id(FlowId /*flow_id*/) {}

  /// Whether packets arrive while no request is outstanding.
  [[nodiscard]] virtual bool receives_unsolicited_packets() const { return false; }
  /// Whether it has received the replies to another PTP client. The owner must then close it.
  [[nodiscard]] virtual bool has_port_conflict() const { return false; }

  /// Returns how long a packet may wait in the socket without a wider `counter_receive`. The daemon
  /// then reads it at its next timer, which saves a wake-up. A kernel timestamp permits no wait,
  /// because its margin for slews grows with its age.
  [[nodiscard]] virtual Duration get_max_read_delay() const { return {}; }
  /// Reports that the next request is the follow-up to the last result of receive_reply().
  virtual void prepare_follow_up() {}

  /// Returns false, with `errno` set, if the kernel did not accept the request.
  virtual bool send_request(ByteView bytes) = 0;

  [[nodiscard]] virtual std::optional<ReceivedReply> receive_reply() = 0;
};

struct TransportOptions {
  std::uint8_t dscp = 0;
  /// With port 0. If unset, the kernel selects the address.
  std::optional<SocketAddress> source_address;
  SourceKind kind = SourceKind::kNtp;
  /// For SourceKind::kPhc: the socket of ptp4l, which replaces the server's address.
  std::filesystem::path socket_path;
  /// For SourceKind::kPtp: receives copies of the packets, and so takes none from a daemon.
  bool receives_copies = false;
  /// See NicSettings::is_single_link.
  bool is_single_link = false;
};

/// Plain NTP over UDP, with kernel timestamps where they are available and permitted, and hardware
/// timestamps if `clocks` has a timestamper. For the other kinds, see ptp_transport.h.
[[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_kernel_transport(
    const SocketAddress& server_address, TransportClocks clocks,
    const TransportOptions& options = {});

}  // namespace curlew
