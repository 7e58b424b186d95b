#include "daemon/ptp_transport.h"

#include <sys/epoll.h>
#include <sys/un.h>

#include <algorithm>
#include <array>

#include "daemon/request_log.h"
#include "ptp/port_conflict.h"

namespace curlew {
namespace {

bool is_response_to(ByteView response_bytes, ByteView request_bytes) {
  const std::optional<PtpMessage> response = decode_ptp_message(response_bytes);
  const std::optional<PtpMessage> request = decode_ptp_message(request_bytes);
  return response && request && response->type == PtpMessageType::kDelayResponse &&
         response->sequence_id == request->sequence_id && response->target == request->source;
}

SocketAddress replace_port(SocketAddress address, int port) {
  address.set_port(static_cast<std::uint16_t>(port));
  return address;
}

/// The port 0 of `peer_address` matches any.
Result<UdpSocket> open_ptp_socket(const SocketAddress& peer_address, int local_port,
                                  const TransportOptions& options, bool is_raw) {
  CURLEW_ASSIGN_OR_RETURN(
      const SocketAddress wildcard,
      parse_socket_address(peer_address.get_family() == AF_INET ? "0.0.0.0" : "::", 0));
  Result<UdpSocket> socket = UdpSocket::open_connected_socket(
      peer_address,
      {.use_kernel_timestamps = true, .dscp = options.dscp, .shares_port = true, .is_raw = is_raw},
      replace_port(options.source_address.value_or(wildcard), local_port));
  if (!socket && (errno == EACCES || errno == EPERM)) {
    socket.error().message += fmt::format("; PTP needs the capability {} (see docs/ptp.md)",
                                          is_raw ? "CAP_NET_RAW" : "CAP_NET_BIND_SERVICE");
  }
  return socket;
}

/// Returns the payload of a raw socket's `packet`, or nothing unless it is for a port of PTP.
ByteView find_ptp_payload(ByteView packet, const SocketAddress& server_address) {
  ByteReader reader(packet);
  if (server_address.get_family() == AF_INET && !packet.empty()) {
    std::ignore = reader.read_bytes(std::size_t{4} * (packet[0] & 0xF));
  }
  std::ignore = reader.read_number<std::uint16_t>();
  const int port = be16toh(reader.read_number<std::uint16_t>());
  std::ignore = reader.read_number<std::uint32_t>();
  return !reader.has_failed() &&
                 (port == server_address.get_port() || port == server_address.get_port() + 1)
             ? packet.last(reader.get_remaining_size())
             : ByteView{};
}

/// With `is_raw`, the event socket only sends, and the other is raw and only receives.
class PtpTransport final : public ClientTransport {
 public:
  PtpTransport(UdpSocket event_socket, UdpSocket general_socket, FileDescriptor poller,
               const SocketAddress& server_address, TransportClocks clocks,
               const TransportOptions& options)
      : event_socket_(std::move(event_socket)),
        general_socket_(std::move(general_socket)),
        poller_(std::move(poller)),
        server_address_(server_address),
        clocks_(std::move(clocks)),
        last_sample_(clocks_.take_sample()),
        is_raw_(options.receives_copies),
        requests_(options.is_single_link) {}

  [[nodiscard]] int get_descriptor() const override { return poller_.get(); }
  [[nodiscard]] bool receives_unsolicited_packets() const override { return true; }
  [[nodiscard]] bool has_port_conflict() const override {
    return conflict_detector_.has_conflict();
  }

  bool send_request(ByteView bytes) override {
    if (!is_event_message(bytes)) {
      return (is_raw_ ? event_socket_ : general_socket_)
          .send_datagram(bytes, replace_port(server_address_, server_address_.get_port() + 1));
    }
    last_sample_ = clocks_.take_sample();
    return requests_.send_request(event_socket_, server_address_, clocks_, bytes);
  }

  std::optional<ReceivedReply> receive_reply() override {
    requests_.read_transmit_timestamps(event_socket_, clocks_);
    const ReceivedDatagram* datagram = receive_datagram(event_socket_);
    const bool has_headers = is_raw_ && datagram == nullptr;
    datagram = datagram != nullptr ? datagram : receive_datagram(general_socket_);
    // Before it was connected, a socket received from anyone.
    if (datagram == nullptr ||
        !std::ranges::equal(datagram->sender.get_ip_bytes(), server_address_.get_ip_bytes())) {
      return std::nullopt;
    }
    const ByteView bytes =
        has_headers ? find_ptp_payload(datagram->bytes, server_address_) : datagram->bytes;
    conflict_detector_.record_reply(bytes, std::chrono::steady_clock::now().time_since_epoch());
    if (const std::optional<PtpMessage> message = decode_ptp_message(bytes);
        message && message->type == PtpMessageType::kAnnounce) {
      return ReceivedReply{bytes, estimate_arrival(datagram->kernel_time)};
    }
    // Unlike a reply, a Sync may have arrived before the sample.
    const std::uint64_t counter_receive =
        std::max(clocks_.locate_packet(datagram->kernel_time, last_sample_).latest,
                 last_sample_.reading.counter.latest);
    const SentRequest* const request = requests_.find_request(bytes, is_response_to);
    return ReceivedReply{bytes, counter_receive,
                         request != nullptr ? std::optional{request->counter_send} : std::nullopt};
  }

 private:
  /// An Announce limits no time, but must not look newer than it is after a wait in its socket.
  [[nodiscard]] std::uint64_t estimate_arrival(std::optional<UnixTime> kernel_time) const {
    constexpr Duration kMaxAge = std::chrono::minutes{1};
    const UnixTime now = clocks_.read_system_time();
    const Duration age = std::clamp(now - kernel_time.value_or(now), Duration{}, kMaxAge);
    const std::uint64_t counter = clocks_.read_counter();
    return counter - std::min(counter, static_cast<std::uint64_t>(to_seconds(age) *
                                                                  clocks_.ticks_per_second));
  }

  UdpSocket event_socket_;
  UdpSocket general_socket_;
  /// An epoll instance with both sockets.
  FileDescriptor poller_;
  SocketAddress server_address_;
  TransportClocks clocks_;
  /// Precedes the latest Delay_Req.
  TransportSample last_sample_;
  bool is_raw_;
  RequestLog requests_;
  PortConflictDetector conflict_detector_;
};

class Ptp4lTransport final : public ClientTransport {
 public:
  Ptp4lTransport(FileDescriptor socket, const std::filesystem::path& path, TransportClocks clocks)
      : socket_(std::move(socket)), clocks_(std::move(clocks)) {
    path.native().copy(peer_.sun_path, sizeof peer_.sun_path - 1);
  }

  /// A connected socket accepts no other sender, and its full queue never blocks ptp4l.
  bool connect_socket() {
    return ::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&peer_), sizeof peer_) == 0;
  }

  [[nodiscard]] int get_descriptor() const override { return socket_.get(); }
  [[nodiscard]] bool receives_unsolicited_packets() const override { return true; }

  bool send_request(ByteView bytes) override {
    const auto send_bytes = [&] {
      return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) >= 0;
    };
    // A restarted ptp4l has a new socket.
    return send_bytes() || (connect_socket() && send_bytes());
  }

  std::optional<ReceivedReply> receive_reply() override {
    const ssize_t size = ::recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
    if (size < 0) {
      return std::nullopt;
    }
    return ReceivedReply{ByteView(buffer_).first(size), clocks_.read_counter()};
  }

 private:
  FileDescriptor socket_;
  sockaddr_un peer_{.sun_family = AF_UNIX};
  TransportClocks clocks_;
  std::array<std::uint8_t, kMaxDatagramSize> buffer_{};
};

}  // namespace

Result<std::unique_ptr<ClientTransport>> open_ptp_transport(const SocketAddress& server_address,
                                                            TransportClocks clocks,
                                                            const TransportOptions& options) {
  const int port = server_address.get_port();
  const bool is_raw = options.receives_copies;
  // Some servers send from other ports than their own. A socket that must only send has a peer
  // port from which none does; it keeps the event port, which decides the route under ECMP.
  constexpr int kDiscardPort = 9;
  CURLEW_ASSIGN_OR_RETURN(UdpSocket event_socket,
                          open_ptp_socket(replace_port(server_address, is_raw ? kDiscardPort : 0),
                                          port, options, false));
  CURLEW_ASSIGN_OR_RETURN(
      UdpSocket general_socket,
      open_ptp_socket(replace_port(server_address, 0), is_raw ? 0 : port + 1, options, is_raw));
  FileDescriptor poller(::epoll_create1(EPOLL_CLOEXEC));
  for (const int descriptor : {event_socket.get_descriptor(), general_socket.get_descriptor()}) {
    epoll_event event{.events = EPOLLIN};
    if (!poller.is_open() || ::epoll_ctl(poller.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      return make_errno_failure("cannot poll the PTP sockets of {}", server_address.to_string());
    }
  }
  clocks.hardware_timestamper = nullptr;
  return std::make_unique<PtpTransport>(std::move(event_socket), std::move(general_socket),
                                        std::move(poller), server_address, std::move(clocks),
                                        options);
}

Result<std::unique_ptr<ClientTransport>> open_ptp4l_transport(TransportClocks clocks,
                                                              const TransportOptions& options) {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // The kernel selects an abstract name, to which ptp4l replies. A file would need a directory
  // that both can reach.
  const sockaddr address{.sa_family = AF_UNIX};
  if (!socket.is_open() || ::bind(socket.get(), &address, sizeof address.sa_family) != 0) {
    return make_errno_failure("cannot open a socket for ptp4l");
  }
  auto transport =
      std::make_unique<Ptp4lTransport>(std::move(socket), options.socket_path, std::move(clocks));
  if (!transport->connect_socket()) {
    return make_errno_failure("cannot connect to ptp4l_socket {}", options.socket_path.string());
  }
  return transport;
}

}  // namespace curlew
