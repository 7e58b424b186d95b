#pragma once

#include <string_view>

#include "platform/file_descriptor.h"

// systemd's store of file descriptors, which keeps them open while it restarts the daemon. The
// protocols are those of sd_notify(3) and sd_listen_fds(3).

namespace curlew {

/// Does nothing unless a service manager has set NOTIFY_SOCKET. Never blocks.
void store_descriptor(const FileDescriptor& descriptor, std::string_view name);

/// Returns the descriptor that an earlier process stored as `name`, or one that is not open. Call
/// once for each name.
[[nodiscard]] FileDescriptor take_stored_descriptor(std::string_view name);

}  // namespace curlew
