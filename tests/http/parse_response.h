#pragma once

#include "platform/http/http_message.h"

namespace curlew {

/// Parses `text` in parts of `part_size` bytes, and then the end of the connection if the response
/// is incomplete. Returns "STATUS BODY", or the error's message.
[[nodiscard]] inline std::string parse_response(const HttpRequest& request, std::string_view text,
                                                std::size_t part_size) {
  HttpResponseParser parser(request);
  Result<> status;
  for (std::size_t offset = 0; status && !parser.is_complete(); offset += part_size) {
    status = offset < text.size() ? parser.parse_bytes(text.substr(offset, part_size))
                                  : parser.finish_input();
  }
  const auto response = status.and_then([&parser] { return parser.take_response(); });
  return response ? fmt::format("{} {}", response->status, response->body)
                  : response.error().message;
}

}  // namespace curlew
