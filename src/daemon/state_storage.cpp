#include "daemon/state_storage.h"

#include <algorithm>

#include "common/duration_text.h"

namespace curlew {

StateStorage::StateStorage(std::filesystem::path directory, std::unique_ptr<FileSystem> file_system,
                           DirectoryLock& lock, CompletionQueue& completions)
    : directory_(std::move(directory)),
      lock_(lock),
      completions_(completions),
      file_system_(std::move(file_system)),
      store_(*file_system_) {}

LoadedCalibrations StateStorage::load_calibrations(SteadyTime deadline,
                                                   LateLoadHandler handle_late_load) {
  const auto load = [this] {
    if (const Result<> result = prepare_directory(); !result) {
      loaded_.errors = {result.error().message};
    }
  };
  if (!worker_.post_task(load)) {
    load();
  }
  if (!worker_.wait_until_idle(deadline)) {
    handle_late_load_ = std::move(handle_late_load);
    return {.errors = {fmt::format("reading the state directory exceeded the timeout of {}",
                                   format_duration(kLoadTimeout))},
            .has_unread_calibration = has_calibration_file_};
  }
  if (!has_loaded_) {
    handle_late_load_ = std::move(handle_late_load);
  }
  return std::exchange(loaded_, {});
}

Result<> StateStorage::prepare_directory() {
  CURLEW_RETURN_IF_ERROR(lock_.acquire_lock());
  if (!std::exchange(has_loaded_, true)) {
    has_calibration_file_ = std::ranges::any_of(kCalibrationFileNames, [this](const char* name) {
      std::error_code error;
      return std::filesystem::exists(directory_ / name, error) || error;
    });
    loaded_ = store_.load_calibrations();
    completions_.post_completion([this] { finish_late_load(); });
  }
  return {};
}

void StateStorage::finish_late_load() {
  if (const LateLoadHandler handle_late_load = std::exchange(handle_late_load_, {});
      handle_late_load && has_calibration_file_) {
    handle_late_load(std::exchange(loaded_, {}));
  }
}

void StateStorage::start_save(ByteView encoded_calibration,
                              const std::function<void(const Result<>&)>& handle_result) {
  const auto post_result = [this, handle_result](const Result<>& result) {
    completions_.post_completion([handle_result, result] { handle_result(result); });
  };
  const bool precedes_load = handle_late_load_ != nullptr;
  const Result<> posted = worker_.post_task([=, this] {
    const Result<> prepared = prepare_directory();
    if (!precedes_load || !has_calibration_file_) {
      post_result(prepared ? store_.save_calibration(encoded_calibration) : prepared);
    }
  });
  if (!posted) {
    post_result(posted);
  }
}

StateStorage::Write StateStorage::guard_write(Write write) {
  return [this, write = std::move(write)] {
    // `write` meets a disk fault by itself, and may keep its data for the next attempt.
    const Result<> locked = lock_.acquire_lock();
    return locked || is_disk_fault(errno) ? write() : locked;
  };
}

}  // namespace curlew
