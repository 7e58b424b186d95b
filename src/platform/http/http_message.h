#pragma once

#include "platform/http/http_client.h"

// The messages of HTTP/1.1 (RFC 9112), without I/O.

namespace curlew {

/// Returns the header line for the secret of `credentials`, or an empty string without one.
[[nodiscard]] std::string format_authorization_header(const HttpCredentials& credentials);

/// `headers` are further lines, each with its terminator.
[[nodiscard]] std::string format_http_request(const HttpRequest& request,
                                              std::string_view authority, std::string_view headers);

/// Parses the response to one request, from parts of any size.
class HttpResponseParser {
 public:
  static constexpr std::size_t kMaxHeaderSize = 65536;
  /// For the error page of a range request, which is read so that the connection can be reused.
  static constexpr std::size_t kMaxErrorBodySize = 4096;

  /// `request` must outlive the parser.
  explicit HttpResponseParser(const HttpRequest& request) : request_(request) {}

  /// Returns the part of the request's destination that the next bytes belong in, or an empty span.
  /// Receiving them there saves parse_bytes() a copy.
  [[nodiscard]] std::span<char> get_direct_buffer() const;

  [[nodiscard]] Result<> parse_bytes(std::string_view bytes);
  /// The server has closed the connection in order.
  [[nodiscard]] Result<> finish_input();

  [[nodiscard]] bool has_started() const { return has_started_; }
  [[nodiscard]] bool is_complete() const { return state_ == State::kComplete; }
  /// Returns whether the connection can carry another request.
  [[nodiscard]] bool is_reusable() const { return is_complete() && is_persistent_; }

  /// Requires is_complete().
  [[nodiscard]] Result<HttpResponse> take_response();

 private:
  enum class State : std::uint8_t {
    kStatusLine,
    kHeaders,
    kBody,
    kChunkSize,
    kChunkEnd,
    kTrailers,
    kComplete,
  };

  struct Headers {
    std::optional<std::uint64_t> content_length;
    bool is_chunked = false;
    bool is_compressed = false;
    bool has_wrong_offset = false;
  };

  [[nodiscard]] Result<> read_line(std::string_view& bytes);
  [[nodiscard]] Result<> parse_line(std::string_view line);
  [[nodiscard]] Result<> parse_status_line(std::string_view line);
  [[nodiscard]] Result<> parse_header(std::string_view line);
  [[nodiscard]] Result<> begin_body();
  [[nodiscard]] Result<> read_body(std::string_view& bytes);
  [[nodiscard]] bool is_range_body() const;
  [[nodiscard]] tl::unexpected<Error> make_range_error() const;

  const HttpRequest& request_;
  State state_ = State::kStatusLine;
  bool has_started_ = false;
  bool is_persistent_ = false;
  int status_ = 0;
  Headers headers_;
  std::string partial_line_;
  std::size_t header_size_ = 0;  ///< Of all lines since the last byte of the body.
  /// Of the body or the chunk. Without it, the body ends with the connection.
  std::optional<std::uint64_t> remaining_size_;
  std::size_t range_size_ = 0;
  std::string body_;
};

}  // namespace curlew
