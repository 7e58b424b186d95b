#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "nts/session.h"
#include "platform/worker.h"

namespace curlew {

struct TlsClientSettings {
  SocketAddress address;
  std::optional<SocketAddress> source_address;
  /// The DNS name or IP address that the certificate must have.
  std::string_view server_name;
  /// PEM text. Empty selects the system's certificate store.
  std::string_view trusted_certificates;
  /// The server must select this ALPN protocol.
  std::string_view protocol;
};

/// Fails unless `text` is PEM with at least one certificate.
[[nodiscard]] Result<> check_certificate_list(std::string_view text);

/// The client side of a TLS 1.3 connection. Each call blocks, at most until the deadline.
class TlsConnection {
 public:
  explicit TlsConnection(SteadyTime deadline);

  /// Accepts a certificate whatever its validity period is; see get_validity().
  [[nodiscard]] Result<> connect_to_server(const TlsClientSettings& settings);

  [[nodiscard]] Result<> send_bytes(ByteView bytes);
  /// Appends at least one byte to `bytes`.
  [[nodiscard]] Result<> receive_bytes(Bytes& bytes);
  /// Does not wait for the server's answer.
  void send_close_notification();

  /// RFC 8446, section 7.5.
  [[nodiscard]] Result<> export_key(std::string_view label, ByteView context,
                                    std::span<std::uint8_t> key) const;
  [[nodiscard]] Result<CertificateValidity> get_validity() const;

 private:
  [[nodiscard]] Result<> connect_socket(const TlsClientSettings& settings);
  [[nodiscard]] Result<> wait_for_socket(short events) const;
  /// Repeats an OpenSSL call until it returns a positive value.
  [[nodiscard]] Result<> complete_operation(const std::function<int()>& operation) const;

  SteadyTime deadline_;
  FileDescriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> connection_;
};

}  // namespace curlew
