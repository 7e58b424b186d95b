#pragma once

#include <string>
#include <string_view>

#include "platform/http/http_credentials.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// The part of a URL that identifies a server.
struct HttpOrigin {
  bool is_https = false;
  HostAndPort name;
  std::string authority;  ///< The value of the Host header.
};

/// Returns the part of `url` before its path.
[[nodiscard]] std::string_view get_url_origin(std::string_view url);

/// The error does not quote `url`, because any part of an invalid one may be a password.
[[nodiscard]] Result<HttpOrigin> parse_http_origin(std::string_view url);

/// Appends the path of `url` to a request line, and percent-encodes the bytes that are invalid
/// there.
void append_request_target(std::string_view url, std::string& text);

/// Checks a URL that a user gave. It must be an http or https URL without a user, a password, a
/// query or a fragment, and https if `credentials` has a secret. The error does not quote it.
[[nodiscard]] Result<> check_http_url(const std::string& url, const HttpCredentials& credentials);

/// Percent-encodes everything but letters, digits and "-._~".
[[nodiscard]] std::string escape_url_text(std::string_view text);

}  // namespace curlew
