#pragma once

#include <curl/curl.h>

#include <array>
#include <memory>
#include <string>

#include "platform/http/http_client.h"

namespace curlew {

/// One of libcurl's handles, which serves one request after another.
class HttpTransfer {
 public:
  explicit HttpTransfer(const HttpCredentials& credentials);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;

  [[nodiscard]] static HttpTransfer& find_by_handle(CURL* handle);
  [[nodiscard]] CURL* get_handle() const { return handle_.get(); }

  [[nodiscard]] const HttpRequest& get_request() const { return request_; }

  void prepare_request(HttpRequest request, HttpClient::Callback callback);
  /// Calls the request's callback.
  void finish_request(CURLcode code);

 private:
  static std::size_t receive_body(char* data, std::size_t unit_size, std::size_t size, void* self);
  static std::size_t receive_header(char* data, std::size_t unit_size, std::size_t size,
                                    void* self);
  [[nodiscard]] bool append_body(std::string_view data);
  [[nodiscard]] Result<HttpResponse> make_response(CURLcode code);
  [[nodiscard]] int get_status() const;

  std::unique_ptr<CURL, void (*)(CURL*)> handle_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  HttpRequest request_;
  HttpClient::Callback callback_;
  std::string body_;
  std::size_t header_size_ = 0;
  std::size_t range_size_ = 0;
  bool is_too_long_ = false;
};

}  // namespace curlew
