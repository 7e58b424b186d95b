#include "bench/process/scratch_files.h"

#include <cstdio>
#include <fstream>

namespace curlew {

Result<> recreate_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (!error && std::filesystem::create_directories(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_failure("cannot create {}: {}", path.string(), error.message());
  }
  return {};
}

Result<> replace_file(const std::filesystem::path& path, std::string_view contents) {
  const std::string temporary_path = path.string() + ".partial";
  std::ofstream file(temporary_path, std::ios::binary);
  file << contents;
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_failure("cannot write {}", path.string());
  }
  return {};
}

}  // namespace curlew
