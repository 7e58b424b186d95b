#pragma once

#include <filesystem>
#include <system_error>

#include "common/byte_stream.h"
#include "daemon/daemon_config.h"
#include "host/calibration_store.h"

namespace curlew {

/// Keeps the record of HostActions::write_distrust_record() beside the clock page, where it
/// outlasts the process.
class DistrustFile {
 public:
  /// Reads the record of the previous daemon. It is empty if the file is missing or unreadable.
  explicit DistrustFile(const std::filesystem::path& runtime_directory);

  /// Completes the record from the previous daemon's status if the file is missing, or if that
  /// daemon's release predates the file. Only the first call has an effect, and it must precede
  /// this daemon's first status.
  void derive_missing_record(const DaemonConfig& config, const LoadedCalibrations& calibrations);

  [[nodiscard]] const Bytes& get_record() const { return record_; }

  void set_record(ByteView record);

  [[nodiscard]] bool has_file() const {
    std::error_code error;
    return std::filesystem::exists(path_, error);
  }

  /// Also restores a deleted file. A failure leaves the previous record.
  void write_file() const;

 private:
  std::filesystem::path path_;
  Bytes record_;
  bool has_read_status_ = false;
};

}  // namespace curlew
