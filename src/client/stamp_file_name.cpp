#include "client/stamp_file_name.h"

#include <algorithm>
#include <charconv>
#include <string>

namespace curlew {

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

}  // namespace curlew
