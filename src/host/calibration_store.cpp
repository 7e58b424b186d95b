#include "host/calibration_store.h"

#include <cerrno>
#include <tuple>
#include <utility>

namespace curlew {
namespace {

constexpr const char* kCurrentName = kCalibrationFileNames[0];
constexpr const char* kPreviousName = kCalibrationFileNames[1];
constexpr const char* kTemporaryName = "calibration.new";

/// Returns whether `name` holds an intact calibration.
bool load_generation(FileSystem& file_system, const char* name, CeilingFile& ceiling_file,
                     LoadedCalibrations& loaded) {
  const Result<std::optional<Bytes>> bytes = file_system.read_file(name, kMaxCalibrationSize);
  if (!bytes) {
    loaded.read_error_numbers.push_back(errno);
  } else if (!*bytes) {
    return false;
  }
  Result<Calibration> calibration =
      bytes ? decode_calibration(**bytes) : tl::unexpected(bytes.error());
  if (!calibration) {
    loaded.errors.push_back(fmt::format("{}: {}", name, calibration.error().message));
    return false;
  }
  if (loaded.generations.empty()) {
    ceiling_file.record_calibration(**bytes);
  }
  loaded.generations.push_back(std::move(*calibration));
  return true;
}

}  // namespace

LoadedCalibrations CalibrationStore::load_calibrations() {
  LoadedCalibrations loaded;
  ceiling_file_.record_calibration({});
  has_valid_current_file_ = load_generation(file_system_, kCurrentName, ceiling_file_, loaded);
  load_generation(file_system_, kPreviousName, ceiling_file_, loaded);
  if (!loaded.generations.empty()) {
    loaded.read_error_numbers.clear();
  }
  if (const Result<> result = ceiling_file_.load_slots(loaded.generations); !result) {
    loaded.read_error_numbers.push_back(errno);
    loaded.errors.push_back(result.error().message);
  }
  return loaded;
}

SaveResult CalibrationStore::save_with_ceiling(ByteView encoded_calibration, bool needs_ceiling) {
  if (Result<> result = save_calibration(encoded_calibration); !result) {
    if (needs_ceiling && has_valid_current_file_) {
      ceiling_file_.reuse_blocks_of(kPreviousName);
    }
    return {std::move(result), needs_ceiling && ceiling_file_.save_ceiling(encoded_calibration)};
  }
  if (needs_ceiling) {
    // The next save tries again.
    std::ignore = ceiling_file_.reserve_slots();
  }
  return {{}, true};
}

Result<> CalibrationStore::save_calibration(ByteView encoded_calibration) {
  // Each attempt writes a new file, because an fsync that succeeds after a failure proves nothing.
  CURLEW_RETURN_IF_ERROR(file_system_.write_file(kTemporaryName, encoded_calibration));
  CURLEW_RETURN_IF_ERROR(file_system_.sync_file(kTemporaryName));
  // A failed rotation is not repeated, so that a deleted current file cannot block every save.
  if (std::exchange(has_valid_current_file_, false)) {
    CURLEW_RETURN_IF_ERROR(file_system_.rename_file(kCurrentName, kPreviousName));
  }
  CURLEW_RETURN_IF_ERROR(file_system_.rename_file(kTemporaryName, kCurrentName));
  has_valid_current_file_ = true;
  ceiling_file_.record_calibration(encoded_calibration);
  return file_system_.sync_directory();
}

}  // namespace curlew
