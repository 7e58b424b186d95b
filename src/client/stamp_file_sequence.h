#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <span>

#include "client/fork_arbiter.h"
#include "client/stamp_file_format.h"
#include "curlew/curlew.h"

namespace curlew {

/// The stamp files of one writer: a single file, or numbered ones if `options` asks for rotation.
/// Every function may block, and throws std::system_error on a failure. Not thread-safe.
class StampFileSequence {
 public:
  /// The size of a file with one event.
  static constexpr std::uint64_t kMinFileSize =
      sizeof(StampFileHeader) + sizeof(StampFileMetadata) + 2 * sizeof(StampRecord);

  StampFileSequence(const char* path, const curlew_stamp_file_options& options);
  StampFileSequence(const StampFileSequence&) = delete;
  StampFileSequence& operator=(const StampFileSequence&) = delete;
  ~StampFileSequence();

  /// Creates the next file. None may be open. A failure leaves no file behind.
  void open_file();

  /// `page_id` describes `records` and all earlier ones.
  void write_records(std::span<const StampRecord> records, std::uint32_t page_id);

  void record_refused_events(std::uint64_t event_count);

  /// Finishes the open file if it has an event and has reached the maximum age.
  void rotate_by_age();

  /// Writes the end record of the open file, if any, and starts to sync it in another thread.
  void finish_file();

  /// Waits until every finished file is durable.
  void wait_for_sync();

 private:
  [[nodiscard]] bool is_rotating() const;
  void write_bytes(std::span<const std::byte> bytes);
  void update_metadata(const StampFileMetadata& metadata);
  /// Ensures that a file is open and that no other process continues it.
  void prepare_write();
  /// Returns false if another process has continued the files.
  bool try_finish_file();
  void close_descriptors();

  std::filesystem::path path_;
  curlew_stamp_file_options options_;
  std::uint64_t writer_id_;
  std::uint64_t next_file_number_ = 0;
  ForkArbiter arbiter_;
  std::future<void> pending_sync_;

  // These describe the open file.
  int descriptor_ = -1;
  int directory_descriptor_ = -1;
  std::uint64_t event_count_ = 0;
  std::int64_t max_time_ns_ = 0;
  std::chrono::steady_clock::time_point creation_time_;
  StampFileMetadata metadata_;
};

}  // namespace curlew
