#include "platform/http/http_message.h"

#include <fmt/compile.h>
#include <libdeflate.h>
#include <openssl/evp.h>

#include <algorithm>
#include <cstring>

#include "common/byte_stream.h"
#include "common/text.h"

namespace curlew {
namespace {

constexpr int kSwitchingProtocols = 101;
constexpr int kNoContent = 204;
constexpr int kPartialContent = 206;
constexpr int kNotModified = 304;

tl::unexpected<Error> make_syntax_error(std::string_view part) {
  return make_failure("the response has an invalid {}", part);
}

tl::unexpected<Error> make_body_size_error(std::size_t max_size) {
  return make_failure("the response exceeds {} bytes", max_size);
}

Result<std::string> decompress_gzip_body(std::string_view body, std::size_t max_size) {
  constexpr std::size_t kSizeFieldSize = 4;
  if (body.size() < kSizeFieldSize) {
    return make_syntax_error("gzip body");
  }
  const auto size =
      ByteReader(view_as_bytes(body).last(kSizeFieldSize)).read_number<std::uint32_t>();
  if (size > max_size) {
    return make_body_size_error(max_size);
  }
  const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)> decompressor(
      libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  std::string text(size, '\0');
  std::size_t used_size = 0;
  if (!decompressor ||
      libdeflate_gzip_decompress_ex(decompressor.get(), body.data(), body.size(), text.data(), size,
                                    &used_size, nullptr) != LIBDEFLATE_SUCCESS ||
      used_size != body.size()) {
    return make_syntax_error("gzip body");
  }
  return text;
}

}  // namespace

std::string format_authorization_header(const HttpCredentials& credentials) {
  if (!credentials.bearer_token.empty()) {
    return fmt::format("Authorization: Bearer {}\r\n", credentials.bearer_token);
  }
  if (credentials.user_and_password.empty()) {
    return "";
  }
  const ByteView secret = view_as_bytes(credentials.user_and_password);
  Bytes encoded((secret.size() + 2) / 3 * 4 + 1);
  encoded.resize(EVP_EncodeBlock(encoded.data(), secret.data(), static_cast<int>(secret.size())));
  return fmt::format("Authorization: Basic {}\r\n", view_as_text(encoded));
}

std::string format_http_request(const HttpRequest& request, std::string_view authority,
                                std::string_view headers) {
  constexpr std::size_t kUsualHeaderSize = 96;
  std::string text;
  text.reserve(request.url.size() + headers.size() + kUsualHeaderSize);
  text += request.form_body ? "POST " : "GET ";
  append_request_target(request.url, text);
  text.append(" HTTP/1.1\r\nHost: ")
      .append(authority)
      .append("\r\nAccept: */*\r\n")
      .append(headers);
  if (!request.range_destination.empty()) {
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("Range: bytes={}-{}\r\n"),
                   request.range_offset,
                   request.range_offset + request.range_destination.size() - 1);
  }
  if (request.accepts_compression) {
    text += "Accept-Encoding: gzip\r\n";
  }
  if (request.form_body) {
    text += fmt::format(
        "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: {}\r\n\r\n{}",
        request.form_body->size(), *request.form_body);
  } else {
    text += "\r\n";
  }
  return text;
}

bool HttpResponseParser::is_range_body() const {
  return status_ == kPartialContent && !request_.range_destination.empty();
}

tl::unexpected<Error> HttpResponseParser::make_range_error() const {
  return make_failure("the response with status {} is not the {} bytes from offset {}", status_,
                      request_.range_destination.size(), request_.range_offset);
}

std::span<char> HttpResponseParser::get_direct_buffer() const {
  if (state_ != State::kBody || !is_range_body()) {
    return {};
  }
  const std::span<std::byte> rest = request_.range_destination.subspan(range_size_);
  return {reinterpret_cast<char*>(rest.data()),
          std::min<std::uint64_t>(rest.size(), remaining_size_.value_or(rest.size()))};
}

Result<> HttpResponseParser::parse_bytes(std::string_view bytes) {
  has_started_ = has_started_ || !bytes.empty();
  while (!bytes.empty() && !is_complete()) {
    CURLEW_RETURN_IF_ERROR(state_ == State::kBody ? read_body(bytes) : read_line(bytes));
  }
  is_persistent_ = is_persistent_ && bytes.empty();
  return {};
}

Result<> HttpResponseParser::finish_input() {
  if (state_ != State::kBody || remaining_size_) {
    return make_failure("the server closed the connection {} its response",
                        has_started_ ? "within" : "before");
  }
  state_ = State::kComplete;
  return {};
}

Result<> HttpResponseParser::read_line(std::string_view& bytes) {
  const std::size_t end = bytes.find('\n');
  std::string_view line = bytes.substr(0, end);
  const std::size_t size = std::min(line.size() + 1, bytes.size());
  bytes.remove_prefix(size);
  header_size_ += size;
  if (header_size_ > kMaxHeaderSize) {
    return make_failure("the response's headers exceed {} bytes", kMaxHeaderSize);
  }
  if (end == std::string_view::npos) {
    partial_line_ += line;
    return {};
  }
  if (!partial_line_.empty()) {
    line = partial_line_ += line;
  }
  line.remove_suffix(line.ends_with('\r') ? 1 : 0);
  Result<> result = parse_line(line);
  partial_line_.clear();
  return result;
}

Result<> HttpResponseParser::parse_line(std::string_view line) {
  switch (state_) {
    case State::kStatusLine:
      return parse_status_line(line);
    case State::kHeaders:
      return line.empty() ? begin_body() : parse_header(line);
    case State::kChunkSize:
      remaining_size_ =
          parse_integer<std::uint64_t>(trim_whitespace(line.substr(0, line.find(';'))), 16);
      if (!remaining_size_) {
        return make_syntax_error("chunk size");
      }
      state_ = remaining_size_ == 0 ? State::kTrailers : State::kBody;
      return {};
    case State::kChunkEnd:
      state_ = State::kChunkSize;
      return line.empty() ? Result<>{} : make_syntax_error("chunk");
    default:
      state_ = line.empty() ? State::kComplete : State::kTrailers;
      return {};
  }
}

Result<> HttpResponseParser::parse_status_line(std::string_view line) {
  is_persistent_ = line.starts_with("HTTP/1.1 ");
  if (!is_persistent_ && !line.starts_with("HTTP/1.0 ")) {
    return make_failure("the response is not HTTP/1.0 or HTTP/1.1");
  }
  line.remove_prefix(line.find(' ') + 1);
  status_ = parse_integer<int>(line.substr(0, line.find(' '))).value_or(0);
  if (status_ < 100 || status_ > 999 || status_ == kSwitchingProtocols) {
    return make_syntax_error("status");
  }
  headers_ = {};
  state_ = State::kHeaders;
  return {};
}

Result<> HttpResponseParser::parse_header(std::string_view line) {
  const std::size_t colon = line.find(':');
  if (colon == std::string_view::npos) {
    // A line that starts with whitespace continues the previous header.
    return line.starts_with(' ') || line.starts_with('\t') ? Result<>{}
                                                           : make_syntax_error("header");
  }
  const std::string_view name = line.substr(0, colon);
  const std::string_view value = trim_whitespace(line.substr(colon + 1));
  if (equals_ignoring_case(name, "Content-Length")) {
    const auto length = parse_integer<std::uint64_t>(value);
    if (!length || headers_.content_length.value_or(*length) != *length) {
      return make_syntax_error("Content-Length");
    }
    headers_.content_length = length;
  } else if (equals_ignoring_case(name, "Transfer-Encoding")) {
    if (!equals_ignoring_case(value, "chunked")) {
      return make_failure("the response has a Transfer-Encoding other than chunked");
    }
    headers_.is_chunked = true;
  } else if (equals_ignoring_case(name, "Content-Encoding")) {
    headers_.is_compressed = request_.accepts_compression && equals_ignoring_case(value, "gzip");
  } else if (equals_ignoring_case(name, "Content-Range")) {
    const std::string_view range = value.substr(value.find(' ') + 1);
    headers_.has_wrong_offset =
        parse_integer<std::uint64_t>(range.substr(0, range.find('-'))) != request_.range_offset;
  } else if (equals_ignoring_case(name, "Connection")) {
    const std::string options = to_lower_case(value);
    is_persistent_ = options.find("close") == std::string::npos &&
                     (is_persistent_ || options.find("keep-alive") != std::string::npos);
  }
  return {};
}

Result<> HttpResponseParser::begin_body() {
  if (is_range_body() && headers_.has_wrong_offset) {
    return make_range_error();
  }
  if (status_ < 200) {
    state_ = State::kStatusLine;
  } else if (status_ == kNoContent || status_ == kNotModified) {
    state_ = State::kComplete;
  } else if (headers_.is_chunked) {
    state_ = State::kChunkSize;
  } else {
    remaining_size_ = headers_.content_length;
    is_persistent_ = is_persistent_ && remaining_size_.has_value();
    state_ = remaining_size_ == 0 ? State::kComplete : State::kBody;
  }
  return {};
}

Result<> HttpResponseParser::read_body(std::string_view& bytes) {
  const std::string_view part = bytes.substr(0, remaining_size_.value_or(bytes.size()));
  bytes.remove_prefix(part.size());
  header_size_ = 0;
  std::size_t progress_size = 0;
  if (is_range_body()) {
    const std::span<char> buffer = get_direct_buffer();
    if (part.size() > buffer.size()) {
      return make_range_error();
    }
    if (part.data() != buffer.data()) {
      std::memcpy(buffer.data(), part.data(), part.size());
    }
    progress_size = range_size_ += part.size();
  } else if (request_.range_destination.empty()) {
    if (part.size() > request_.max_body_size - body_.size()) {
      return make_body_size_error(request_.max_body_size);
    }
    progress_size = body_.append(part).size();
  } else if (body_.append(part).size() > kMaxErrorBodySize) {
    is_persistent_ = false;
    state_ = State::kComplete;
    return {};
  }
  if (progress_size != 0 && request_.report_progress) {
    request_.report_progress(progress_size);
  }
  if (remaining_size_) {
    *remaining_size_ -= part.size();
  }
  if (remaining_size_ == 0) {
    state_ = headers_.is_chunked ? State::kChunkEnd : State::kComplete;
  }
  return {};
}

Result<HttpResponse> HttpResponseParser::take_response() {
  if (!request_.range_destination.empty()) {
    if (status_ / 100 == 2 && range_size_ != request_.range_destination.size()) {
      return make_range_error();
    }
    return HttpResponse{status_};
  }
  if (headers_.is_compressed && !body_.empty()) {
    CURLEW_ASSIGN_OR_RETURN(body_, decompress_gzip_body(body_, request_.max_body_size));
  }
  return HttpResponse{status_, std::move(body_)};
}

}  // namespace curlew
