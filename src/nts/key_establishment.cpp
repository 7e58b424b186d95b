#include "nts/key_establishment.h"

#include <fcntl.h>

#include <algorithm>
#include <iterator>

#include "ntp/packet.h"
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
/// With its default settings, the resolver spends 5 s on each name server that is down, twice.
constexpr Duration kRedirectLookupTimeout = std::chrono::seconds{35};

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

Result<std::vector<SocketAddress>> resolve_redirect(const HostAndPort& name) {
  const auto addresses = call_until(std::chrono::steady_clock::now() + kRedirectLookupTimeout,
                                    [name] { return resolve_addresses(name); });
  if (!addresses) {
    return make_failure("cannot resolve {}: {}", name.host, addresses.error().message);
  }
  return *addresses;
}

/// Sets `ntp_address` and `ntp_aliases` of `session`.
Result<> select_ntp_address(const KeyResponse& response, const SocketAddress& configured_address,
                            std::uint16_t key_port, NtsSession& session) {
  SocketAddress& address = session.ntp_address = configured_address;
  // NTPsec's configuration has the key port in the address.
  address.set_port(
      response.ntp_port.value_or(address.get_port() == key_port ? kNtpPort : address.get_port()));
  std::vector candidates{address};
  if (response.ntp_host) {
    session.ntp_host = *response.ntp_host;
    CURLEW_ASSIGN_OR_RETURN(candidates, resolve_redirect({*response.ntp_host, address.get_port()}));
  }
  if (std::ranges::count(candidates, address) == 0) {
    // The key server's address family is known to have a route.
    const auto match =
        std::ranges::find(candidates, address.get_family(), &SocketAddress::get_family);
    address = match != candidates.end() ? *match : candidates.front();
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
  TlsConnection connection(std::chrono::steady_clock::now() + timeout);
  CURLEW_RETURN_IF_ERROR(connection.connect_to_server(settings));
  CURLEW_ASSIGN_OR_RETURN(const KeyResponse response, request_cookies(connection));
  NtsSession session{.cookies = response.cookies};
  CURLEW_RETURN_IF_ERROR(
      derive_key(connection, KeyDirection::kClientToServer, session.request_key));
  CURLEW_RETURN_IF_ERROR(derive_key(connection, KeyDirection::kServerToClient, session.reply_key));
  CURLEW_ASSIGN_OR_RETURN(session.validity, connection.get_validity());
  connection.send_close_notification();
  CURLEW_RETURN_IF_ERROR(
      select_ntp_address(response, ntp_address, settings.address.get_port(), session));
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
    const bool may_be_key_port = settings.key_port == kNtsKeyPort &&
                                 ntp_address.get_port() != kNtpPort &&
                                 ntp_address.get_port() != kNtsKeyPort;
    return make_failure("NTS key establishment with {}: {}{}", tls_settings.address.to_string(),
                        session.error().message,
                        may_be_key_port
                            ? "; the port in address is for NTP, and nts_port sets the key server's"
                            : "");
  }
  return session;
}

}  // namespace curlew
