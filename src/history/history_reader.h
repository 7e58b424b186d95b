#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "history/block_stream.h"

namespace curlew {

using StoredBlockHandler = std::function<void(const StoredBlock& stored)>;

/// Calls `handle_block` for the union of the intact blocks in `files`, in the order in which they
/// were written. The files may be from several directories and series, and may overlap. Within a
/// series, their numbers give the order; between series, the counter does within one run, and the
/// time otherwise. Ends early after a stop request. Calls `handle_duplicate`, if set, for each
/// further copy of a block.
[[nodiscard]] HistoryDefects merge_history_files(std::span<const HistoryFile> files,
                                                 const StoredBlockHandler& handle_block,
                                                 const std::stop_token& stop_token = {},
                                                 const StoredBlockHandler& handle_duplicate = {});

/// As merge_history_files(), but fails after a stop request, and without any intact block.
[[nodiscard]] Result<HistoryDefects> read_history(std::span<const HistoryFile> files,
                                                  const StoredBlockHandler& handle_block,
                                                  const std::stop_token& stop_token = {},
                                                  const StoredBlockHandler& handle_duplicate = {});

/// Calls `handle_block` for each intact block in `extent`. Fails if the file no longer has it.
[[nodiscard]] Result<> read_history_extent(const HistoryExtent& extent,
                                           const BlockHandler& handle_block);

/// Returns the history files of all `state_directories`, in the order of their numbers. Fails if
/// one has none.
[[nodiscard]] Result<std::vector<HistoryFile>> list_host_files(
    std::span<const std::filesystem::path> state_directories);

/// Returns whether a file of `files` has expired since list_host_files() returned them.
[[nodiscard]] bool has_expired_file(std::span<const HistoryFile> files,
                                    std::span<const std::filesystem::path> state_directories);

/// Returns the result of a call of `read_files` with the files of `state_directories`, during which
/// none expired. An expiry moves evidence between two files, and a reader can miss it in both.
[[nodiscard]] auto read_host_files(std::span<const std::filesystem::path> state_directories,
                                   const auto& read_files)
    -> decltype(read_files(std::vector<HistoryFile>())) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    CURLEW_ASSIGN_OR_RETURN(const std::vector<HistoryFile> files,
                            list_host_files(state_directories));
    if (auto result = read_files(files); !has_expired_file(files, state_directories)) {
      return result;
    }
  }
  return make_failure("{}: history files were deleted during each of {} reads",
                      state_directories.front().string(), kMaxAttemptCount);
}

/// Returns the machine ID in the last intact block of `files`, or an empty string. Blocks of
/// another machine precede it if the state directory came from a disk image or a backup.
[[nodiscard]] std::string find_newest_machine_id(std::span<const HistoryFile> files);

}  // namespace curlew
