#pragma once

#include <filesystem>

#include "bench/sim/simulated_disk.h"
#include "common/result.h"

namespace curlew {

/// Returns the files of `directory`, except one that a running daemon renames meanwhile.
[[nodiscard]] sim::DiskImage read_disk_image(const std::filesystem::path& directory);

/// Replaces the contents of `directory`.
[[nodiscard]] Result<> write_disk_image(const std::filesystem::path& directory,
                                        const sim::DiskImage& image);

}  // namespace curlew
