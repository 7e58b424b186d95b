#include "bench/live/host_disk.h"

#include "bench/process/scratch_directory.h"
#include "platform/mapped_file.h"

namespace curlew {

sim::DiskImage read_disk_image(const std::filesystem::path& directory) {
  sim::DiskImage image;
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored_error)) {
    if (const Result<MappedFile> file = MappedFile::map_for_reading(entry.path())) {
      image[entry.path().filename()].assign(file->get_bytes().begin(), file->get_bytes().end());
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
