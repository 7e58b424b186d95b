#pragma once

#include <filesystem>
#include <string_view>
#include <system_error>

#include "common/byte_stream.h"

namespace curlew {

inline constexpr std::string_view kSettingsFileName = "settings";

/// Keeps a record of HostActions beside the clock page, where it outlasts the process.
class RecordFile {
 public:
  /// Reads the record of the previous daemon. It is empty if the file is missing or unreadable.
  explicit RecordFile(std::filesystem::path path);

  [[nodiscard]] const Bytes& get_record() const { return record_; }

  void set_record(ByteView record);

  [[nodiscard]] bool has_file() const {
    std::error_code error;
    return std::filesystem::exists(path_, error);
  }

  void remove_file() const {
    std::error_code error;
    std::filesystem::remove(path_, error);
  }

  /// Also restores a deleted file. A failure leaves the previous record.
  void write_file() const;

 private:
  std::filesystem::path path_;
  Bytes record_;
};

}  // namespace curlew
