#include "platform/http/http_url.h"

#include <curl/curl.h>

#include <memory>

#include "common/text.h"

namespace curlew {
namespace {

using ParsedUrl = std::unique_ptr<CURLU, void (*)(CURLU*)>;

}  // namespace

Result<> check_http_url(const std::string& url, const HttpCredentials& credentials) {
  const ParsedUrl parsed(::curl_url(), ::curl_url_cleanup);
  const auto has_part = [&parsed](CURLUPart part) {
    char* text = nullptr;
    const CURLUcode code = ::curl_url_get(parsed.get(), part, &text, 0);
    ::curl_free(text);
    return code == CURLUE_OK;
  };
  const bool is_https = to_lower_case(url).starts_with("https://");
  if (!is_https && !to_lower_case(url).starts_with("http://")) {
    return make_input_error("a URL must start with http:// or https://");
  }
  // An invalid URL is not quoted, because any part of it may be a password.
  if (const CURLUcode code = ::curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
      code != CURLUE_OK) {
    return make_input_error("invalid URL: {}", ::curl_url_strerror(code));
  }
  if (has_part(CURLUPART_USER) || has_part(CURLUPART_PASSWORD)) {
    return make_input_error("a URL must not have a user or a password: put them in a file");
  }
  if (url.find_first_of("?#") != std::string::npos) {
    return make_input_error("a URL must not have a query or a fragment");
  }
  if (credentials.has_secret() && !is_https) {
    return make_input_error("a password or a token needs an https URL");
  }
  return {};
}

std::string escape_url_text(std::string_view text) {
  if (text.empty()) {
    return "";
  }
  const std::unique_ptr<char, void (*)(void*)> escaped(
      ::curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), ::curl_free);
  if (!escaped) {
    throw std::bad_alloc();
  }
  return escaped.get();
}

std::optional<HostAndPort> find_server_name(const std::string& url) {
  const ParsedUrl parsed(::curl_url(), ::curl_url_cleanup);
  const auto get_part = [&parsed](CURLUPart part) {
    char* text = nullptr;
    ::curl_url_get(parsed.get(), part, &text, CURLU_DEFAULT_PORT);
    const std::unique_ptr<char, void (*)(void*)> owner(text, ::curl_free);
    return std::string(text != nullptr ? text : "");
  };
  ::curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
  HostAndPort name{get_part(CURLUPART_HOST),
                   parse_integer<std::uint16_t>(get_part(CURLUPART_PORT)).value_or(0)};
  return name.host.empty() || parse_socket_address(name.host, 0) ? std::nullopt
                                                                 : std::optional(std::move(name));
}

}  // namespace curlew
