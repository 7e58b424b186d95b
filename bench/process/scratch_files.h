#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace curlew {

/// Creates `path` and its parents. If it exists, its contents are removed.
[[nodiscard]] Result<> recreate_directory(const std::filesystem::path& path);

/// Writes a file that readers see whole or not at all. It does not make the file durable.
[[nodiscard]] Result<> replace_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace curlew
