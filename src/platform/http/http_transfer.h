#pragma once

#include <curl/curl.h>

#include <array>
#include <memory>
#include <string>

#include "platform/http/http_client.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// One of libcurl's handles, which serves one request after another.
class HttpTransfer {
 public:
  /// `credentials` must outlive the object.
  explicit HttpTransfer(const HttpCredentials& credentials);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;

  [[nodiscard]] static HttpTransfer& find_by_handle(CURL* handle);
  [[nodiscard]] CURL* get_handle() const { return handle_.get(); }

  [[nodiscard]] const HttpRequest& get_request() const { return request_; }

  void prepare_request(HttpRequest request, HttpClient::Callback callback);
  /// Sends the request to `address`, or without one to the numeric address in its URL. Unless
  /// `may_connect`, the transfer fails with CURLE_COULDNT_CONNECT if no connection is open.
  void set_address(const std::optional<SocketAddress>& address, bool may_connect);

  /// Returns whether the transfer waits for the server to accept a new connection.
  [[nodiscard]] bool is_connecting() const;
  [[nodiscard]] bool has_response_started() const { return header_size_ != 0; }

  [[nodiscard]] Result<HttpResponse> make_response(CURLcode code);
  /// Calls the request's callback.
  void finish_request(Result<HttpResponse> response);

 private:
  static std::size_t receive_body(char* data, std::size_t unit_size, std::size_t size, void* self);
  static std::size_t receive_header(char* data, std::size_t unit_size, std::size_t size,
                                    void* self);
  static curl_socket_t open_socket(void* self, curlsocktype purpose, curl_sockaddr* address);
  static CURLcode prepare_tls_context(CURL* handle, void* context, void* self);
  [[nodiscard]] bool append_body(std::string_view data);
  [[nodiscard]] int get_status() const;

  const HttpCredentials& credentials_;
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> connect_to_{nullptr, ::curl_slist_free_all};
  std::unique_ptr<CURL, void (*)(CURL*)> handle_;
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  HttpRequest request_;
  HttpClient::Callback callback_;
  std::string body_;
  std::size_t header_size_ = 0;
  std::size_t range_size_ = 0;
  bool is_too_long_ = false;
  bool may_connect_ = true;
  curl_socket_t new_socket_ = CURL_SOCKET_BAD;  ///< libcurl owns it.
  Result<> tls_status_;
};

}  // namespace curlew
