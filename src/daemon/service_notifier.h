#pragma once

#include <string>
#include <string_view>
#include <thread>

#include "platform/file_descriptor.h"

namespace curlew {

/// Returns an environment variable that the service manager sets, or an empty string.
[[nodiscard]] std::string_view get_service_variable(const char* name);

/// Sends the messages of sd_notify(3).
class ServiceNotifier {
 public:
  ServiceNotifier();

  /// Passes `descriptor` too, if it is open. Does nothing unless a service manager has set
  /// NOTIFY_SOCKET. Never blocks.
  void send_message(std::string text, const FileDescriptor& descriptor = {}) const;

 private:
  FileDescriptor socket_;
};

/// If the unit has a watchdog, reports each second that the process runs, until the result is
/// destroyed. systemd does not see the exit of a process that has a thread on a stalled disk.
[[nodiscard]] std::jthread start_watchdog_thread();

}  // namespace curlew
