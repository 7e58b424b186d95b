#include "daemon/distrust_file.h"

#include <fcntl.h>

#include <system_error>

#include "host/calibration.h"
#include "platform/file_descriptor.h"

namespace curlew {

DistrustFile::DistrustFile(const std::filesystem::path& runtime_directory)
    : path_(runtime_directory / "distrust") {
  if (const Result<FileDescriptor> file = open_file(path_, O_RDONLY | O_NOFOLLOW | O_NONBLOCK)) {
    record_ = read_prefix(*file, kMaxCalibrationSize, path_).value_or(Bytes{});
  }
}

void DistrustFile::set_record(ByteView record) {
  record_.assign(record.begin(), record.end());
  write_file();
}

void DistrustFile::write_file() const {
  const std::filesystem::path new_path = path_.string() + ".new";
  const Result<FileDescriptor> file =
      open_file(new_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_NONBLOCK, kPrivateFileMode);
  if (std::error_code error; file && write_all(*file, record_, new_path)) {
    std::filesystem::rename(new_path, path_, error);
  }
}

}  // namespace curlew
