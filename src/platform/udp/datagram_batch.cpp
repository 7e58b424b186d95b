#include "platform/udp/datagram_batch.h"

#include <linux/net_tstamp.h>

#include <algorithm>
#include <cassert>
#include <cstring>

namespace curlew {
namespace {

template <typename Value>
Value copy_object(const void* source) {
  Value value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <typename NativeAddress>
std::optional<SocketAddress> to_socket_address(const NativeAddress& address) {
  sockaddr_storage storage{};
  std::memcpy(&storage, &address, sizeof address);
  return SocketAddress::from_native(reinterpret_cast<const sockaddr*>(&storage), sizeof address);
}

void parse_control_messages(msghdr& header, ReceivedDatagram& datagram) {
  datagram.destination.reset();
  datagram.is_unicast = true;
  datagram.kernel_time.reset();
  datagram.hardware_time.reset();
  // A reply through a bond or VLAN has that device in its packet information.
  int packet_interface_index = 0;
  int physical_interface_index = 0;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPING) {
      const auto [software, unused, hardware] =
          copy_object<std::array<timespec, 3>>(CMSG_DATA(control));
      if (software.tv_sec != 0) {
        datagram.kernel_time =
            UnixTime{std::chrono::seconds{software.tv_sec} + Duration{software.tv_nsec}};
      }
      if (hardware.tv_sec != 0 || hardware.tv_nsec != 0) {
        datagram.hardware_time = {.nic_time_ns =
                                      hardware.tv_sec * 1'000'000'000 + hardware.tv_nsec};
      }
    } else if (control->cmsg_level == SOL_SOCKET &&
               control->cmsg_type == SCM_TIMESTAMPING_PKTINFO) {
      physical_interface_index =
          static_cast<int>(copy_object<scm_ts_pktinfo>(CMSG_DATA(control)).if_index);
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
      const auto info = copy_object<in_pktinfo>(CMSG_DATA(control));
      packet_interface_index = info.ipi_ifindex;
      // For a broadcast or multicast, ipi_spec_dst is an address of the receiving interface.
      datagram.is_unicast = info.ipi_spec_dst.s_addr == info.ipi_addr.s_addr ||
                            info.ipi_spec_dst.s_addr == INADDR_ANY;
      datagram.destination =
          to_socket_address(sockaddr_in{.sin_family = AF_INET, .sin_addr = info.ipi_addr});
    } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
      const auto info = copy_object<in6_pktinfo>(CMSG_DATA(control));
      packet_interface_index = static_cast<int>(info.ipi6_ifindex);
      datagram.is_unicast = !IN6_IS_ADDR_MULTICAST(&info.ipi6_addr);
      datagram.destination = to_socket_address(sockaddr_in6{
          .sin6_family = AF_INET6,
          .sin6_addr = info.ipi6_addr,
          .sin6_scope_id = IN6_IS_ADDR_LINKLOCAL(&info.ipi6_addr) ? info.ipi6_ifindex : 0});
    }
  }
  if (datagram.hardware_time) {
    datagram.hardware_time->interface_index =
        physical_interface_index != 0 ? physical_interface_index : packet_interface_index;
  }
}

template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* const position = static_cast<std::uint8_t*>(header.msg_control) + header.msg_controllen;
  const cmsghdr control{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(position, &control, sizeof control);
  std::memcpy(position + CMSG_LEN(0), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

void append_source_address(msghdr& header, const SocketAddress& source) {
  if (source.get_family() == AF_INET) {
    const auto address = copy_object<sockaddr_in>(source.get_native());
    append_control_message(header, IPPROTO_IP, IP_PKTINFO,
                           in_pktinfo{.ipi_spec_dst = address.sin_addr});
  } else {
    const auto address = copy_object<sockaddr_in6>(source.get_native());
    append_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO,
                           in6_pktinfo{address.sin6_addr, address.sin6_scope_id});
  }
}

/// A connected socket reports an earlier ICMP error once, in place of the requested operation.
template <typename SystemCall>
std::size_t transfer_with_retry(const SystemCall& transfer_messages) {
  int message_count = transfer_messages();
  if (message_count < 0 && errno != EAGAIN) {
    message_count = transfer_messages();
  }
  return std::max(message_count, 0);
}

}  // namespace

ReceiveBatch::ReceiveBatch(std::size_t capacity)
    : buffers_(capacity), headers_(capacity), datagrams_(capacity) {
  for (std::size_t index = 0; index < capacity; ++index) {
    reset_header(index);
  }
}

std::span<const ReceivedDatagram> ReceiveBatch::receive_datagrams(const UdpSocket& socket) {
  return receive_messages(socket, 0);
}

std::span<const ReceivedDatagram> ReceiveBatch::receive_transmit_timestamps(
    const UdpSocket& socket) {
  return receive_messages(socket, MSG_ERRQUEUE);
}

std::span<const ReceivedDatagram> ReceiveBatch::receive_messages(const UdpSocket& socket,
                                                                 int flags) {
  const std::size_t message_count = transfer_with_retry([&] {
    return recvmmsg(socket.get_descriptor(), headers_.data(),
                    static_cast<unsigned>(headers_.size()), flags, nullptr);
  });
  for (std::size_t index = 0; index < message_count; ++index) {
    msghdr& header = headers_[index].msg_hdr;
    const bool is_truncated = (header.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) != 0;
    datagrams_[index].bytes = {buffers_[index].payload.data(),
                               is_truncated ? 0 : headers_[index].msg_len};
    header.msg_controllen = is_truncated ? 0 : header.msg_controllen;
    parse_control_messages(header, datagrams_[index]);
    reset_header(index);
  }
  return {datagrams_.data(), message_count};
}

void ReceiveBatch::reset_header(std::size_t index) {
  Buffer& buffer = buffers_[index];
  buffer.vector = {buffer.payload.data(), buffer.payload.size()};
  headers_[index].msg_hdr = {.msg_name = datagrams_[index].sender.get_mutable_native(),
                             .msg_namelen = sizeof(SocketAddress),
                             .msg_iov = &buffer.vector,
                             .msg_iovlen = 1,
                             .msg_control = buffer.control.data(),
                             .msg_controllen = buffer.control.size()};
}

SendBatch::SendBatch(std::size_t capacity) : buffers_(capacity), headers_(capacity) {}

void SendBatch::add_datagram(ByteView bytes, const SocketAddress& peer_address,
                             const SendOptions& options) {
  static_assert(sizeof(Buffer::control) >=
                CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(std::uint32_t)));
  assert(!is_full() && bytes.size() <= kMaxDatagramSize);
  Buffer& buffer = buffers_[size_];
  std::ranges::copy(bytes, buffer.payload.begin());
  buffer.vector = {buffer.payload.data(), bytes.size()};
  buffer.peer_address = peer_address;
  msghdr& header = headers_[size_++].msg_hdr;
  header = {.msg_name = buffer.peer_address.get_mutable_native(),
            .msg_namelen = peer_address.get_native_size(),
            .msg_iov = &buffer.vector,
            .msg_iovlen = 1,
            .msg_control = buffer.control.data()};
  if (options.source) {
    append_source_address(header, *options.source);
  }
  if (options.request_timestamp) {
    // A bond, a mirror or a queue can copy the packet, and the copy can leave before the driver
    // timestamps the original. See journal/bug-duplicated-request-timestamp.md.
    std::uint32_t flags = SOF_TIMESTAMPING_TX_SCHED;
    if (options.request_hardware_timestamp) {
      flags |= SOF_TIMESTAMPING_TX_HARDWARE;
    }
    append_control_message(header, SOL_SOCKET, SO_TIMESTAMPING, flags);
  }
}

std::size_t SendBatch::send_datagrams(const UdpSocket& socket) {
  std::size_t failure_count = 0;
  for (std::size_t index = 0; index < size_;) {
    const std::size_t sent_count = transfer_with_retry([&] {
      return sendmmsg(socket.get_descriptor(), &headers_[index],
                      static_cast<unsigned>(size_ - index), 0);
    });
    failure_count += sent_count == 0 ? 1 : 0;
    index += std::max<std::size_t>(sent_count, 1);
  }
  size_ = 0;
  return failure_count;
}

}  // namespace curlew
