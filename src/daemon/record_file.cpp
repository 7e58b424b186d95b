#include "daemon/record_file.h"

#include <fcntl.h>

#include <system_error>
#include <utility>

#include "host/calibration.h"
#include "platform/file_descriptor.h"

namespace curlew {

RecordFile::RecordFile(std::filesystem::path path) : path_(std::move(path)) {
  if (const Result<FileDescriptor> file = open_file(path_, O_RDONLY | O_NOFOLLOW | O_NONBLOCK)) {
    record_ = read_prefix(*file, kMaxCalibrationSize, path_).value_or(Bytes{});
  }
}

void RecordFile::set_record(ByteView record) {
  record_.assign(record.begin(), record.end());
  write_file();
}

void RecordFile::write_file() const {
  const std::filesystem::path new_path = path_.string() + ".new";
  const Result<FileDescriptor> file =
      open_file(new_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_NONBLOCK, kPrivateFileMode);
  if (std::error_code error; file && write_all(*file, record_, new_path)) {
    std::filesystem::rename(new_path, path_, error);
  }
}

}  // namespace curlew
