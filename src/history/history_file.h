#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace curlew {

/// Name of the history directory inside the state directory.
inline constexpr std::string_view kHistoryDirectoryName = "history";

/// A file of blocks in a history directory. docs/reference/history.md specifies the names.
struct HistoryFile {
  /// 16 hexadecimal digits, or empty in the files of releases up to 0.5.0.
  std::string series;
  /// Ascends within a series.
  std::uint64_t number = 0;
  /// Whether it has only the evidence of the expired files of its series, up to `number`.
  bool is_thinned = false;
  std::filesystem::path path;
  std::uint64_t size = 0;

  /// Returns the name that the first three members give.
  [[nodiscard]] std::string format_name() const;
};

/// Returns the files that have a history file's name, in the order of their numbers.
[[nodiscard]] Result<std::vector<HistoryFile>> list_history_files(
    const std::filesystem::path& directory);

}  // namespace curlew
