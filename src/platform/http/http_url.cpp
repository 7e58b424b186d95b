#include "platform/http/http_url.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/text.h"

namespace curlew {
namespace {

constexpr std::string_view kSchemeSeparator = "://";

bool is_space_or_control(char character) {
  return character == ' ' || is_control_character(character);
}

void append_percent_encoded(std::string_view input, auto is_literal, std::string& text) {
  for (const char character : input) {
    if (is_literal(character)) {
      text += character;
    } else {
      text += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
}

}  // namespace

std::string_view get_url_origin(std::string_view url) {
  const std::size_t scheme_size = url.find(kSchemeSeparator);
  return scheme_size == std::string_view::npos
             ? url
             : url.substr(0, url.find('/', scheme_size + kSchemeSeparator.size()));
}

Result<HttpOrigin> parse_http_origin(std::string_view url) {
  const std::string_view origin = get_url_origin(url);
  const std::string lower_origin = to_lower_case(origin);
  const bool is_https = lower_origin.starts_with("https://");
  if (!is_https && !lower_origin.starts_with("http://")) {
    return make_input_error("a URL must start with http:// or https://");
  }
  std::string authority(origin.substr(origin.find(kSchemeSeparator) + kSchemeSeparator.size()));
  if (authority.find('@') != std::string::npos) {
    return make_input_error("a URL must not have a user or a password: put them in a file");
  }
  if (url.find_first_of("?#") != std::string_view::npos) {
    return make_input_error("a URL must not have a query or a fragment");
  }
  if (std::ranges::any_of(url, is_space_or_control)) {
    return make_input_error("invalid URL: it has a space or a control character");
  }
  if (authority.ends_with(':')) {
    authority.pop_back();
  }
  const bool has_brackets = authority.starts_with('[');
  auto name = parse_host_and_port(authority, is_https ? 443 : 80);
  if (!name || has_brackets != (name->host.find(':') != std::string::npos)) {
    return make_input_error(
        "invalid URL: expected HOST, HOST:PORT or [IPV6]:PORT, with a port of at most 65535");
  }
  // The zone of an IPv6 address follows an encoded percent sign, and is not sent to the server.
  if (const std::size_t zone = name->host.find('%'); has_brackets && zone != std::string::npos) {
    authority.erase(zone + 1, name->host.size() - zone);
    if (name->host.compare(zone, 3, "%25") == 0) {
      name->host.erase(zone + 1, 2);
    }
  }
  return HttpOrigin{is_https, std::move(*name), std::move(authority)};
}

void append_request_target(std::string_view url, std::string& text) {
  const std::string_view path = url.substr(get_url_origin(url).size());
  append_percent_encoded(
      path.empty() ? "/" : path,
      [](char character) {
        return !is_space_or_control(character) && static_cast<unsigned char>(character) < 0x80;
      },
      text);
}

Result<> check_http_url(const std::string& url, const HttpCredentials& credentials) {
  CURLEW_ASSIGN_OR_RETURN(const HttpOrigin origin, parse_http_origin(url));
  if (credentials.has_secret() && !origin.is_https) {
    return make_input_error("a password or a token needs an https URL");
  }
  return {};
}

std::string escape_url_text(std::string_view text) {
  std::string escaped;
  escaped.reserve(text.size());
  append_percent_encoded(
      text,
      [](char character) {
        return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
               (character >= '0' && character <= '9') ||
               std::string_view("-._~").find(character) != std::string_view::npos;
      },
      escaped);
  return escaped;
}

}  // namespace curlew
