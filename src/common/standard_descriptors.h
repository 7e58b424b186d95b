#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <initializer_list>

namespace curlew {

/// Occupies each closed standard descriptor, so that a program's messages cannot reach one of its
/// files. Reads and writes still give EBADF, and an exec closes the descriptor again. Call it
/// before the program opens a file.
inline void reserve_standard_descriptors() noexcept {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(number, F_GETFD) < 0) {
      ::open("/", O_PATH | O_CLOEXEC);
    }
  }
}

}  // namespace curlew
