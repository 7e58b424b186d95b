#pragma once

#include <string>

namespace curlew {

/// Blocks until the kernel has looked up `path`, in a wait that the end of this process interrupts.
///
/// open(2) waits uninterruptibly while another process looks up the same name. On a file system
/// that hangs, this process could then neither exit nor close its standard output. So a child
/// process looks up a name that is not cached. The calling thread must block all signals.
void wait_for_path_lookup(const std::string& path);

}  // namespace curlew
