#include "nts/tls_connection.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>

#include <algorithm>
#include <ctime>

namespace curlew {
namespace {

template <typename Object, auto kFree>
using OpenSslPointer = std::unique_ptr<Object, decltype([](Object* object) { kFree(object); })>;

tl::unexpected<Error> make_tls_failure() {
  const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
  return make_failure("TLS: {}", reason != nullptr ? reason : "unknown error");
}

Result<> add_certificates(std::string_view text, X509_STORE* store) {
  ERR_clear_error();
  const OpenSslPointer<BIO, BIO_free> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  std::size_t certificate_count = 0;
  // An empty passphrase keeps OpenSSL from prompting for one.
  std::string passphrase;
  while (const OpenSslPointer<X509, X509_free> certificate{
      PEM_read_bio_X509_AUX(input.get(), nullptr, nullptr, passphrase.data())}) {
    if (X509_STORE_add_cert(store, certificate.get()) != 1) {
      return make_tls_failure();
    }
    ++certificate_count;
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return make_input_error("certificate {} is malformed", certificate_count + 1);
  }
  if (certificate_count == 0) {
    return make_input_error("found no certificate in PEM format");
  }
  return {};
}

/// The chain is verified for the year 1970, so only this error concerns the time. Of several
/// issuers that are not yet valid, OpenSSL selects the one that expires last.
int ignore_validity_period(int is_verified, X509_STORE_CTX* context) {
  if (X509_STORE_CTX_get_error(context) != X509_V_ERR_CERT_NOT_YET_VALID) {
    return is_verified;
  }
  X509_STORE_CTX_set_error(context, X509_V_OK);
  return 1;
}

Result<> configure_context(const TlsClientSettings& settings, SSL_CTX* context) {
  Bytes protocols{static_cast<std::uint8_t>(settings.protocol.size())};
  ByteWriter(protocols).write_bytes(view_as_bytes(settings.protocol));
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_alpn_protos(context, protocols.data(), static_cast<unsigned>(protocols.size())) !=
          0) {
    return make_tls_failure();
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, ignore_validity_period);
  X509_VERIFY_PARAM* const parameters = SSL_CTX_get0_param(context);
  X509_VERIFY_PARAM_set_time(parameters, 0);
  // An intermediate certificate or the server's own may be the trusted one.
  X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_PARTIAL_CHAIN);
  if (!settings.trusted_certificates.empty()) {
    return add_certificates(settings.trusted_certificates, SSL_CTX_get_cert_store(context));
  }
  return SSL_CTX_set_default_verify_paths(context) == 1 ? Result<>{} : make_tls_failure();
}

bool require_server_name(std::string_view server_name, SSL* connection) {
  if (const auto address = parse_socket_address(server_name, 0)) {
    const ByteView ip_bytes = address->get_ip_bytes();
    return X509_VERIFY_PARAM_set1_ip(SSL_get0_param(connection), ip_bytes.data(),
                                     ip_bytes.size()) == 1;
  }
  server_name.remove_suffix(server_name.ends_with('.') ? 1 : 0);
  std::string name(server_name);
  SSL_set_hostflags(connection, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  // An empty name would turn the check off.
  return !name.empty() && SSL_set1_host(connection, name.c_str()) == 1 &&
         SSL_ctrl(connection, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name,
                  name.data()) == 1;
}

/// Limits the result to the range of NTP timestamps, because certificates may end in the year 9999.
Result<UnixTime> convert_certificate_time(const ASN1_TIME* time) {
  std::tm fields{};
  if (ASN1_TIME_to_tm(time, &fields) != 1) {
    return make_failure("a certificate has an invalid validity period");
  }
  return UnixTime(std::chrono::seconds(std::clamp<std::time_t>(::timegm(&fields), 0, UINT32_MAX)));
}

Result<CertificateValidity> get_chain_validity(const STACK_OF(X509) * chain) {
  if (sk_X509_num(chain) <= 0) {
    return make_failure("the server sent no certificate");
  }
  CertificateValidity validity{UnixTime::min(), UnixTime::max()};
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    const X509* const certificate = sk_X509_value(chain, index);
    CURLEW_ASSIGN_OR_RETURN(const UnixTime not_before,
                            convert_certificate_time(X509_get0_notBefore(certificate)));
    CURLEW_ASSIGN_OR_RETURN(const UnixTime not_after,
                            convert_certificate_time(X509_get0_notAfter(certificate)));
    validity = {std::max(validity.not_before, not_before), std::min(validity.not_after, not_after)};
  }
  return validity;
}

/// Returns the validity of a chain that makes the server's certificate trusted at `time`.
Result<CertificateValidity> verify_chain_at(SSL* connection, UnixTime time) {
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  if (!context ||
      X509_STORE_CTX_init(context.get(), SSL_CTX_get_cert_store(SSL_get_SSL_CTX(connection)),
                          SSL_get0_peer_certificate(connection),
                          SSL_get_peer_cert_chain(connection)) != 1 ||
      X509_STORE_CTX_set_default(context.get(), "ssl_server") != 1) {
    return make_tls_failure();
  }
  X509_VERIFY_PARAM* const parameters = X509_STORE_CTX_get0_param(context.get());
  X509_VERIFY_PARAM_set_auth_level(parameters, SSL_get_security_level(connection));
  if (X509_VERIFY_PARAM_set1(parameters, SSL_get0_param(connection)) != 1) {
    return make_tls_failure();
  }
  X509_VERIFY_PARAM_set_time(parameters, time.time_since_epoch() / std::chrono::seconds{1});
  if (X509_verify_cert(context.get()) != 1) {
    return make_failure("no chain is valid at that time");
  }
  return get_chain_validity(X509_STORE_CTX_get0_chain(context.get()));
}

}  // namespace

Result<> check_certificate_list(std::string_view text) {
  const OpenSslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  return store ? add_certificates(text, store.get()) : make_tls_failure();
}

TlsConnection::TlsConnection(SteadyTime deadline)
    : deadline_(deadline), connection_(nullptr, SSL_free) {}

Result<> TlsConnection::connect_to_server(const TlsClientSettings& settings) {
  CURLEW_RETURN_IF_ERROR(connect_socket(settings));
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  CURLEW_RETURN_IF_ERROR(configure_context(settings, context.get()));
  connection_.reset(SSL_new(context.get()));
  SSL* const connection = connection_.get();
  if (connection == nullptr || SSL_set_fd(connection, socket_.get()) != 1 ||
      !require_server_name(settings.server_name, connection)) {
    return make_tls_failure();
  }
  const Result<> handshake = complete_operation([&] { return SSL_connect(connection); });
  if (const long result = SSL_get_verify_result(connection); result != X509_V_OK) {
    return make_failure("invalid certificate for {}: {}", settings.server_name,
                        X509_verify_cert_error_string(result));
  }
  CURLEW_RETURN_IF_ERROR(handshake);
  const std::uint8_t* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(connection, &protocol, &protocol_size);
  if (view_as_text({protocol, protocol_size}) != settings.protocol) {
    return make_failure("the server does not offer the ALPN protocol {}", settings.protocol);
  }
  return {};
}

Result<> TlsConnection::send_bytes(ByteView bytes) {
  return complete_operation(
      [&] { return SSL_write(connection_.get(), bytes.data(), static_cast<int>(bytes.size())); });
}

Result<> TlsConnection::receive_bytes(Bytes& bytes) {
  std::array<std::uint8_t, 4096> buffer{};
  std::size_t size = 0;
  CURLEW_RETURN_IF_ERROR(complete_operation(
      [&] { return SSL_read_ex(connection_.get(), buffer.data(), buffer.size(), &size); }));
  ByteWriter(bytes).write_bytes({buffer.data(), size});
  return {};
}

void TlsConnection::send_close_notification() { SSL_shutdown(connection_.get()); }

Result<> TlsConnection::export_key(std::string_view label, ByteView context,
                                   std::span<std::uint8_t> key) const {
  if (SSL_export_keying_material(connection_.get(), key.data(), key.size(), label.data(),
                                 label.size(), context.data(), context.size(), 1) != 1) {
    return make_tls_failure();
  }
  return {};
}

Result<CertificateValidity> TlsConnection::get_validity() const {
  CURLEW_ASSIGN_OR_RETURN(CertificateValidity validity,
                          get_chain_validity(SSL_get0_verified_chain(connection_.get())));
  // The handshake selects the issuers that expire last. Earlier issues may cover the time before.
  // OpenSSL excludes the last second of a period, so an adjacent one is found 2 s earlier.
  while (const auto earlier =
             verify_chain_at(connection_.get(), validity.not_before - std::chrono::seconds{2})) {
    if (earlier->not_before >= validity.not_before) {
      break;
    }
    validity = {earlier->not_before, std::max(validity.not_after, earlier->not_after)};
  }
  return validity;
}

Result<> TlsConnection::connect_socket(const TlsClientSettings& settings) {
  const SocketAddress& address = settings.address;
  socket_ =
      FileDescriptor(::socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket_.is_open()) {
    return make_errno_failure("cannot create a socket");
  }
  if (const auto& source = settings.source_address;
      source && ::bind(socket_.get(), source->get_native(), source->get_native_size()) != 0) {
    return make_errno_failure("cannot bind to {}", source->to_string());
  }
  if (::connect(socket_.get(), address.get_native(), address.get_native_size()) != 0 &&
      errno != EINPROGRESS) {
    return make_errno_failure("cannot connect");
  }
  CURLEW_RETURN_IF_ERROR(wait_for_socket(POLLOUT));
  int error_number = 0;
  socklen_t size = sizeof error_number;
  ::getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  errno = error_number;
  return error_number == 0 ? Result<>{} : make_errno_failure("cannot connect");
}

Result<> TlsConnection::wait_for_socket(short events) const {
  while (true) {
    const auto timeout =
        std::chrono::ceil<std::chrono::milliseconds>(deadline_ - std::chrono::steady_clock::now());
    if (timeout.count() <= 0) {
      return make_failure("timed out");
    }
    pollfd entry{socket_.get(), events};
    const int ready_count = ::poll(&entry, 1, static_cast<int>(timeout.count()));
    if (ready_count > 0) {
      return {};
    }
    if (ready_count < 0 && errno != EINTR) {
      return make_errno_failure("poll");
    }
  }
}

Result<> TlsConnection::complete_operation(const std::function<int()>& operation) const {
  while (true) {
    ERR_clear_error();
    const int result = operation();
    switch (SSL_get_error(connection_.get(), result)) {
      case SSL_ERROR_NONE:
        return {};
      case SSL_ERROR_WANT_READ:
        CURLEW_RETURN_IF_ERROR(wait_for_socket(POLLIN));
        break;
      case SSL_ERROR_WANT_WRITE:
        CURLEW_RETURN_IF_ERROR(wait_for_socket(POLLOUT));
        break;
      case SSL_ERROR_SSL:
        return make_tls_failure();
      default:
        return make_failure("the server closed the connection");
    }
  }
}

}  // namespace curlew
