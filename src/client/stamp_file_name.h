#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

// The names of a rotating writer's files.
namespace curlew {

struct RotatedFileName {
  std::filesystem::path writer_path;  ///< The path that the writer was given.
  std::uint64_t file_number = 0;
};

/// Returns "capture.00000007.stamps" for "capture.stamps" and 7.
[[nodiscard]] std::filesystem::path format_rotated_path(const RotatedFileName& name);

/// Returns std::nullopt unless `path` is a possible result of format_rotated_path().
[[nodiscard]] std::optional<RotatedFileName> parse_rotated_path(const std::filesystem::path& path);

}  // namespace curlew
