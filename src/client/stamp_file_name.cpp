#include "client/stamp_file_name.h"

#include <sys/xattr.h>

#include <algorithm>
#include <charconv>
#include <string>

namespace curlew {
namespace {

std::string get_number_attribute(const std::filesystem::path& writer_path) {
  return "user.curlew.next." + writer_path.filename().string();
}

}  // namespace

std::filesystem::path format_rotated_path(const RotatedFileName& name) {
  constexpr std::size_t kMinDigitCount = 8;
  std::string digits = std::to_string(name.file_number);
  digits.insert(0, kMinDigitCount - std::min(digits.size(), kMinDigitCount), '0');
  return std::filesystem::path(name.writer_path)
      .replace_extension(digits + name.writer_path.extension().string());
}

std::optional<RotatedFileName> parse_rotated_path(const std::filesystem::path& path) {
  // The number precedes the extension of the writer's path, which may be empty.
  for (const std::filesystem::path& extension : {path.extension(), std::filesystem::path()}) {
    std::filesystem::path prefix = path;
    if (!extension.empty()) {
      prefix.replace_extension();
    }
    const std::string suffix = prefix.extension();
    RotatedFileName name{prefix.replace_extension() += extension};
    if (!suffix.empty()) {
      std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), name.file_number);
      if (format_rotated_path(name) == path) {
        return name;
      }
    }
  }
  return std::nullopt;
}

std::filesystem::path get_writer_directory(const std::filesystem::path& writer_path) {
  return writer_path.parent_path() / ".";
}

std::uint64_t read_next_file_number(const std::filesystem::path& writer_path) {
  std::uint64_t file_number = 0;
  ::getxattr(get_writer_directory(writer_path).c_str(), get_number_attribute(writer_path).c_str(),
             &file_number, sizeof file_number);
  return file_number;
}

void record_next_file_number(const std::filesystem::path& writer_path, std::uint64_t file_number) {
  ::setxattr(get_writer_directory(writer_path).c_str(), get_number_attribute(writer_path).c_str(),
             &file_number, sizeof file_number, 0);
}

}  // namespace curlew
