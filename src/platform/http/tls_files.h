#pragma once

#include <openssl/types.h>

#include "platform/http/http_credentials.h"

// The authorities and the client certificate are parsed once for the process, and again when one of
// their files changes. The versions, ciphers and groups stay those of the system's policy.

namespace curlew {

/// Makes an invalid file an input error, and not a failure of every server. Thread-safe.
[[nodiscard]] Result<> check_tls_files(const HttpCredentials& credentials);

/// Gives the current files to the context of a new connection. Thread-safe.
[[nodiscard]] Result<> apply_tls_files(const HttpCredentials& credentials, SSL_CTX* target);

}  // namespace curlew
