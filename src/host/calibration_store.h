#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/file_system.h"
#include "host/calibration.h"
#include "host/ceiling_file.h"

namespace curlew {

/// The generations, newest first.
inline constexpr std::array kCalibrationFileNames{"calibration", "calibration.old"};

struct LoadedCalibrations {
  /// The intact generations, newest first.
  std::vector<Calibration> generations;
  /// "FILE: cause" for each file that exists but is unreadable or corrupt.
  std::vector<std::string> errors;
  /// The `errno` of each failed read that may hide a much later ceiling: of the file `ceiling`, and
  /// of the calibrations if none is intact.
  std::vector<int> read_error_numbers;
  /// Whether a file exists whose read has not ended. Another host must replace this one after it.
  bool has_unread_calibration = false;
  /// Whether `errors` describes a load that has not ended, and no file has been rejected.
  bool is_pending = false;
};

struct SaveResult {
  Result<> result;
  /// Whether the calibration's ceiling is durable, which it can be after a failure too.
  bool is_ceiling_durable = false;
};

/// Keeps the two latest calibrations in a state directory. Not thread-safe.
class CalibrationStore {
 public:
  /// `file_system` must outlive the store.
  explicit CalibrationStore(FileSystem& file_system)
      : file_system_(file_system), ceiling_file_(file_system) {}

  /// Call once, before the first save.
  [[nodiscard]] LoadedCalibrations load_calibrations();

  /// Stores the output of encode_calibration(). Succeeds only once it is durable. After a failure
  /// or a power loss at any point, the last successful save or a later one is still loadable.
  [[nodiscard]] Result<> save_calibration(ByteView encoded_calibration);

  /// As save_calibration(). With `needs_ceiling`, it falls back to the CeilingFile.
  [[nodiscard]] SaveResult save_with_ceiling(ByteView encoded_calibration, bool needs_ceiling);

 private:
  FileSystem& file_system_;
  CeilingFile ceiling_file_;
  /// Whether the current file exists and is intact, so that it may replace the previous one.
  bool has_valid_current_file_ = false;
};

}  // namespace curlew
