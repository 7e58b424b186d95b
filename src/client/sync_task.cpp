#include "client/sync_task.h"

#include <unistd.h>

#include <cerrno>
#include <utility>

namespace curlew {

int sync_and_close(int file_descriptor, int directory_descriptor) {
  int error_number = 0;
  for (const int descriptor : {file_descriptor, directory_descriptor}) {
    for (const auto call : {::fsync, ::close}) {
      if (descriptor >= 0 && call(descriptor) != 0 && error_number == 0) {
        error_number = errno;
      }
    }
  }
  return error_number;
}

void SyncTask::start_sync(int file_descriptor, int directory_descriptor) {
  const auto sync = [=, this] {
    const auto sync_files = [=] { return sync_and_close(file_descriptor, directory_descriptor); };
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
