#include "client/sync_task.h"

#include <unistd.h>

#include <cerrno>
#include <utility>

namespace curlew {

int sync_and_close(OwnedDescriptor descriptor) {
  if (!descriptor.is_empty() && ::fsync(descriptor.get_number()) != 0) {
    return errno;
  }
  return descriptor.close_descriptor();
}

void SyncTask::start_sync(OwnedDescriptor file, OwnedDescriptor directory) {
  file_ = std::move(file);
  directory_ = std::move(directory);
  const auto sync_files = [this] {
    const int file_error_number = sync_and_close(std::move(file_));
    const int directory_error_number = sync_and_close(std::move(directory_));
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
