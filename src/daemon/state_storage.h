#pragma once

#include <functional>
#include <memory>

#include "host/calibration_store.h"
#include "platform/worker.h"

namespace curlew {

/// Loads and saves calibrations on a worker, so that a stalled disk cannot stop the event loop.
class StateStorage {
 public:
  StateStorage(std::unique_ptr<FileSystem> file_system, CompletionQueue& completions);

  using LateLoadHandler = std::function<void(const LoadedCalibrations&)>;

  /// Blocks for a limited time. After the timeout, returns an error and no generation, and holds
  /// back any save so that it cannot replace the unread files. If the load then finds a generation,
  /// that save is cancelled without a result, and a completion calls `handle_late_load`.
  [[nodiscard]] LoadedCalibrations load_calibrations(LateLoadHandler handle_late_load);

  /// `encoded_calibration` must stay valid until a completion calls `handle_result`.
  void start_save(ByteView encoded_calibration,
                  const std::function<void(const Result<>&)>& handle_result);

  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  void finish_late_load();

  CompletionQueue& completions_;
  std::unique_ptr<FileSystem> file_system_;
  CalibrationStore store_;
  /// Belongs to the worker until the load ends.
  LoadedCalibrations loaded_;
  /// Set from the timeout until the load ends.
  LateLoadHandler handle_late_load_;
  Task deferred_save_;
  Worker worker_{Worker::ThreadLifetime::kUntilDestruction};
};

}  // namespace curlew
