#pragma once

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <atomic>
#include <climits>
#include <functional>
#include <thread>
#include <vector>

#include "platform/file_descriptor.h"

namespace curlew {

/// Calls its handler for each request, on a thread for each connection. It closes a connection
/// without an answer at the request after `max_request_count`.
class ScriptedHttpServer {
 public:
  /// `send` returns false once the client has closed the connection.
  using Sender = std::function<bool(std::string_view)>;
  using Handler = std::function<void(const std::string& request, const Sender& send)>;

  explicit ScriptedHttpServer(Handler handler, int max_request_count = INT_MAX)
      : handler_(std::move(handler)), max_request_count_(max_request_count) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    EXPECT_EQ(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    EXPECT_EQ(::listen(listener_.get(), SOMAXCONN), 0);
    ::getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    url_ = fmt::format("http://127.0.0.1:{}/", ntohs(address.sin_port));
    thread_ = std::jthread([this] {
      std::vector<std::jthread> threads;
      for (int connection = 0; (connection = ::accept(listener_.get(), nullptr, nullptr)) >= 0;) {
        ++connection_count_;
        threads.emplace_back([this, connection] { serve_connection(FileDescriptor(connection)); });
      }
    });
  }
  /// Waits until the clients have closed their connections.
  ~ScriptedHttpServer() { ::shutdown(listener_.get(), SHUT_RDWR); }

  [[nodiscard]] const std::string& get_url() const { return url_; }
  [[nodiscard]] int get_connection_count() const { return connection_count_; }

 private:
  void serve_connection(const FileDescriptor& connection) const {
    std::string request;
    int request_count = 0;
    for (char character = 0; ::recv(connection.get(), &character, 1, 0) == 1;) {
      request += character;
      if (request.ends_with("\r\n\r\n")) {
        if (request_count++ == max_request_count_) {
          return;
        }
        handler_(std::exchange(request, {}), [&connection](std::string_view text) {
          return ::send(connection.get(), text.data(), text.size(), MSG_NOSIGNAL) >= 0;
        });
      }
    }
  }

  Handler handler_;
  int max_request_count_;
  FileDescriptor listener_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::atomic<int> connection_count_ = 0;
  std::jthread thread_;
};

[[nodiscard]] inline std::string format_response(int status, std::string_view body,
                                                 std::string_view headers = "") {
  return fmt::format("HTTP/1.1 {} X\r\n{}Content-Length: {}\r\n\r\n{}", status, headers,
                     body.size(), body);
}

}  // namespace curlew
