#include "daemon/state_storage.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "common/duration_text.h"

namespace curlew {
namespace {

/// Returns whether the same machine saved `calibration` before `reference`, or in another boot.
bool is_earlier_save(const Calibration& calibration, const Calibration& reference) {
  const CounterIdentity& identity = calibration.counter_identity;
  return identity.machine_id == reference.counter_identity.machine_id &&
         (identity.boot_id != reference.counter_identity.boot_id ||
          calibration.saved_counter < reference.saved_counter);
}

/// Fails if a disk fault may hide the newest ceiling.
Result<> check_complete_load(const LoadedCalibrations& loaded) {
  return std::ranges::any_of(loaded.read_error_numbers, is_disk_fault)
             ? make_failure(
                   "{}", loaded.generations.empty() ? loaded.errors.front() : loaded.errors.back())
             : Result<>{};
}

}  // namespace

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
  handle_replacement_ = handle_late_load;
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
  const auto may_exist = [this](const char* name) {
    std::error_code error;
    return std::filesystem::exists(directory_ / name, error) || error;
  };
  if (std::ranges::any_of(kCalibrationFileNames, may_exist) || may_exist(kCeilingFileName)) {
    has_calibration_file_ = true;
  }
  loaded_ = store_.load_calibrations();
  CURLEW_RETURN_IF_ERROR(check_complete_load(loaded_));
  std::ignore = record_load(loaded_);
  loaded_lock_count_ = lock_.get_lock_count();
  has_loaded_ = true;
  completions_.post_completion([this] { finish_late_load(); });
  return {};
}

bool StateStorage::record_load(const LoadedCalibrations& loaded) {
  if (loaded.generations.empty()) {
    return false;
  }
  const Calibration& newest = loaded.generations.front();
  const bool is_new =
      newest.sequence > max_loaded_sequence_ || newest.ceiling > max_loaded_ceiling_;
  max_loaded_sequence_ = std::max(max_loaded_sequence_, newest.sequence);
  max_loaded_ceiling_ = std::max(max_loaded_ceiling_, newest.ceiling);
  return is_new;
}

Result<bool> StateStorage::load_replaced_directory() {
  CURLEW_RETURN_IF_ERROR(prepare_directory());
  if (loaded_lock_count_ == lock_.get_lock_count()) {
    return false;
  }
  LoadedCalibrations loaded = store_.load_calibrations();
  CURLEW_RETURN_IF_ERROR(check_complete_load(loaded));
  loaded_lock_count_ = lock_.get_lock_count();
  has_read_only_replacement_ = ::access(directory_.c_str(), W_OK) != 0 && errno == EROFS;
  if (loaded.generations.empty() || !is_earlier_save(loaded.generations.front(), *first_save_) ||
      !record_load(loaded)) {
    return false;
  }
  completions_.post_completion([this, loaded = std::move(loaded)] { handle_replacement_(loaded); });
  return true;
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
  // A late load frees the bytes of the save that it cancels.
  if (!first_save_) {
    first_save_ = decode_calibration(encoded_calibration).value_or(Calibration{});
  }
  const bool precedes_load = handle_late_load_ != nullptr;
  const Result<> posted = worker_.post_task([=, this] {
    const Result<bool> is_cancelled = load_replaced_directory();
    if (!is_cancelled) {
      post_result({Result<>{tl::unexpected(is_cancelled.error())}});
    }
    if (is_cancelled.value_or(true)) {
      return;
    }
    if (!precedes_load || !has_calibration_file_) {
      post_result(store_.save_with_ceiling(encoded_calibration, needs_ceiling));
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
