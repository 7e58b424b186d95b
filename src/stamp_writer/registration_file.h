#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "stamp_format/writer_record.h"
#include "stamp_writer/writer_directory.h"

namespace curlew {

/// A writer's records, and its locked registrations in directories that have a publisher's index.
/// Thread-safe, and a sync delays no update. The functions throw std::system_error on a failure.
///
/// Invariant: wherever a registration is moved, it stays locked and current until the writer ends.
/// So its publisher sees each confirmed event, or that event's absence.
class RegistrationFile {
 public:
  /// `directory` must outlive the object.
  RegistrationFile(const WriterDirectory& directory, std::uint64_t writer_id);

  /// Creates a registration where a publisher needs one: in the writer's directory, and in another
  /// one that has taken its path. Returns whether it created any.
  bool register_writer();

  void add_record(std::uint64_t file_index, const stamp_format::WriterRecord& record);
  /// Does nothing if the record is not kept.
  void update_record(std::uint64_t file_index,
                     const std::function<void(stamp_format::WriterRecord&)>& update);
  /// Stops keeping the records before `file_index`. They stay in the file.
  void release_records(std::uint64_t file_index);

  void sync_records();

 private:
  struct LockedFile;

  // These need `mutex_`.
  /// Returns null if `directory` needs no new registration.
  std::shared_ptr<LockedFile> create_file(const WriterDirectory& directory, bool needs_index);
  void write_record(const LockedFile& file, std::uint64_t file_index) const;
  void write_all_files(std::uint64_t file_index) const;

  const WriterDirectory& directory_;
  const std::uint64_t writer_id_;
  const std::string name_;

  std::mutex sync_mutex_;  ///< Precedes `mutex_`.
  std::mutex mutex_;       ///< Guards the members after it.
  std::map<std::uint64_t, stamp_format::WriterRecord> records_;
  std::vector<std::shared_ptr<LockedFile>> files_;
  std::shared_ptr<LockedFile> own_file_;  ///< The last one that was created in `directory_`.
  bool is_name_synced_ = false;
};

}  // namespace curlew
