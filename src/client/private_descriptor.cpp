#include "client/private_descriptor.h"

#include <unistd.h>

#include <cerrno>
#include <climits>
#include <utility>

namespace curlew {

void PrivateDescriptor::open_copy(const OwnedDescriptor& descriptor) {
  const int number = descriptor.get_number();
  const Operation unshare_table = [&] {
    const bool is_held = ::close_range(number + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0 &&
                         ::close_range(0, number - 1, 0) == 0 && !descriptor.is_stale();
    descriptor_ = is_held ? number : -1;
    return is_held;
  };
  if (number >= 0 && !thread_.is_joinable() &&
      thread_.start_thread([this] { run_thread(); }) == 0 && !run_operation(unshare_table)) {
    thread_.join_thread();
  }
}

bool PrivateDescriptor::run_operation(const Operation& operation) {
  if (!thread_.is_joinable()) {
    return operation();
  }
  operation_ = &operation;
  has_request_ = true;
  has_request_.notify_all();
  has_request_.wait(true);
  errno = error_number_;
  return has_succeeded_;
}

int PrivateDescriptor::close_copy() {
  if (!thread_.is_joinable()) {
    return 0;
  }
  const int error_number =
      run_operation([this] { return ::close(std::exchange(descriptor_, -1)) == 0; }) ? 0 : errno;
  thread_.join_thread();
  return error_number;
}

void PrivateDescriptor::run_thread() {
  for (bool is_held = true; is_held;) {
    has_request_.wait(false);
    has_succeeded_ = (*operation_)();
    error_number_ = errno;
    is_held = descriptor_ >= 0;
    has_request_ = false;
    has_request_.notify_all();
  }
}

}  // namespace curlew
