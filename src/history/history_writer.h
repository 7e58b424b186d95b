#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <filesystem>

#include "common/byte_stream.h"
#include "common/result.h"
#include "history/history_file.h"

namespace curlew {

/// About seven weeks.
inline constexpr std::uint64_t kDefaultHistorySize = std::uint64_t{1} << 30;

/// Appends to new files of a history directory, and thins the oldest ones to keep their total size
/// within `max_byte_count`. It continues the series of the newest file, never writes to a file that
/// it did not create, and never reuses a name. Not thread-safe.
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

  void push_append(ByteView blocks, std::chrono::steady_clock::time_point now);
  /// Drops the newest element of `unwritten_appends_` unless it may stay.
  void limit_backlog();
  /// Returns whether the newest element of `unwritten_appends_` may stay.
  [[nodiscard]] bool reserve_retry_space();
  /// Writes and removes the oldest elements of `unwritten_appends_` that fit one file.
  [[nodiscard]] Result<> write_blocks();
  /// Returns false if the file is full, or another process has moved or changed it.
  [[nodiscard]] bool can_append_to_file() const;
  [[nodiscard]] Result<> create_file();
  [[nodiscard]] std::uint64_t get_max_file_size() const;

  std::filesystem::path directory_;
  std::uint64_t max_byte_count_;
  /// The last created file. Its size excludes the bytes of failed attempts.
  HistoryFile file_;
  std::uint64_t attempted_file_size_ = 0;  ///< Includes them.
  bool is_path_durable_ = false;
  bool needs_expiry_ = false;
  std::deque<UnwrittenAppend> unwritten_appends_;

  std::size_t unwritten_size_ = 0;
  std::size_t late_alarm_size_ = 0;
};

}  // namespace curlew
