#pragma once

#include <filesystem>

#include "common/result.h"

namespace curlew {

/// Succeeds if the chronyd configuration file at `config_path` has a `refclock SOCK` line for
/// `socket_path` whose `delay` and `stratum` mark every descendant of that chronyd as fed.
[[nodiscard]] Result<> check_refclock_line(const std::filesystem::path& config_path,
                                           const std::filesystem::path& socket_path);

}  // namespace curlew
