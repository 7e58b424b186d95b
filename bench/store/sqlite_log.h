#pragma once

#include <array>
#include <cstdint>
#include <filesystem>

#include "common/result.h"

namespace curlew {

/// What SQLite's recovery would find in a write-ahead log (https://sqlite.org/fileformat2.html).
struct LogSummary {
  /// The frames before the first one with a wrong checksum or salt.
  std::uint32_t valid_frame_count = 0;
  /// A transaction was started after a commit that follows those frames. A transaction starts only
  /// once the previous commit is durable, so no torn write has that effect.
  bool has_hidden_commits = false;
  std::array<std::uint32_t, 2> salt{};  ///< Changes when the log starts again.

  bool operator==(const LogSummary&) const = default;
};

/// A missing log is an empty one.
[[nodiscard]] Result<LogSummary> summarize_log(const std::filesystem::path& path);

/// Fails if the log has fewer valid frames than its index counts, which SQLite raises only after a
/// sync. Closing the index drops this process's locks on it, so it must have no connection.
[[nodiscard]] Result<> check_log_index(const std::filesystem::path& log_path,
                                       const std::filesystem::path& index_path);

/// Fails if `summary` has fewer than `indexed_count` valid frames.
[[nodiscard]] Result<> check_frame_count(const std::filesystem::path& log_path,
                                         const LogSummary& summary, std::uint32_t indexed_count);

/// The start of the "-shm" file, in native byte order (https://sqlite.org/walformat.html).
struct LogIndexHeader {
  std::array<std::uint32_t, 4> fields;
  std::uint32_t frame_count;
  std::array<std::uint32_t, 3> further_fields;
  std::array<std::uint32_t, 2> salt;
  std::array<std::uint32_t, 2> checksum;

  bool operator==(const LogIndexHeader&) const = default;
};

}  // namespace curlew
