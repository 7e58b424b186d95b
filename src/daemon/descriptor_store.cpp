#include "daemon/descriptor_store.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <string>

#include "daemon/service_notifier.h"

namespace curlew {

void store_descriptor(const FileDescriptor& descriptor, std::string_view name) {
  ServiceNotifier().send_message("FDSTORE=1\nFDNAME=" + std::string(name), descriptor);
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
