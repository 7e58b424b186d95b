#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

// What a writer and the publisher of its directory share, besides the stamp files.

namespace curlew {

/// The byte of a stamp file or a registration that its writer locks. It is past the end of any
/// file.
inline constexpr std::int64_t kWriterLockOffset = std::int64_t{1} << 62;

/// Returns the length of the lock on a registration, which starts at kWriterLockOffset. It
/// identifies the writer in /proc/locks, where a publisher sees it without access to the file.
[[nodiscard]] constexpr std::int64_t get_registration_lock_length(std::uint64_t writer_id) {
  return static_cast<std::int64_t>(writer_id >> 3) + 2;
}

/// A watermark that is this far ahead of the host's estimate came from a wrong estimate.
inline constexpr std::int64_t kMaxWatermarkLeadNs = 5'000'000'000;

inline constexpr const char* kIndexDirectoryName = "curlew-index";
inline constexpr std::string_view kRegistrationPrefix = ".writer.";

[[nodiscard]] inline std::string format_writer_file_name(std::string_view prefix,
                                                         std::uint64_t writer_id) {
  std::array<char, 16> digits{};
  return std::string(prefix).append(digits.data(),
                                    std::to_chars(digits.begin(), digits.end(), writer_id, 16).ptr);
}

/// In a directory with an index, a writer creates this file after its first file's header. It has a
/// WriterRecord for each file, except that a writer of release 0.6.0 leaves it empty and unlocked.
[[nodiscard]] inline std::string format_registration_name(std::uint64_t writer_id) {
  return format_writer_file_name(kRegistrationPrefix, writer_id);
}

/// Returns whether `name` looks like a stamp file's, but is one that no merger may read.
[[nodiscard]] inline bool is_hidden_stamp_name(std::string_view name) {
  // The rotated files of the writer ".stamps" have their number last.
  return (name.starts_with('.') && name.ends_with(".stamps")) || name.starts_with(".stamps.");
}

/// Returns whether the publisher examines a file with this name.
[[nodiscard]] inline bool is_published_name(std::string_view name) {
  return name.ends_with(".stamps") && !name.starts_with('.');
}

}  // namespace curlew
