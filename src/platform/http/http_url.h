#pragma once

#include "platform/http/http_credentials.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// Checks a URL that a user gave. It must be an http or https URL without a user, a password, a
/// query or a fragment, and https if `credentials` has a secret. The error does not quote it.
[[nodiscard]] Result<> check_http_url(const std::string& url, const HttpCredentials& credentials);

/// Percent-encodes everything but letters, digits and "-._~".
[[nodiscard]] std::string escape_url_text(std::string_view text);

/// Returns std::nullopt if `url` is invalid or has a numeric address.
[[nodiscard]] std::optional<HostAndPort> find_server_name(const std::string& url);

}  // namespace curlew
