#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace curlew {

struct HostAndPort {
  std::string host;
  std::uint16_t port = 0;
};

/// Splits "HOST", "HOST:PORT", "IPV6", "[IPV6]" or "[IPV6]:PORT". Port 0 is valid.
[[nodiscard]] Result<HostAndPort> parse_host_and_port(std::string_view text,
                                                      std::uint16_t default_port);

/// An IPv4 or IPv6 address and port. The default value has the family AF_UNSPEC.
class SocketAddress {
 public:
  /// Returns std::nullopt for other address families.
  [[nodiscard]] static std::optional<SocketAddress> from_native(const sockaddr* address,
                                                                socklen_t size);

  [[nodiscard]] int get_family() const { return storage_.ipv6.sin6_family; }
  [[nodiscard]] std::uint16_t get_port() const { return ntohs(storage_.ipv6.sin6_port); }
  void set_port(std::uint16_t port) { storage_.ipv6.sin6_port = htons(port); }

  /// Returns the 4 or 16 bytes of the IP address, in network order.
  [[nodiscard]] std::span<const std::uint8_t> get_ip_bytes() const {
    if (get_family() == AF_INET) {
      return {reinterpret_cast<const std::uint8_t*>(&storage_.ipv4.sin_addr), sizeof(in_addr)};
    }
    return storage_.ipv6.sin6_addr.s6_addr;
  }

  [[nodiscard]] bool is_loopback() const {
    return get_family() == AF_INET ? get_ip_bytes().front() == IN_LOOPBACKNET
                                   : IN6_IS_ADDR_LOOPBACK(&storage_.ipv6.sin6_addr);
  }

  /// Returns whether the address is 0.0.0.0 or ::.
  [[nodiscard]] bool is_wildcard() const;

  [[nodiscard]] bool is_multicast() const {
    return get_family() == AF_INET ? get_ip_bytes()[0] >> 4 == 0xE : get_ip_bytes()[0] == 0xFF;
  }

  [[nodiscard]] const sockaddr* get_native() const {
    return reinterpret_cast<const sockaddr*>(&storage_);
  }
  [[nodiscard]] socklen_t get_native_size() const {
    return get_family() == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
  }
  /// For system calls that write an address of up to sizeof(SocketAddress) bytes.
  [[nodiscard]] sockaddr* get_mutable_native() { return reinterpret_cast<sockaddr*>(&storage_); }

  /// Returns "192.0.2.1:123" or "[2001:db8::1]:123".
  [[nodiscard]] std::string to_string() const;

  bool operator==(const SocketAddress& other) const;

 private:
  // The family and the port are a common initial sequence of the two members.
  union Storage {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
  };

  Storage storage_{};
};

/// Parses a numeric address in a form of parse_host_and_port(). Never queries a resolver. An
/// IPv4-mapped IPv6 address becomes the IPv4 address.
[[nodiscard]] Result<SocketAddress> parse_socket_address(std::string_view text,
                                                         std::uint16_t default_port);

/// Returns one or more distinct addresses, in the system resolver's order of preference. May block.
[[nodiscard]] Result<std::vector<SocketAddress>> resolve_addresses(const HostAndPort& name);

/// Returns the addresses of the name that `address` maps back to, with the port of `address`, or
/// none if a lookup fails. May block, except for ::1, whose name is always localhost.
[[nodiscard]] std::vector<SocketAddress> resolve_aliases(const SocketAddress& address);

}  // namespace curlew
