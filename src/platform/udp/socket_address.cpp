#include "platform/udp/socket_address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <cstring>
#include "common/text.h"

namespace curlew {
namespace {

Result<std::vector<SocketAddress>> look_up_addresses(const HostAndPort& name, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_DGRAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(name.host.c_str(), nullptr, &hints, &entries); error != 0) {
    return make_failure("cannot resolve {}: {}", name.host, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    if (auto address = SocketAddress::from_native(entry->ai_addr, entry->ai_addrlen)) {
      address->set_port(name.port);
      // A hosts file gives an address once for each line that has it.
      if (std::ranges::find(addresses, *address) == addresses.end()) {
        addresses.push_back(*address);
      }
    }
  }
  freeaddrinfo(entries);
  if (addresses.empty()) {
    return make_failure("{} has no IPv4 or IPv6 address", name.host);
  }
  return addresses;
}

/// getaddrinfo() would read 010.0.0.1 as 8.0.0.1, 1.2.3 as 1.2.0.3, and 123 or 0x7b as 0.0.0.123.
/// It would take 1.2.3.256 for a name, although no top-level domain is a number.
bool is_nonstandard_ipv4_address(const std::string& host) {
  in_addr address{};
  return ::inet_pton(AF_INET, host.c_str(), &address) != 1 &&
         (::inet_aton(host.c_str(), &address) != 0 ||
          host.find_first_not_of("0123456789.") == std::string::npos);
}

}  // namespace

Result<HostAndPort> parse_host_and_port(std::string_view text, std::uint16_t default_port) {
  std::string_view host = text;
  std::string_view suffix;
  if (text.starts_with('[')) {
    const std::size_t bracket_index = text.find(']');
    if (bracket_index == std::string_view::npos) {
      return make_input_error("address \"{}\" has no closing bracket", text);
    }
    host = text.substr(1, bracket_index - 1);
    suffix = text.substr(bracket_index + 1);
  } else if (text.find(':') == text.rfind(':')) {
    host = text.substr(0, text.find(':'));
    suffix = text.substr(host.size());
  }
  if (host.empty() ||
      host.find_first_of(std::string_view(" \t\r\n,/[]\0", 9)) != std::string_view::npos) {
    return make_input_error("address \"{}\" must have the form HOST, HOST:PORT or [IPV6]:PORT",
                            text);
  }

  if (is_nonstandard_ipv4_address(std::string(host))) {
    return make_input_error(
        "address \"{}\" must have four decimal numbers from 0 to 255, without leading zeros", text);
  }

  const std::optional<std::uint16_t> port =
      suffix.empty() ? default_port : parse_integer<std::uint16_t>(suffix.substr(1));
  if (!port || (!suffix.empty() && suffix.front() != ':')) {
    return make_input_error("port of address \"{}\" must be an integer of at most 65535", text);
  }
  return HostAndPort{std::string(host), *port};
}

std::optional<SocketAddress> SocketAddress::from_native(const sockaddr* address, socklen_t size) {
  const bool is_ipv4 = address->sa_family == AF_INET && size >= sizeof(sockaddr_in);
  const bool is_ipv6 = address->sa_family == AF_INET6 && size >= sizeof(sockaddr_in6);
  if (!is_ipv4 && !is_ipv6) {
    return std::nullopt;
  }
  SocketAddress result;
  std::memcpy(&result.storage_, address, is_ipv4 ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
  // One server must compare equal under both spellings.
  if (const sockaddr_in6 ipv6 = result.storage_.ipv6;
      is_ipv6 && IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) {
    result.storage_.ipv4 = {.sin_family = AF_INET,
                            .sin_port = ipv6.sin6_port,
                            .sin_addr = {ipv6.sin6_addr.s6_addr32[3]}};
  } else if (is_ipv6 && !IN6_IS_ADDR_LINKLOCAL(&ipv6.sin6_addr)) {
    // The kernel ignores the zone of a unicast address that is not link-local.
    result.storage_.ipv6.sin6_scope_id = 0;
  }
  return result;
}

bool SocketAddress::is_wildcard() const {
  return get_family() == AF_INET ? storage_.ipv4.sin_addr.s_addr == INADDR_ANY
                                 : IN6_IS_ADDR_UNSPECIFIED(&storage_.ipv6.sin6_addr);
}

std::string SocketAddress::to_string() const {
  std::array<char, NI_MAXHOST> host{};
  if (getnameinfo(get_native(), get_native_size(), host.data(), host.size(), nullptr, 0,
                  NI_NUMERICHOST) != 0) {
    return "unspecified";
  }
  return get_family() == AF_INET ? fmt::format("{}:{}", host.data(), get_port())
                                 : fmt::format("[{}]:{}", host.data(), get_port());
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  if (get_family() != other.get_family() || get_port() != other.get_port()) {
    return false;
  }
  if (get_family() == AF_INET) {
    return storage_.ipv4.sin_addr.s_addr == other.storage_.ipv4.sin_addr.s_addr;
  }
  return IN6_ARE_ADDR_EQUAL(&storage_.ipv6.sin6_addr, &other.storage_.ipv6.sin6_addr) &&
         storage_.ipv6.sin6_scope_id == other.storage_.ipv6.sin6_scope_id;
}

Result<SocketAddress> parse_socket_address(std::string_view text, std::uint16_t default_port) {
  CURLEW_ASSIGN_OR_RETURN(const HostAndPort parts, parse_host_and_port(text, default_port));
  const auto addresses = look_up_addresses(parts, AI_NUMERICHOST);
  if (!addresses) {
    return make_input_error("\"{}\" is not a numeric IPv4 or IPv6 address", parts.host);
  }
  return addresses->front();
}

Result<std::vector<SocketAddress>> resolve_addresses(const HostAndPort& name) {
  return look_up_addresses(name, 0);
}

std::vector<SocketAddress> resolve_aliases(const SocketAddress& address) {
  const std::uint16_t port = address.get_port();
  if (parse_socket_address("::1", port) == address) {
    return {address, parse_socket_address("127.0.0.1", port).value_or(address)};
  }
  std::array<char, NI_MAXHOST> host{};
  if (getnameinfo(address.get_native(), address.get_native_size(), host.data(), host.size(),
                  nullptr, 0, NI_NAMEREQD) != 0) {
    return {};
  }
  return resolve_addresses({host.data(), port}).value_or(std::vector<SocketAddress>());
}

}  // namespace curlew
