#include "stamp_format/file_name.h"

#include <algorithm>
#include <charconv>
#include <string>

#include "stamp_format/records.h"

namespace curlew {
namespace {

constexpr const char* kOpenSuffix = ".open";

}  // namespace

std::filesystem::path format_rotated_path(const RotatedFileName& name) {
  constexpr std::size_t kMinDigitCount = 8;
  std::string infix = std::to_string(name.file_number);
  infix.insert(0, kMinDigitCount - std::min(infix.size(), kMinDigitCount), '0');
  infix += name.is_open ? kOpenSuffix : "";
  return std::filesystem::path(name.writer_path)
      .replace_extension(infix + name.writer_path.extension().string());
}

std::optional<RotatedFileName> parse_rotated_path(const std::filesystem::path& path) {
  // The number precedes the extension of the writer's path, which may be empty.
  for (const std::filesystem::path& extension : {std::filesystem::path(), path.extension()}) {
    std::filesystem::path prefix = path;
    if (!extension.empty()) {
      prefix.replace_extension();
    }
    RotatedFileName name{.is_open = prefix.extension() == kOpenSuffix};
    if (name.is_open) {
      prefix.replace_extension();
    }
    if (const std::string suffix = prefix.extension(); !suffix.empty()) {
      std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), name.file_number);
      name.writer_path = prefix.replace_extension() += extension;
      if (format_rotated_path(name) == path) {
        return name;
      }
    }
  }
  return std::nullopt;
}

std::filesystem::path get_source_path(const std::filesystem::path& path,
                                      std::uint64_t file_number) {
  const std::optional<RotatedFileName> name = parse_rotated_path(path);
  return name && name->file_number == file_number &&
                 file_number != stamp_format::FileHeader::kNoFileNumber
             ? name->writer_path
             : path;
}

bool has_final_name(const std::filesystem::path& path, std::uint64_t file_number) {
  const std::optional<RotatedFileName> name = parse_rotated_path(path);
  return name && !name->is_open && name->file_number == file_number;
}

std::filesystem::path get_writer_directory(const std::filesystem::path& writer_path) {
  return writer_path.parent_path() / ".";
}

}  // namespace curlew
