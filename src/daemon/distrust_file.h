#pragma once

#include <filesystem>
#include <system_error>

#include "common/byte_stream.h"
#include "daemon/daemon_config.h"

namespace curlew {

/// Keeps the record of HostActions::write_distrust_record() beside the clock page, where it
/// outlasts the process.
class DistrustFile {
 public:
  /// Reads the record of the previous daemon. Without the file, as after release 0.4.0, it derives
  /// one from that daemon's status.
  explicit DistrustFile(const DaemonConfig& config);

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
};

}  // namespace curlew
