#include "platform/udp/udp_socket.h"

#include <linux/net_tstamp.h>
#include <linux/sock_diag.h>

#include <array>

namespace curlew {
namespace {

constexpr int kSoftwareTimestampFlags = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE;

std::uint32_t read_memory_statistic(int descriptor, std::size_t index) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[index];
}

}  // namespace

Result<UdpSocket> UdpSocket::open_bound_socket(const SocketAddress& local_address,
                                               const UdpSocketOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(UdpSocket result, open_socket(local_address.get_family(), options));
  CURLEW_RETURN_IF_ERROR(result.bind_address(local_address));
  return result;
}

Result<UdpSocket> UdpSocket::open_connected_socket(
    const SocketAddress& peer_address, const UdpSocketOptions& options,
    const std::optional<SocketAddress>& source_address) {
  CURLEW_ASSIGN_OR_RETURN(UdpSocket result, open_socket(peer_address.get_family(), options));
  if (source_address) {
    CURLEW_RETURN_IF_ERROR(result.bind_address(*source_address));
  }
  if (connect(result.get_descriptor(), peer_address.get_native(), peer_address.get_native_size()) !=
      0) {
    return make_errno_failure("cannot connect a UDP socket to {}", peer_address.to_string());
  }
  return result;
}

Result<UdpSocket> UdpSocket::share_address(const UdpSocketOptions& options) const {
  const SocketAddress local_address = get_local_address();
  CURLEW_ASSIGN_OR_RETURN(UdpSocket result, open_socket(local_address.get_family(), options));
  if (!set_option(SOL_SOCKET, SO_REUSEPORT, 1) || !result.set_option(SOL_SOCKET, SO_REUSEPORT, 1)) {
    return make_errno_failure("cannot set SO_REUSEPORT");
  }
  CURLEW_RETURN_IF_ERROR(result.bind_address(local_address));
  return result;
}

Result<> UdpSocket::enable_hardware_timestamps(
    const std::optional<VirtualClock>& virtual_clock) const {
  // The options give a sent packet both timestamps, and report the NIC of each timestamp.
  constexpr int kFlags = kSoftwareTimestampFlags | SOF_TIMESTAMPING_RAW_HARDWARE |
                         SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_OPT_TX_SWHW |
                         SOF_TIMESTAMPING_OPT_CMSG | SOF_TIMESTAMPING_OPT_PKTINFO;
  if (!enable_packet_info(get_local_address().get_family()) ||
      (!virtual_clock && !set_option(SOL_SOCKET, SO_TIMESTAMPING, kFlags))) {
    return make_errno_failure("cannot enable hardware timestamps on a UDP socket");
  }
  if (!virtual_clock) {
    return {};
  }
  const std::string& name = virtual_clock->interface_name;
  const so_timestamping binding{kFlags | SOF_TIMESTAMPING_BIND_PHC, virtual_clock->clock_index};
  if (setsockopt(get_descriptor(), SOL_SOCKET, SO_BINDTODEVICE, name.data(),
                 static_cast<socklen_t>(name.size())) != 0 ||
      setsockopt(get_descriptor(), SOL_SOCKET, SO_TIMESTAMPING, &binding, sizeof binding) != 0) {
    return make_errno_failure("{}: cannot bind a socket to its virtual clock {}", name,
                              virtual_clock->clock_index);
  }
  return {};
}

SocketAddress UdpSocket::get_local_address() const {
  SocketAddress address;
  socklen_t size = sizeof address;
  getsockname(get_descriptor(), address.get_mutable_native(), &size);
  return address;
}

int UdpSocket::get_receive_buffer_size() const {
  return static_cast<int>(read_memory_statistic(get_descriptor(), SK_MEMINFO_RCVBUF));
}

int UdpSocket::get_send_buffer_size() const {
  return static_cast<int>(read_memory_statistic(get_descriptor(), SK_MEMINFO_SNDBUF));
}

std::uint32_t UdpSocket::get_drop_count() const {
  return read_memory_statistic(get_descriptor(), SK_MEMINFO_DROPS);
}

bool UdpSocket::send_datagram(ByteView bytes, const SocketAddress& peer_address) const {
  return sendto(get_descriptor(), bytes.data(), bytes.size(), 0, peer_address.get_native(),
                peer_address.get_native_size()) >= 0;
}

bool UdpSocket::hold_datagram(ByteView bytes, const SocketAddress& peer_address) const {
  return sendto(get_descriptor(), bytes.data(), bytes.size(), MSG_MORE, peer_address.get_native(),
                peer_address.get_native_size()) >= 0;
}

bool UdpSocket::release_datagram(const SocketAddress& peer_address) const {
  return send_datagram({}, peer_address);
}

Result<UdpSocket> UdpSocket::open_socket(int family, const UdpSocketOptions& options) {
  UdpSocket result(FileDescriptor(
      socket(family, (options.is_raw ? SOCK_RAW : SOCK_DGRAM) | SOCK_NONBLOCK | SOCK_CLOEXEC,
             IPPROTO_UDP)));
  if (!result.descriptor_.is_open() ||
      (options.shares_port && !result.set_option(SOL_SOCKET, SO_REUSEADDR, 1)) ||
      (family == AF_INET6 && !options.is_raw && !result.set_option(IPPROTO_IPV6, IPV6_V6ONLY, 1))) {
    return make_errno_failure("cannot open an {} UDP socket", family == AF_INET ? "IPv4" : "IPv6");
  }
  // The two low bits of the traffic class belong to ECN.
  if (const int traffic_class = options.dscp << 2;
      traffic_class != 0 &&
      !(family == AF_INET ? result.set_option(IPPROTO_IP, IP_TOS, traffic_class)
                          : result.set_option(IPPROTO_IPV6, IPV6_TCLASS, traffic_class))) {
    return make_errno_failure("cannot set DSCP {} on a UDP socket", options.dscp);
  }
  // The remaining options are best effort: callers see their effect.
  if (options.use_kernel_timestamps) {
    result.set_option(SOL_SOCKET, SO_TIMESTAMPING, kSoftwareTimestampFlags);
  }
  if (options.forbid_fragmentation && family == AF_INET) {
    result.set_option(IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  }
  if (options.receive_buffer_size > 0 &&
      !result.set_option(SOL_SOCKET, SO_RCVBUFFORCE, options.receive_buffer_size)) {
    result.set_option(SOL_SOCKET, SO_RCVBUF, options.receive_buffer_size);
  }
  if (options.send_buffer_size > 0 &&
      !result.set_option(SOL_SOCKET, SO_SNDBUFFORCE, options.send_buffer_size)) {
    result.set_option(SOL_SOCKET, SO_SNDBUF, options.send_buffer_size);
  }
  return result;
}

Result<> UdpSocket::bind_address(const SocketAddress& local_address) const {
  if (local_address.is_wildcard() && !enable_packet_info(local_address.get_family())) {
    return make_errno_failure("cannot enable destination addresses on a UDP socket");
  }
  if (bind(get_descriptor(), local_address.get_native(), local_address.get_native_size()) != 0) {
    return make_errno_failure("cannot bind a UDP socket to {}", local_address.to_string());
  }
  return {};
}

bool UdpSocket::enable_packet_info(int family) const {
  return family == AF_INET ? set_option(IPPROTO_IP, IP_PKTINFO, 1)
                           : set_option(IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
}

bool UdpSocket::set_option(int level, int name, int value) const {
  return setsockopt(get_descriptor(), level, name, &value, sizeof value) == 0;
}

}  // namespace curlew
