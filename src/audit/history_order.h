#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "audit/history_block.h"
#include "common/result.h"

// Lists the files of a history directory, and orders them by the age of their blocks.
namespace curlew {

struct HistoryFile {
  std::uint64_t number = 0;
  std::filesystem::path path;
  std::uint64_t size = 0;
};

[[nodiscard]] std::string format_file_name(std::uint64_t number);

/// Returns the files that have a history file's name, in the order of their numbers.
[[nodiscard]] Result<std::vector<HistoryFile>> list_history_files(
    const std::filesystem::path& directory);

[[nodiscard]] Result<std::vector<HistoryFile>> list_files_by_age(
    const std::filesystem::path& directory);

/// `files` must be in the order of their numbers. `next_block` is about to be written after them.
void sort_by_age(std::span<HistoryFile> files, const std::optional<HistoryBlock>& next_block = {});

/// Returns whether `file` may end before `first_file` starts, as a restored backup does.
[[nodiscard]] bool may_precede_file(const HistoryFile& file, const HistoryFile& first_file);

/// Reads up to `max_size` bytes. A mapping would raise SIGBUS if the file were truncated meanwhile.
[[nodiscard]] Result<Bytes> read_file_range(const std::filesystem::path& path, std::uint64_t offset,
                                            std::size_t max_size);

/// Returns the last intact block.
[[nodiscard]] std::optional<HistoryBlock> read_last_block(const HistoryFile& file);

}  // namespace curlew
