#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace curlew {

/// The name of a rotating writer's file.
struct RotatedFileName {
  std::filesystem::path writer_path;  ///< The path that the writer was given.
  std::uint64_t file_number = 0;
  bool is_open = false;  ///< The file is not yet finished and durable.
};

/// For "feed.stamps" and 7, returns "feed.00000007.stamps" or "feed.00000007.open.stamps".
[[nodiscard]] std::filesystem::path format_rotated_path(const RotatedFileName& name);

/// Returns std::nullopt unless `path` is a possible result of format_rotated_path().
[[nodiscard]] std::optional<RotatedFileName> parse_rotated_path(const std::filesystem::path& path);

/// Returns the path that names a file's events in the `source` column: its writer's if `path` has
/// the `file_number` of the file's header, and otherwise `path`.
[[nodiscard]] std::filesystem::path get_source_path(const std::filesystem::path& path,
                                                    std::uint64_t file_number);

/// Returns whether `path` is the name that a rotating writer gives the finished file `file_number`.
[[nodiscard]] bool has_final_name(const std::filesystem::path& path, std::uint64_t file_number);

[[nodiscard]] std::filesystem::path get_writer_directory(const std::filesystem::path& writer_path);

}  // namespace curlew
