#pragma once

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

  bool operator==(const LogSummary&) const = default;
};

/// A missing log is an empty one.
[[nodiscard]] Result<LogSummary> summarize_log(const std::filesystem::path& path);

}  // namespace curlew
