#pragma once

#include <cerrno>
#include <new>
#include <system_error>

namespace curlew {

/// Throws errno as std::system_error unless `has_succeeded`.
inline void check_call(bool has_succeeded) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category());
  }
}

/// Throws a nonzero `error_number` as std::system_error.
inline void check_error_number(int error_number) {
  errno = error_number;
  check_call(error_number == 0);
}

/// Returns 0, or the errno value of the exception that `action` throws.
int catch_error_number(const auto& action) {
  try {
    action();
    return 0;
  } catch (const std::system_error& error) {
    return error.code().value();
  } catch (const std::bad_alloc&) {
    return ENOMEM;
  }
}

}  // namespace curlew
