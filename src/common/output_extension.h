#pragma once

#include <array>
#include <filesystem>
#include <span>
#include <string_view>

#include "common/result.h"

namespace curlew {

inline constexpr auto kCompressionExtensions =
    std::to_array<std::string_view>({".gz", ".bz2", ".lz4", ".xz", ".zip", ".zst", ".zstd"});

/// Returns the extension in lower case, with its dot.
[[nodiscard]] std::string get_lower_case_extension(const std::filesystem::path& path);

/// Returns `path` without the extension that a compression program adds.
[[nodiscard]] std::string strip_compression_extension(const std::string& path);

/// Returns an input error if the name of an output file has the extension of a well-known format
/// other than `supported_extensions`. Its readers would misread or refuse the contents. The message
/// starts with `option_name`, unless that is empty.
[[nodiscard]] Result<> check_output_extension(
    std::string_view command, const std::filesystem::path& path,
    std::span<const std::string_view> supported_extensions,
    std::string_view option_name = "--output");

}  // namespace curlew
