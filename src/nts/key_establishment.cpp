#include "nts/key_establishment.h"

#include <fcntl.h>

#include <algorithm>
#include <iterator>

#include "nts/key_records.h"
#include "nts/network_order.h"
#include "nts/tls_connection.h"
#include "platform/deadline_call.h"

namespace curlew {
namespace {

// Debian's bundle of all public authorities has about 220 KB.
constexpr std::size_t kMaxCertificateFileSize = std::size_t{4} << 20;
// RFC 8915, section 4.
constexpr std::size_t kMaxResponseSize = 65536;
constexpr std::size_t kMaxNtpAliasCount = 63;
constexpr Duration kReverseLookupTimeout = std::chrono::seconds{2};

enum class KeyDirection : std::uint8_t { kClientToServer, kServerToClient };

Result<KeyResponse> request_cookies(TlsConnection& connection) {
  CURLEW_RETURN_IF_ERROR(connection.send_bytes(encode_key_request()));
  for (Bytes bytes; bytes.size() < kMaxResponseSize;) {
    CURLEW_RETURN_IF_ERROR(connection.receive_bytes(bytes));
    CURLEW_ASSIGN_OR_RETURN(std::optional<KeyResponse> response, decode_key_response(bytes));
    if (response) {
      return std::move(*response);
    }
  }
  return make_failure("the response exceeds {} bytes", kMaxResponseSize);
}

/// RFC 8915, section 5.1.
Result<> derive_key(const TlsConnection& connection, KeyDirection direction, NtsKey& key) {
  Bytes context;
  ByteWriter writer(context);
  write_network_uint16(writer, kNtsProtocolNtpv4);
  write_network_uint16(writer, kAeadAesSivCmac256);
  writer.write_number(static_cast<std::uint8_t>(direction));
  return connection.export_key("EXPORTER-network-time-security", context, key);
}

Result<std::vector<SocketAddress>> resolve_until(const HostAndPort& name, SteadyTime deadline) {
  const auto addresses = call_until(deadline, [name] { return resolve_addresses(name); });
  if (!addresses) {
    return make_failure("cannot resolve {}: {}", name.host, addresses.error().message);
  }
  return *addresses;
}

/// Returns the IPv4 addresses of the name that the IPv6 `address` maps back to.
std::vector<SocketAddress> find_ipv4_aliases(const SocketAddress& address, SteadyTime deadline) {
  std::vector<SocketAddress> aliases =
      call_until(std::min(deadline, std::chrono::steady_clock::now() + kReverseLookupTimeout),
                 [address] { return resolve_aliases(address); })
          .value_or(std::vector<SocketAddress>{});
  const bool is_confirmed = std::ranges::count(aliases, address) != 0;
  std::erase_if(aliases, [is_confirmed](const SocketAddress& alias) {
    return !is_confirmed || alias.get_family() != AF_INET;
  });
  return aliases;
}

/// Sets `ntp_address` and `ntp_aliases` of `session`.
Result<> select_ntp_address(const KeyResponse& response, const SocketAddress& configured_address,
                            SteadyTime deadline, NtsSession& session) {
  SocketAddress& address = session.ntp_address = configured_address;
  address.set_port(response.ntp_port.value_or(address.get_port()));
  std::vector candidates{address};
  if (response.ntp_host) {
    session.ntp_host = *response.ntp_host;
    CURLEW_ASSIGN_OR_RETURN(candidates,
                            resolve_until({*response.ntp_host, address.get_port()}, deadline));
  }
  if (std::ranges::count(candidates, address) == 0) {
    // The key server's address family is known to have a route.
    const auto match =
        std::ranges::find(candidates, address.get_family(), &SocketAddress::get_family);
    address = match != candidates.end() ? *match : candidates.front();
  }
  if (address != configured_address && candidates.size() == 1 && address.get_family() == AF_INET6) {
    candidates = find_ipv4_aliases(address, deadline);
  }
  std::erase(candidates, address);
  candidates.resize(std::min(candidates.size(), kMaxNtpAliasCount));
  std::ranges::transform(candidates, std::back_inserter(session.ntp_aliases),
                         &SocketAddress::to_string);
  std::ranges::sort(session.ntp_aliases);
  return {};
}

Result<NtsSession> run_key_establishment(const TlsClientSettings& settings,
                                         const SocketAddress& ntp_address, Duration timeout) {
  const SteadyTime deadline = std::chrono::steady_clock::now() + timeout;
  TlsConnection connection(deadline);
  CURLEW_RETURN_IF_ERROR(connection.connect_to_server(settings));
  CURLEW_ASSIGN_OR_RETURN(const KeyResponse response, request_cookies(connection));
  NtsSession session{.cookies = response.cookies};
  CURLEW_RETURN_IF_ERROR(
      derive_key(connection, KeyDirection::kClientToServer, session.request_key));
  CURLEW_RETURN_IF_ERROR(derive_key(connection, KeyDirection::kServerToClient, session.reply_key));
  CURLEW_ASSIGN_OR_RETURN(session.validity, connection.get_validity());
  connection.send_close_notification();
  CURLEW_RETURN_IF_ERROR(select_ntp_address(response, ntp_address, deadline, session));
  return session;
}

}  // namespace

Result<std::string> load_trusted_certificates(const std::filesystem::path& path) {
  const Result<Bytes> bytes =
      open_file(path, O_RDONLY | O_NONBLOCK).and_then([&](const FileDescriptor& file) {
        return read_prefix(file, kMaxCertificateFileSize + 1, path);
      });
  if (!bytes) {
    return make_input_error("{}", bytes.error().message);
  }
  if (bytes->size() > kMaxCertificateFileSize) {
    return make_input_error("{}: the limit is {} bytes", path.string(), kMaxCertificateFileSize);
  }
  std::string text(view_as_text(*bytes));
  if (const Result<> result = check_certificate_list(text); !result) {
    return make_input_error("{}: {}", path.string(), result.error().message);
  }
  return text;
}

Result<NtsSession> establish_keys(const NtsSettings& settings, const SocketAddress& ntp_address,
                                  Duration timeout) {
  TlsClientSettings tls_settings{.address = ntp_address,
                                 .source_address = settings.source_address,
                                 .server_name = settings.server_name,
                                 .trusted_certificates = settings.trusted_certificates,
                                 .protocol = "ntske/1"};
  tls_settings.address.set_port(settings.key_port);
  Result<NtsSession> session = run_key_establishment(tls_settings, ntp_address, timeout);
  if (!session) {
    return make_failure("NTS key establishment with {}: {}", tls_settings.address.to_string(),
                        session.error().message);
  }
  return session;
}

}  // namespace curlew
