#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "host/calibration_store.h"
#include "platform/directory_lock.h"
#include "platform/worker.h"

namespace curlew {

/// Does the state directory's I/O on a worker, so that a stalled disk cannot stop the event loop.
class StateStorage {
 public:
  /// A busy disk at boot is worth a wait, because the calibration took hours to learn.
  static constexpr Duration kLoadTimeout = std::chrono::seconds{15};

  using LateLoadHandler = std::function<void(const LoadedCalibrations&)>;
  using Write = std::function<Result<>()>;

  /// `file_system` and `lock` are those of `directory`. From now on, only the worker uses `lock`.
  /// Starts the load.
  StateStorage(std::filesystem::path directory, std::unique_ptr<FileSystem> file_system,
               DirectoryLock& lock, CompletionQueue& completions);

  /// Blocks until `deadline` at most. If the load has not ended then, or has met a disk
  /// fault, returns an error and no generation, and no save precedes the load. If that load finds
  /// a file, the pending save is cancelled without a result, and a completion calls
  /// `handle_late_load`. So does a save that finds an earlier daemon's calibration in a replaced
  /// directory, if that has more saves or a later ceiling than the loaded one.
  [[nodiscard]] LoadedCalibrations load_calibrations(SteadyTime deadline,
                                                     LateLoadHandler handle_late_load);

  /// Repeats a load that failed.
  void retry_load();

  /// `encoded_calibration` must stay valid until a completion calls `handle_result`.
  void start_save(ByteView encoded_calibration, bool needs_ceiling,
                  const std::function<void(const SaveResult&)>& handle_result);

  /// Returns a task for the worker that calls `write`, or `handle_refusal` if the directory is
  /// another daemon's or is not protected.
  [[nodiscard]] Write guard_write(
      Write write, std::function<void()> handle_refusal = [] {});

  /// Returns whether the directory was replaced by one that is read-only in this mount namespace.
  [[nodiscard]] bool has_read_only_replacement() const { return has_read_only_replacement_; }

  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  [[nodiscard]] Result<> start_load();
  /// Runs on the worker. Locks the directory, and loads it unless that has been done.
  [[nodiscard]] Result<> prepare_directory();
  void finish_late_load();
  /// Returns whether `loaded` has a higher sequence number or ceiling than each earlier load.
  [[nodiscard]] bool record_load(const LoadedCalibrations& loaded);
  /// Runs on the worker before each save, and includes prepare_directory(). Returns whether the
  /// load of a replaced directory cancels that save.
  [[nodiscard]] Result<bool> load_replaced_directory();

  std::filesystem::path directory_;
  DirectoryLock& lock_;
  CompletionQueue& completions_;
  std::unique_ptr<FileSystem> file_system_;
  CalibrationStore store_;
  /// Belongs to the worker until the load ends.
  LoadedCalibrations loaded_;
  std::atomic<bool> has_loaded_ = false;
  std::atomic<bool> has_calibration_file_ = false;
  std::atomic<bool> has_read_only_replacement_ = false;
  /// Set while the host runs without the result of the load.
  LateLoadHandler handle_late_load_;
  LateLoadHandler handle_replacement_;
  /// Of the loads so far. They belong to the worker.
  std::uint64_t loaded_lock_count_ = 0;
  std::uint64_t max_loaded_sequence_ = 0;
  UnixTime max_loaded_ceiling_;
  /// Distinguishes this daemon's saves from earlier ones. Constant once a save is posted.
  std::optional<Calibration> first_save_;
  Worker worker_{Worker::ThreadLifetime::kUntilDestruction};
};

}  // namespace curlew
