#include "daemon/state_storage.h"

#include "common/duration_text.h"

namespace curlew {
namespace {

// A busy disk at boot is worth a wait, because the calibration took hours to learn.
constexpr Duration kLoadTimeout = std::chrono::seconds{15};

}  // namespace

StateStorage::StateStorage(std::unique_ptr<FileSystem> file_system, CompletionQueue& completions)
    : completions_(completions), file_system_(std::move(file_system)), store_(*file_system_) {}

LoadedCalibrations StateStorage::load_calibrations(LateLoadHandler handle_late_load) {
  const Result<> posted = worker_.post_task([this] {
    loaded_ = store_.load_calibrations();
    completions_.post_completion([this] { finish_late_load(); });
  });
  if (!posted) {
    return store_.load_calibrations();
  }
  if (!worker_.wait_until_idle(std::chrono::steady_clock::now() + kLoadTimeout)) {
    handle_late_load_ = std::move(handle_late_load);
    return {.errors = {fmt::format("reading the state directory exceeded the timeout of {}",
                                   format_duration(kLoadTimeout))}};
  }
  return std::exchange(loaded_, {});
}

void StateStorage::finish_late_load() {
  const LateLoadHandler handle_late_load = std::exchange(handle_late_load_, {});
  const Task deferred_save = std::exchange(deferred_save_, {});
  if (handle_late_load && !loaded_.generations.empty()) {
    handle_late_load(std::exchange(loaded_, {}));
  } else if (deferred_save) {
    deferred_save();
  }
}

void StateStorage::start_save(ByteView encoded_calibration,
                              const std::function<void(const Result<>&)>& handle_result) {
  if (handle_late_load_) {
    deferred_save_ = [=, this] { start_save(encoded_calibration, handle_result); };
    return;
  }
  const auto post_result = [this, handle_result](const Result<>& result) {
    completions_.post_completion([handle_result, result] { handle_result(result); });
  };
  const Result<> result = worker_.post_task([this, encoded_calibration, post_result] {
    post_result(store_.save_calibration(encoded_calibration));
  });
  if (!result) {
    post_result(result);
  }
}

}  // namespace curlew
