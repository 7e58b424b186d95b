#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "platform/http/http_url.h"
#include "platform/http/tls_files.h"

namespace curlew {

struct HttpRequest {
  std::string url;  ///< http or https. Redirects are not followed.
  std::chrono::steady_clock::time_point deadline;
  std::optional<std::string> form_body;  ///< URL-encoded. Makes the request a POST.
  bool accepts_compression = false;
  std::size_t max_body_size = 0;  ///< After decompression. A longer body is an error.
  /// If not empty, the request is for exactly these bytes from `range_offset`. They are valid if
  /// the status is 206, and any other successful response is an error.
  std::span<std::byte> range_destination;
  std::uint64_t range_offset = 0;
  /// If set, the request continues past `deadline` for as long as this returns true. It runs on the
  /// client's thread.
  std::function<bool()> is_extended;
  /// If set, it gets the body's size so far after each received part, on the client's thread. For a
  /// range it is called only with status 206, and those bytes stay valid if the request fails.
  std::function<void(std::size_t)> report_progress;

  [[nodiscard]] bool has_expired(std::chrono::steady_clock::time_point now) const {
    return deadline <= now && !(is_extended && is_extended());
  }
};

struct HttpResponse {
  int status = 0;
  std::string body;  ///< Empty for a range.
};

/// Runs requests concurrently on one thread of its own, over persistent connections. Thread-safe.
class HttpClient {
 public:
  /// Runs on the client's thread, and may start further requests. An error has no credentials.
  using Callback = std::function<void(Result<HttpResponse>)>;

  /// Up to `max_active_count` requests run at once, and the others wait in order. One for which the
  /// client has waited for long no longer counts, so silent servers do not delay the others.
  [[nodiscard]] static Result<std::unique_ptr<HttpClient>> create(
      const HttpCredentials& credentials, std::size_t max_active_count,
      std::size_t max_idle_connection_count);

  /// Fails the unfinished requests.
  virtual ~HttpClient() = default;

  /// `callback` is called exactly once, at the latest shortly after the deadline.
  virtual void start_request(HttpRequest request, Callback callback) = 0;

  /// Calls `task` with each index below `count`, on the client's thread, whenever a request could
  /// start without waiting. A deadline that is set then excludes the time for which the client
  /// itself was busy.
  virtual void run_when_ready(std::size_t count, std::function<void(std::size_t)> task) = 0;

  /// Fails all unfinished and all later requests, so that their callers can shut down.
  virtual void cancel_requests() = 0;

  /// Returns when a request last waited for the first lookup of a name. A lookup outlasts its
  /// request, so a caller that retries until a deadline should count that deadline from here.
  [[nodiscard]] virtual std::chrono::steady_clock::time_point get_lookup_wait_time() const = 0;

  /// Returns the responses in the order of `requests`.
  [[nodiscard]] std::vector<Result<HttpResponse>> run_requests(std::vector<HttpRequest> requests);
};

}  // namespace curlew
