#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace curlew {

/// The application name in the pcapng files of `curlewctl merge`, which can be made again.
inline constexpr std::string_view kMergeApplicationName = "curlewctl merge";

/// Returns an input error if `path` holds recorded data, which cannot be made again. An omitted
/// output name, as in `-o *.stamps`, makes the first input the output.
[[nodiscard]] Result<> check_not_recording(const std::filesystem::path& path);

}  // namespace curlew
