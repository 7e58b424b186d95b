#include "platform/http/client_socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <poll.h>
#include <sys/epoll.h>

namespace curlew {
namespace {

tl::unexpected<Error> make_connect_error(const SocketAddress& address, int error_number) {
  return make_failure("cannot connect to {}: {}", address.to_string(),
                      std::generic_category().message(error_number));
}

}  // namespace

void ClientSocket::start_attempt(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.get_family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                    .data = {.ptr = event_data_}};
  if (!socket.is_open() ||
      ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) != 0 ||
      (::connect(socket.get(), address.get_native(), address.get_native_size()) != 0 &&
       errno != EINPROGRESS) ||
      ::epoll_ctl(epoll_, EPOLL_CTL_ADD, socket.get(), &event) != 0) {
    last_attempt_status_ = make_connect_error(address, errno);
    return;
  }
  attempts_.push_back({address, std::move(socket)});
}

Result<bool> ClientSocket::continue_connecting(SteadyTime now) {
  for (auto attempt = attempts_.begin(); attempt != attempts_.end();) {
    if (pollfd entry{attempt->socket.get(), POLLOUT, 0}; ::poll(&entry, 1, 0) <= 0) {
      ++attempt;
      continue;
    }
    int error_number = 0;
    socklen_t size = sizeof error_number;
    ::getsockopt(attempt->socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number == 0) {
      peer_ = attempt->address;
      socket_ = std::move(attempt->socket);
      attempts_.clear();
      return true;
    }
    last_attempt_status_ = make_connect_error(attempt->address, error_number);
    attempt = attempts_.erase(attempt);
  }
  while (!addresses_.empty() && (attempts_.empty() || now >= next_attempt_time_)) {
    start_attempt(addresses_.front());
    addresses_.erase(addresses_.begin());
    next_attempt_time_ = now + kAttemptDelay;
  }
  return attempts_.empty() ? last_attempt_status_.map([] { return false; }) : false;
}

Result<bool> ClientSocket::continue_opening(SteadyTime now) {
  if (!peer_) {
    CURLEW_ASSIGN_OR_RETURN(const bool is_connected, continue_connecting(now));
    if (!is_connected) {
      return false;
    }
    if (session_ && SSL_set_fd(session_.get(), socket_.get()) != 1) {
      throw std::bad_alloc();
    }
  }
  if (!session_) {
    return true;
  }
  if (const int result = SSL_do_handshake(session_.get()); result != 1) {
    CURLEW_RETURN_IF_ERROR(check_tls_error(result));
    return false;
  }
  // SSL_get_error() needs an empty queue.
  ERR_clear_error();
  return true;
}

Result<> ClientSocket::check_tls_error(int result) const {
  const int error_number = errno;
  const int kind = SSL_get_error(session_.get(), result);
  if (kind == SSL_ERROR_WANT_READ || kind == SSL_ERROR_WANT_WRITE) {
    return {};
  }
  const char* const reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  if (const long verification = SSL_get_verify_result(session_.get()); verification != X509_V_OK) {
    const bool has_other_name = verification == X509_V_ERR_HOSTNAME_MISMATCH ||
                                verification == X509_V_ERR_IP_ADDRESS_MISMATCH;
    return make_failure("SSL certificate problem: {}",
                        has_other_name ? "no subject name matches the host of the URL"
                                       : X509_verify_cert_error_string(verification));
  }
  if (kind == SSL_ERROR_SYSCALL && error_number != 0) {
    return make_failure("the connection failed: {}", std::generic_category().message(error_number));
  }
  return make_failure("TLS: {}", reason != nullptr ? reason : "the server closed the connection");
}

Result<std::size_t> ClientSocket::send_bytes(std::string_view bytes) {
  if (session_) {
    std::size_t size = 0;
    if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &size) != 1) {
      return check_tls_error(0).map([] { return std::size_t{0}; });
    }
    return size;
  }
  const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) {
    return make_errno_failure("the connection failed");
  }
  return static_cast<std::size_t>(std::max<ssize_t>(size, 0));
}

Result<std::optional<std::size_t>> ClientSocket::receive_bytes(std::span<char> buffer) {
  if (session_) {
    if (std::size_t size = 0;
        SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size) == 1) {
      return size;
    }
    if ((SSL_get_shutdown(session_.get()) & SSL_RECEIVED_SHUTDOWN) != 0 && ERR_peek_error() == 0) {
      return 0;
    }
    CURLEW_RETURN_IF_ERROR(check_tls_error(0));
    return std::nullopt;
  }
  if (const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0); size >= 0) {
    return static_cast<std::size_t>(size);
  }
  if (errno != EAGAIN) {
    return make_errno_failure("the connection failed");
  }
  return std::nullopt;
}

}  // namespace curlew
