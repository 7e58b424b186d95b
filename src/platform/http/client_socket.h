#pragma once

#include <span>
#include <vector>

#include "platform/http/tls_context.h"
#include "platform/worker.h"

namespace curlew {

/// A client's TCP connection, with or without TLS, that never blocks. Its descriptors are
/// registered once and edge-triggered, so a caller that awaits an event must first repeat a call
/// until it would block. SIGPIPE must be blocked.
class ClientSocket {
 public:
  /// The next address is tried after this long, while the earlier attempts continue (RFC 8305).
  static constexpr std::chrono::milliseconds kAttemptDelay{250};

  /// The events of `epoll` have `event_data`. `session` is null without TLS.
  ClientSocket(std::vector<SocketAddress> addresses, TlsSession session, int epoll,
               void* event_data)
      : addresses_(std::move(addresses)),
        session_(std::move(session)),
        epoll_(epoll),
        event_data_(event_data) {}

  /// Continues to connect and then the handshake. Returns whether both have finished. Call it at
  /// each event, and periodically until an address has accepted.
  [[nodiscard]] Result<bool> continue_opening(SteadyTime now);

  /// Returns the address that has accepted the connection, if any.
  [[nodiscard]] const std::optional<SocketAddress>& get_peer() const { return peer_; }

  /// Returns how many bytes were sent, which is 0 if it would block. It must then be repeated with
  /// the same bytes.
  [[nodiscard]] Result<std::size_t> send_bytes(std::string_view bytes);

  /// Returns std::nullopt if it would block, and 0 at the orderly end of the connection.
  [[nodiscard]] Result<std::optional<std::size_t>> receive_bytes(std::span<char> buffer);

  /// Returns whether bytes have left the kernel that receive_bytes() has not yet processed.
  [[nodiscard]] bool has_buffered_bytes() const {
    return session_ && SSL_has_pending(session_.get()) == 1;
  }

 private:
  struct Attempt {
    SocketAddress address;
    FileDescriptor socket;
  };

  void start_attempt(const SocketAddress& address);
  [[nodiscard]] Result<bool> continue_connecting(SteadyTime now);
  /// Returns the error of a call of OpenSSL that has failed, unless it only would block.
  [[nodiscard]] Result<> check_tls_error(int result) const;

  std::vector<SocketAddress> addresses_;  ///< Those that have not been tried.
  std::vector<Attempt> attempts_;
  SteadyTime next_attempt_time_;
  Result<> last_attempt_status_;
  std::optional<SocketAddress> peer_;
  FileDescriptor socket_;
  TlsSession session_;
  int epoll_;
  void* event_data_;
};

}  // namespace curlew
