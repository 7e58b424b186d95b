#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "audit/history_block.h"
#include "audit/history_order.h"
#include "audit/step_checkpoint.h"
#include "common/result.h"

namespace curlew {

/// Name of the history directory inside the state directory.
inline constexpr std::string_view kHistoryDirectoryName = "history";
/// Name of the file in the state directory that has the number of the newest history file.
inline constexpr std::string_view kHistoryNumberFileName = "history-number";
/// About seven weeks.
inline constexpr std::uint64_t kDefaultHistorySize = std::uint64_t{1} << 30;

/// Appends to the numbered files of a history directory, and deletes the oldest ones to keep their
/// total size within `max_byte_count`. It never reuses the name of a file. Not thread-safe.
class HistoryWriter {
 public:
  /// Does no I/O.
  HistoryWriter(std::filesystem::path directory, std::uint64_t max_byte_count)
      : directory_(std::move(directory)), max_byte_count_(max_byte_count) {}

  /// Blocks until `blocks` are durable. After a failure, the next call retries the unwritten blocks
  /// of the first 15 minutes, and later ones that have an alarm.
  [[nodiscard]] Result<> append_blocks(ByteView blocks, std::chrono::steady_clock::time_point now =
                                                            std::chrono::steady_clock::now());

  /// Keeps `blocks` as a failed append_blocks() does, without any I/O.
  void defer_blocks(ByteView blocks,
                    std::chrono::steady_clock::time_point now = std::chrono::steady_clock::now());

 private:
  struct UnwrittenAppend {
    Bytes blocks;
    std::chrono::steady_clock::time_point time;
  };

  struct UnwrittenMarker {
    std::filesystem::path path;
    Bytes contents;
  };

  /// Deletes the oldest of `files`, which must be in the order of their age, until the newest has
  /// room to grow.
  [[nodiscard]] Result<> delete_expired_files(std::span<const HistoryFile> files);
  /// Clears `unwritten_marker_` if it can be written.
  void flush_marker();
  void push_append(ByteView blocks, std::chrono::steady_clock::time_point now);
  /// Drops the newest element of `unwritten_appends_` unless it may stay.
  void limit_backlog();
  /// Returns whether the newest element of `unwritten_appends_` may stay.
  [[nodiscard]] bool reserve_retry_space();
  /// Writes and removes the oldest elements of `unwritten_appends_` that fit one file.
  [[nodiscard]] Result<> write_blocks();
  /// Returns the number of the newest file if another process has moved or changed the selected
  /// file, or added a later one.
  [[nodiscard]] std::optional<std::uint64_t> find_external_change() const;
  [[nodiscard]] Result<> select_file();
  [[nodiscard]] bool has_space_after(std::uint64_t file_size) const;
  [[nodiscard]] std::uint64_t get_max_file_size() const;

  std::filesystem::path directory_;
  std::uint64_t max_byte_count_;
  /// Empty until a file is selected, and after a failure to open it.
  std::filesystem::path file_path_;
  /// Excludes the bytes of failed attempts.
  std::uint64_t file_size_ = 0;
  std::uint64_t attempted_file_size_ = 0;  ///< Includes them.
  bool is_path_durable_ = false;
  std::uint64_t file_number_ = 0;
  /// As last read from kHistoryNumberFileName.
  std::optional<std::uint64_t> recorded_number_;
  std::uint64_t min_file_number_ = 0;  ///< No file with a lower number is continued.
  std::deque<UnwrittenAppend> unwritten_appends_;
  std::optional<UnwrittenMarker> unwritten_marker_;
  std::size_t unwritten_size_ = 0;
  std::size_t late_alarm_size_ = 0;
};

/// Calls `handle_block` for each intact block in `directory`, oldest first, and returns "FILE:
/// cause" for each defect. A directory without any intact block is an input error.
[[nodiscard]] Result<std::vector<std::string>> read_history(const std::filesystem::path& directory,
                                                            const BlockHandler& handle_block);

/// The bytes in [begin_offset, end_offset) of one history file.
struct HistoryExtent {
  std::uint64_t file_number = 0;
  std::size_t begin_offset = 0;
  std::size_t end_offset = 0;
};

/// As read_history(), and also passes the location of each block. Fails after a stop request.
[[nodiscard]] Result<std::vector<std::string>> read_located_history(
    const std::filesystem::path& directory,
    const std::function<void(const HistoryBlock&, const HistoryExtent&)>& handle_block,
    const std::stop_token& stop_token = {});

/// Calls `handle_block` for each intact block in `extent`. Fails if the file no longer has it.
[[nodiscard]] Result<> read_history_extent(const std::filesystem::path& directory,
                                           const HistoryExtent& extent,
                                           const BlockHandler& handle_block);

/// Lost files without an intact checkpoint count as kUnknownSteps.
[[nodiscard]] HistoryCheckpoints read_checkpoints(const std::filesystem::path& directory);

/// Returns the number of the oldest file in `directory` if the size limit has deleted those before
/// it.
[[nodiscard]] std::optional<std::uint64_t> find_first_retained_number(
    const std::filesystem::path& directory);

/// Returns the result of a call of `read_files` during which the size limit deleted nothing from
/// `directory`. A deletion moves steps from a file to the checkpoint, and a reader can miss both.
[[nodiscard]] auto retry_after_deletion(const std::filesystem::path& directory,
                                        const auto& read_files) -> decltype(read_files()) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt_index = 0; attempt_index < kMaxAttemptCount; ++attempt_index) {
    const std::optional<std::uint64_t> retained_number = find_first_retained_number(directory);
    if (auto result = read_files(); find_first_retained_number(directory) == retained_number) {
      return result;
    }
  }
  return make_failure("{}: files were deleted during each of {} reads", directory.string(),
                      kMaxAttemptCount);
}

/// Returns the machine ID in the newest intact block, or an empty string. Blocks of another machine
/// precede it if the state directory came from a disk image or a backup.
[[nodiscard]] std::string find_newest_machine_id(const std::filesystem::path& directory);

}  // namespace curlew
