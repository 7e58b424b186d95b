#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

// What a writer and the publisher of its directory share, besides the stamp files.

namespace curlew {

/// The byte of a stamp file that its writer locks. It is past the end of any file.
inline constexpr std::int64_t kWriterLockOffset = std::int64_t{1} << 62;

/// A watermark that is this far ahead of the host's estimate came from a wrong estimate.
inline constexpr std::int64_t kMaxWatermarkLeadNs = 5'000'000'000;

inline constexpr const char* kIndexDirectoryName = "curlew-index";
inline constexpr std::string_view kRegistrationPrefix = ".writer.";

/// In a directory with an index, a writer creates this empty file after its first file's header. It
/// outlasts the stamp files, so the publisher notices a writer whose files it has never seen.
[[nodiscard]] inline std::string format_registration_name(std::uint64_t writer_id) {
  std::array<char, 16> digits{};
  return std::string(kRegistrationPrefix)
      .append(digits.data(), std::to_chars(digits.begin(), digits.end(), writer_id, 16).ptr);
}

/// Returns whether the publisher examines a file with this name.
[[nodiscard]] inline bool is_published_name(std::string_view name) {
  return name.ends_with(".stamps") && !name.starts_with('.');
}

}  // namespace curlew
