#pragma once

#include <filesystem>

#include "common/result.h"

namespace curlew {

/// Fails with ENODEV if /etc/fstab has a file system for `directory` that a boot does not wait for,
/// and it is not mounted. The path then names an empty mount point.
[[nodiscard]] Result<> check_mounted(const std::filesystem::path& directory);

}  // namespace curlew
