#include "client/sync_task.h"

#include <unistd.h>

#include <cerrno>
#include <utility>

namespace curlew {

int sync_and_close(int descriptor, const DescriptorId& expected_id) {
  int error_number = 0;
  for (const auto call : {::fsync, ::close}) {
    if (is_descriptor_stale(descriptor, expected_id)) {
      return error_number != 0 ? error_number : EBADF;
    }
    if (descriptor >= 0 && call(descriptor) != 0 && error_number == 0) {
      error_number = errno;
    }
  }
  return error_number;
}

void SyncTask::start_sync(int file_descriptor, int directory_descriptor) {
  const auto sync_files = [=, file_id = read_descriptor_id(file_descriptor),
                           directory_id = read_descriptor_id(directory_descriptor)] {
    const int file_error_number = sync_and_close(file_descriptor, file_id);
    const int directory_error_number = sync_and_close(directory_descriptor, directory_id);
    return file_error_number != 0 ? file_error_number : directory_error_number;
  };
  const auto sync = [=, this] {
    error_number_ = arbiter_ != nullptr ? arbiter_->run_sync(sync_files) : sync_files();
    ++transition_count_;
    transition_count_.notify_all();
  };
  ++transition_count_;
  if (thread_.start_thread(sync) != 0) {
    sync();
  }
}

void SyncTask::await_running_task() const {
  if (const std::uint32_t count = transition_count_; count % 2 != 0) {
    transition_count_.wait(count);
  }
}

int SyncTask::wait_for_result() {
  thread_.join_thread();
  return std::exchange(error_number_, 0);
}

}  // namespace curlew
