#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "client/counter_source.h"
#include "curlew/curlew.h"
#include "stamp_format/file_encoder.h"
#include "stamp_writer/output_file.h"
#include "stamp_writer/registration_file.h"

namespace curlew {

/// The files of one writer: a single one, or numbered ones if `options` asks for rotation. The
/// files only grow, and a finished one never changes. Thread-safe. A slow sync does not delay
/// writes. Every function may block, and throws std::system_error on a failure. Once a write of
/// events has failed, every later write fails too.
///
/// Invariant: the first failure is final. It is in the last file's record, and neither a watermark
/// nor the writer's last block follows it.
class FileSeries {
 public:
  /// Creates the first file. A failure leaves no file behind. `request_publication` asks another
  /// thread to call publish_finished_files().
  FileSeries(const char* path, const curlew_stamp_file_options& options,
             std::function<void()> request_publication,
             const BootId& boot_id = read_kernel_boot_id().value_or(BootId{}));

  /// Returns the most events of a block that is certain to fit in an empty file, or else 1.
  [[nodiscard]] std::size_t get_max_block_event_count() const;

  void write_block(const stamp_format::EncodedBlock& block);

  /// Applies to the following blocks. Throws if a write has failed.
  void set_reference(const stamp_format::ReferencePoint& reference);

  /// Limits the times of the refusals and the failure so far. `time_ns` may be kNoTimeNs.
  void set_current_time(std::int64_t time_ns) { current_time_ns_ = time_ns; }

  /// Records whether an event is refused that no written block counts.
  void set_pending_refusal(bool is_pending);

  /// Records that the writer has been losing events until the current time. Does not throw.
  void record_failure(int error_number);

  /// Records that the process is ending with all its events written.
  void record_exit();

  /// Finishes the open file if its first event has reached the maximum age.
  void rotate_by_age();

  /// Makes every written block durable, and then records that in the open file, with a watermark
  /// for the events that follow those blocks.
  void record_progress(std::int64_t watermark_ns);

  /// Returns once every finished file is durable under its final name.
  void publish_finished_files();

  /// Writes the last block, and publishes every file. No write may follow.
  void finish_series();

 private:
  struct FinishedFile {
    std::shared_ptr<StampOutputFile> file;
    std::uint64_t file_index = 0;
    std::uint64_t size = 0;
  };

  /// Records a failure of `action`, and throws it.
  void run_checked(const std::function<void()>& action);
  /// Runs `action` under `write_mutex_`, unless a write has failed.
  void run_write(const std::function<void()>& action);
  void add_current_time(stamp_format::WriterRecord& record) const;
  void publish_file(const FinishedFile& finished);
  /// Makes the first `size` bytes of `file` durable, and then its record of that.
  void sync_file(StampOutputFile& file, std::uint64_t file_index, std::uint64_t size);
  // These need `write_mutex_`.
  void open_file();
  void append_block(const stamp_format::EncodedBlock& block,
                    stamp_format::BlockKind kind = stamp_format::BlockKind::kOrdinary);
  void record_block(const stamp_format::EncodedBlock& block, std::uint64_t end_offset);
  void record_pending_refusal(bool is_pending);
  void finish_file(stamp_format::BlockKind kind);
  void rotate_file();
  [[nodiscard]] bool has_space(std::size_t event_count) const;

  const curlew_stamp_file_options options_;
  const std::function<void()> request_publication_;
  const WriterDirectory directory_;
  stamp_format::FileHeader next_header_;  ///< `write_mutex_` guards it.
  RegistrationFile registration_;
  std::atomic<std::uint64_t> file_index_ = 0;  ///< Of the last file that has a record.
  std::atomic<std::int64_t> current_time_ns_ = stamp_format::kNoTimeNs;
  std::atomic<int> first_error_number_ = 0;

  std::mutex write_mutex_;  ///< Guards the members up to the next mutex.
  int write_error_number_ = 0;
  std::optional<FileNumberAllocator> numbers_;
  std::shared_ptr<StampOutputFile> file_;
  std::optional<stamp_format::FileEncoder> encoder_;
  std::chrono::steady_clock::time_point first_event_time_;
  stamp_format::ReferencePoint reference_;
  std::int64_t watermark_ns_ = stamp_format::kNoTimeNs;
  /// Follows the running sync, so it already applies to the next block.
  std::int64_t next_watermark_ns_ = stamp_format::kNoTimeNs;
  bool has_unsynced_blocks_ = true;
  bool has_pending_refusal_ = false;

  std::mutex publication_mutex_;  ///< Keeps the files' publications in order.
  int publication_error_number_ = 0;

  std::mutex finished_mutex_;  ///< Is never held during a system call.
  std::deque<FinishedFile> finished_files_;
};

}  // namespace curlew
