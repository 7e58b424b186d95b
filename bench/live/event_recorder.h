#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "bench/live/checked_clock.h"
#include "common/result.h"
#include "curlew/stamp_writer.h"

namespace curlew {

struct RecordedFiles {
  std::vector<std::string> paths;
  std::uint64_t event_count = 0;
};

/// An application that records events with append_event(). Each event's identifier is its true
/// scenario time, and each start of the application has its own file. Thread-safe.
class EventRecorder {
 public:
  explicit EventRecorder(std::string path_prefix) : path_prefix_(std::move(path_prefix)) {}

  void start_recording(std::shared_ptr<const CheckedClock> clock);
  void stop_recording();

  /// Does nothing while the recorder is stopped, or the host has no running counter.
  void record_event();

  /// Stops the recorder. Fails if any file could not be written.
  [[nodiscard]] Result<RecordedFiles> finish_files();

 private:
  void keep_first_error(std::error_code error);

  const std::string path_prefix_;
  std::mutex mutex_;
  /// Null while stopped.
  std::shared_ptr<const CheckedClock> clock_;
  StampWriter writer_;
  RecordedFiles files_;
  Result<> result_;
};

}  // namespace curlew
