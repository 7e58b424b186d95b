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
      store_(*file_system_) {
  // Any earlier task could stall before the worker has seen that a calibration exists.
  if (!start_load()) {
    std::ignore = prepare_directory();
  }
}

Result<> StateStorage::start_load() {
  return worker_.post_task([this] {
    if (const Result<> result = prepare_directory(); !result) {
      loaded_.errors = {result.error().message};
    }
  });
}

LoadedCalibrations StateStorage::load_calibrations(SteadyTime deadline,
                                                   LateLoadHandler handle_late_load) {
  // The load has ended also if a later task is stalled.
  const bool is_idle = worker_.wait_until_idle(deadline);
  if (has_loaded_) {
    return std::exchange(loaded_, {});
  }
  handle_late_load_ = std::move(handle_late_load);
  return {.errors = is_idle ? loaded_.errors
                            : std::vector{fmt::format(
                                  "reading the state directory exceeded the timeout of {}",
                                  format_duration(kLoadTimeout))},
          .has_unread_calibration = has_calibration_file_,
          .is_pending = true};
}

void StateStorage::retry_load() {
  if (!has_loaded_ && worker_.is_idle()) {
    std::ignore = start_load();
  }
}

Result<> StateStorage::prepare_directory() {
  CURLEW_RETURN_IF_ERROR(lock_.acquire_lock());
  if (has_loaded_) {
    return {};
  }
  // It never becomes false again, because the host may be waiting for this load.
  if (std::ranges::any_of(kCalibrationFileNames, [this](const char* name) {
        std::error_code error;
        return std::filesystem::exists(directory_ / name, error) || error;
      })) {
    has_calibration_file_ = true;
  }
  loaded_ = store_.load_calibrations();
  if (loaded_.generations.empty() && is_disk_fault(loaded_.read_error_number)) {
    return make_failure("{}", loaded_.errors.front());
  }
  has_loaded_ = true;
  completions_.post_completion([this] { finish_late_load(); });
  return {};
}

void StateStorage::finish_late_load() {
  if (const LateLoadHandler handle_late_load = std::exchange(handle_late_load_, {});
      handle_late_load && has_calibration_file_) {
    handle_late_load(std::exchange(loaded_, {}));
  }
}

void StateStorage::start_save(ByteView encoded_calibration, bool needs_ceiling,
                              const std::function<void(const SaveResult&)>& handle_result) {
  const auto post_result = [this, handle_result](const SaveResult& result) {
    completions_.post_completion([handle_result, result] { handle_result(result); });
  };
  const bool precedes_load = handle_late_load_ != nullptr;
  const Result<> posted = worker_.post_task([=, this] {
    const Result<> prepared = prepare_directory();
    if (!prepared || !precedes_load || !has_calibration_file_) {
      post_result(prepared ? store_.save_with_ceiling(encoded_calibration, needs_ceiling)
                           : SaveResult{prepared});
    }
  });
  if (!posted) {
    post_result({posted});
  }
}

StateStorage::Write StateStorage::guard_write(Write write, std::function<void()> handle_refusal) {
  return [this, write = std::move(write), handle_refusal = std::move(handle_refusal)] {
    // `write` meets a disk fault by itself, and may keep its data for the next attempt.
    Result<> locked = lock_.acquire_lock();
    if (locked || is_disk_fault(errno)) {
      return write();
    }
    handle_refusal();
    return locked;
  };
}

}  // namespace curlew
