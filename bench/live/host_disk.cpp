#include "bench/live/host_disk.h"

#include "bench/process/scratch_directory.h"
#include "platform/posix_file_system.h"

namespace curlew {

sim::DiskImage read_disk_image(const std::filesystem::path& directory) {
  sim::DiskImage image;
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored_error)) {
    const std::string name = entry.path().filename();
    if (const auto contents = PosixFileSystem(directory).read_file(name, SIZE_MAX);
        contents && *contents) {
      image[name] = **contents;
    }
  }
  return image;
}

Result<> write_disk_image(const std::filesystem::path& directory, const sim::DiskImage& image) {
  CURLEW_RETURN_IF_ERROR(recreate_directory(directory));
  for (const auto& [name, contents] : image) {
    CURLEW_RETURN_IF_ERROR(write_scratch_file(directory / name, view_as_text(contents)));
  }
  return {};
}

}  // namespace curlew
