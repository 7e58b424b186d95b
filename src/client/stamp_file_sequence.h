#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <optional>
#include <span>

#include "client/access_monitor.h"
#include "client/disorder_tracker.h"
#include "client/fork_arbiter.h"
#include "client/owned_descriptor.h"
#include "client/private_descriptor.h"
#include "client/stamp_file_format.h"
#include "client/sync_task.h"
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

  /// Ensures that a file is open and that no other process continues it.
  void prepare_write();

  /// Watches the open file now if setuid() could remove the read permission that a watch needs.
  /// Must be serialized with this call and prepare_fork() of all sequences.
  void prepare_user_change();

  /// `is_idle_child` means that this process has inherited the writer and has not appended.
  void prepare_fork(bool is_idle_child);

  /// Follows the last write before fork().
  void share_files() { is_first_write_after_fork_ = true; }

  /// Follows fork() in the child.
  void resume_in_child() { private_descriptor_.discard_copy(); }

  /// Keeps writes to the open file from reaching another one that reuses its descriptor's number.
  /// Must run in an application's thread.
  void protect_open_file() { private_descriptor_.open_copy(descriptor_); }

  /// Tells the other processes that this one buffers events. Thread-safe, and does not block.
  void announce_append() { arbiter_.announce_append(); }

  /// Precedes a child's first append, so that an earlier append of another process has priority.
  void await_announced_write() const { arbiter_.await_announced_write(); }

  /// `page_id` describes the writer's events from `page_event_index` on, up to the end of
  /// `records`. A file with an earlier event gets the identifier 0.
  void write_records(std::span<const StampRecord> records, std::uint32_t page_id,
                     std::uint64_t page_event_index);

  /// Returns how many more events fit in the open file, or else in the next one.
  [[nodiscard]] std::uint64_t get_remaining_event_count() const;

  void record_refused_events(std::uint64_t event_count);

  /// Finishes the open file if it has an event and has reached the maximum age.
  void rotate_by_age();

  /// Finishes the open file, if any, marks the last file as such, and waits until it is durable.
  void finish_series();

  /// As finish_series(), but only syncs if another process has the writer or has appended to it.
  void finish_abandoned_series();

  /// Waits until every finished file is durable.
  void wait_for_sync();

  /// Returns whether wait_for_sync() would wait for the disk.
  [[nodiscard]] bool is_syncing() const {
    return pending_sync_.is_running() || pending_number_sync_.is_running();
  }

  /// Waits for the syncs that are running now, but does not report their errors. Thread-safe.
  void await_running_sync() const {
    pending_sync_.await_running_task();
    pending_number_sync_.await_running_task();
  }

 private:
  [[nodiscard]] bool is_rotating() const;
  /// A failure keeps the earlier watch. Needs the arbiter's lock_file_end().
  void renew_watch();
  /// Opens a file under a number that no writer has used, and returns its path.
  std::filesystem::path create_rotated_file();
  void write_bytes(std::span<const std::byte> bytes);
  void write_metadata(const StampFileMetadata& metadata);
  void update_metadata(const StampFileMetadata& metadata);
  /// Makes this process the one that continues the files. Throws EBUSY if another has written.
  void claim_files();
  /// Undoes what another process wrote to end the file or the series.
  void resume_finished_file();
  /// Returns whether another process ended or failed before it wrote the whole end record of the
  /// open file, and if so seeks to the record. Needs the arbiter's lock_file_end().
  [[nodiscard]] bool seek_missing_end_record();
  /// Writes the end record of the open file, if any, and starts to sync it in another thread.
  /// Returns false if another process has continued the files.
  bool try_finish_file(bool ends_series = false);
  /// Hands the open file, if any, to another thread, which syncs and closes it.
  void start_file_sync();
  /// As wait_for_sync(), but also reports a write error that another process's sync receives.
  void confirm_sync();
  void unmark_finished_file();
  /// Does nothing if the last file has been moved or cannot be written.
  void rewrite_finished_metadata(const StampFileMetadata& metadata);
  /// The process that finished a resumed file may delete it, for example after compressing it.
  void check_resumed_file() const;
  /// Returns false if another process may have read the end record of the open file.
  [[nodiscard]] bool is_end_unread() const;
  void write_end_record();
  [[nodiscard]] StampRecord make_end_record() const;
  [[nodiscard]] off_t get_end_offset() const;
  void close_descriptors();
  /// Throws EBADF if the application has closed the descriptor of the open file.
  void check_descriptor() const;

  std::filesystem::path path_;
  curlew_stamp_file_options options_;
  std::uint64_t writer_id_;
  std::uint64_t next_file_number_ = 0;
  ForkArbiter arbiter_;
  AccessMonitor access_monitor_;
  SyncTask pending_sync_{&arbiter_};
  SyncTask pending_number_sync_;
  std::uint64_t total_event_count_ = 0;
  bool has_lock_timed_out_ = false;
  bool is_first_write_after_fork_ = false;
  bool has_resumed_file_ = false;
  bool was_finish_denied_ = false;  ///< Another process has continued the last open file.

  // These describe the open file, or else the last one.
  OwnedDescriptor descriptor_;
  OwnedDescriptor directory_descriptor_;
  PrivateDescriptor private_descriptor_;  ///< Runs every write to `descriptor_`.
  std::uint64_t event_count_ = 0;
  DisorderTracker disorder_;
  std::chrono::steady_clock::time_point creation_time_;
  std::optional<std::int64_t> creation_offset_ns_;  ///< Of the time namespace of `creation_time_`.
  StampFileMetadata metadata_;
};

}  // namespace curlew
