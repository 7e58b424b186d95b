#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "platform/file_descriptor.h"
#include "stamp_format/writer_record.h"

namespace curlew {

/// Reads one writer's registration. A missing or empty one has no records.
class RegistrationReader {
 public:
  [[nodiscard]] static Result<RegistrationReader> open(const std::filesystem::path& directory,
                                                       std::uint64_t writer_id);

  /// Returns whether the writer keeps records. It has then confirmed no event of a file whose index
  /// is at least get_record_count().
  [[nodiscard]] bool has_records() const { return descriptor_.is_open(); }
  // These two describe the time of open(). Without the lock, no record changes any more.
  [[nodiscard]] bool is_locked() const { return is_locked_; }
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }

  /// Returns std::nullopt if the record is damaged, or its file preceded the registration.
  [[nodiscard]] Result<std::optional<stamp_format::WriterRecord>> read_record(
      std::uint64_t file_index) const;

 private:
  [[nodiscard]] Result<stamp_format::WriterRecord> read_slot(std::uint64_t file_index) const;

  std::uint64_t writer_id_ = 0;
  FileDescriptor descriptor_;
  bool is_locked_ = false;
  std::uint64_t record_count_ = 0;
};

/// Returns those of `writer_ids` that have a locked registration in any directory of this host, or
/// none if /proc/locks is unreadable. The read can take tens of milliseconds.
[[nodiscard]] std::set<std::uint64_t> select_running_writers(std::set<std::uint64_t> writer_ids);

}  // namespace curlew
