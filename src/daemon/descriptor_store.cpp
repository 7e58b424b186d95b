#include "daemon/descriptor_store.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <string>

namespace curlew {
namespace {

std::string_view get_service_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): no thread sets one.
  return value == nullptr ? "" : value;
}

}  // namespace

void store_descriptor(const FileDescriptor& descriptor, std::string_view name) {
  const std::string_view path = get_service_variable("NOTIFY_SOCKET");
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof address.sun_path) {
    return;
  }
  path.copy(address.sun_path, path.size());
  if (path.starts_with('@')) {
    address.sun_path[0] = '\0';  // An abstract address.
  }
  std::string text = "FDSTORE=1\nFDNAME=" + std::string(name);
  iovec payload{text.data(), text.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  const msghdr message{
      .msg_name = &address,
      .msg_namelen = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path.size()),
      .msg_iov = &payload,
      .msg_iovlen = 1,
      .msg_control = control.data(),
      .msg_controllen = control.size()};
  const cmsghdr header{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  const int number = descriptor.get();
  std::memcpy(control.data(), &header, sizeof header);
  std::memcpy(control.data() + CMSG_LEN(0), &number, sizeof number);
  const FileDescriptor sender(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ::sendmsg(sender.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

FileDescriptor take_stored_descriptor(std::string_view name) {
  constexpr int kFirstPassedDescriptor = 3;
  if (get_service_variable("LISTEN_PID") != std::to_string(::getpid())) {
    return {};
  }
  const std::string names = ":" + std::string(get_service_variable("LISTEN_FDNAMES")) + ":";
  const std::size_t offset = names.find(":" + std::string(name) + ":");
  if (offset == std::string::npos) {
    return {};
  }
  const int number =
      kFirstPassedDescriptor + static_cast<int>(std::ranges::count(names.substr(0, offset), ':'));
  return FileDescriptor(::fcntl(number, F_SETFD, FD_CLOEXEC) == 0 ? number : -1);
}

}  // namespace curlew
