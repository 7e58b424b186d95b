#pragma once

#include <array>

#include "platform/http/http_credentials.h"
#include "platform/tls/openssl_support.h"

namespace curlew {

using TlsSession = OpenSslPointer<SSL, SSL_free>;

/// The parsed authorities and client certificate, which all connections of a client share. The
/// protocol versions, the ciphers and the groups are those of the system's policy.
class TlsContext {
 public:
  explicit TlsContext(HttpCredentials credentials) : credentials_(std::move(credentials)) {}

  /// Reads the files again if one has changed. An invalid one is an input error.
  [[nodiscard]] Result<> load_files();

  /// Returns a client's session with the current files, which verifies that the server is `host`.
  [[nodiscard]] Result<TlsSession> create_session(std::string_view host);

 private:
  /// The inode, the size and the change time of each file.
  using FileVersions = std::array<std::array<std::int64_t, 4>, 3>;

  HttpCredentials credentials_;
  std::optional<FileVersions> versions_;
  Result<OpenSslPointer<SSL_CTX, SSL_CTX_free>> context_;
};

}  // namespace curlew
