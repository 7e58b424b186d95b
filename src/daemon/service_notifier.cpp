#include "daemon/service_notifier.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <mutex>

namespace curlew {

std::string_view get_service_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no thread sets one.
  return value == nullptr ? "" : value;
}

ServiceNotifier::ServiceNotifier() : socket_(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)) {}

void ServiceNotifier::send_message(std::string text, const FileDescriptor& descriptor) const {
  const std::string_view path = get_service_variable("NOTIFY_SOCKET");
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof address.sun_path) {
    return;
  }
  path.copy(address.sun_path, path.size());
  if (path.starts_with('@')) {
    address.sun_path[0] = '\0';  // An abstract address.
  }
  iovec payload{text.data(), text.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const msghdr message{
      .msg_name = &address,
      .msg_namelen = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path.size()),
      .msg_iov = &payload,
      .msg_iovlen = 1,
      .msg_control = control.data(),
      .msg_controllen = descriptor.is_open() ? control.size() : 0};
  const cmsghdr header{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  const int number = descriptor.get();
  std::memcpy(control.data(), &header, sizeof header);
  std::memcpy(control.data() + CMSG_LEN(0), &number, sizeof number);
  ::sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::jthread start_watchdog_thread() {
  if (get_service_variable("WATCHDOG_USEC").empty()) {
    return {};
  }
  // The thread inherits the mask, and must take no signal that the event loop waits for.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  // The socket stays open, so that a lack of descriptors causes no restart.
  std::jthread thread([notifier = ServiceNotifier()](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    while (!stop_token.stop_requested()) {
      notifier.send_message("WATCHDOG=1");
      condition.wait_for(lock, stop_token, std::chrono::seconds{1}, [] { return false; });
    }
  });
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace curlew
