#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "audit/history_order.h"
#include "audit/step_checkpoint.h"

// The `.oldest` files of a history directory. Each `files` is in the order of age.
namespace curlew {

/// That file exists if the size limit has deleted the files before `file`, and has their
/// checkpoint.
[[nodiscard]] std::filesystem::path get_retention_marker_path(const HistoryFile& file);

/// Returns whether `file` has an intact, nonempty marker without unknown steps. The files before it
/// may be only a part of those that it covers, so their summary must not replace it.
[[nodiscard]] bool has_complete_marker(const HistoryFile& file);

/// `files` must not be empty.
[[nodiscard]] HistoryCheckpoints recover_checkpoints(std::span<const HistoryFile> files);

[[nodiscard]] std::vector<std::string> list_marker_defects(std::span<const HistoryFile> files);

/// Returns the contents of the marker that replaces the first `expired_count` of `files`.
[[nodiscard]] Bytes summarize_expired_files(std::span<const HistoryFile> files,
                                            std::size_t expired_count);

/// Replaces `path` atomically and durably.
[[nodiscard]] Result<> write_retention_marker(const std::filesystem::path& path, ByteView contents);

/// Writes a marker that needs no data block of a full disk, and reads as a corrupt checkpoint.
[[nodiscard]] Result<> write_placeholder_marker(const std::filesystem::path& path);

}  // namespace curlew
