#include "merger/path_lookup.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "platform/file_descriptor.h"

namespace curlew {

void wait_for_path_lookup(const std::string& path) {
  const char* const name = path.c_str();
  const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  // Before Linux 5.12, this fails with another error.
  if (const FileDescriptor file(
          static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, name, &options, sizeof options)));
      file.is_open() || errno != EAGAIN) {
    return;
  }
  // NOLINTBEGIN(*vfork,*Vfork): the child only makes system calls.
  const pid_t child = ::vfork();
  if (child == 0) {
    ::syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    ::syscall(SYS_close_range, 0U, ~0U, 0U);
    ::syscall(SYS_faccessat, AT_FDCWD, name, F_OK);
    ::_exit(0);
  }
  // NOLINTEND(*vfork,*Vfork)
  if (child > 0) {
    ::waitpid(child, nullptr, 0);
  }
}

}  // namespace curlew
