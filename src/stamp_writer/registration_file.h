#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "stamp_format/writer_record.h"
#include "stamp_writer/writer_directory.h"

namespace curlew {

/// A writer's records, and its locked registration in a directory that has a publisher's index.
/// Thread-safe, and a sync delays no update. The functions throw std::system_error on a failure.
class RegistrationFile {
 public:
  /// `directory` must outlive the object.
  RegistrationFile(const WriterDirectory& directory, std::uint64_t writer_id);

  /// Creates the file with the kept records, if a publisher needs it and it is missing. Returns
  /// whether it did.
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

  void write_record(const LockedFile& file, std::uint64_t file_index) const;

  const WriterDirectory& directory_;
  const std::uint64_t writer_id_;
  const std::string name_;

  std::mutex sync_mutex_;  ///< Precedes `mutex_`.
  std::mutex mutex_;       ///< Guards the members after it.
  std::map<std::uint64_t, stamp_format::WriterRecord> records_;
  std::shared_ptr<LockedFile> file_;
  bool is_name_synced_ = false;
};

}  // namespace curlew
