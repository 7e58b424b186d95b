#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "stamp_format/records.h"
#include "stamp_writer/writer_directory.h"

namespace curlew {

/// The writer's directory holds the next number, so that it survives the archiving of every file:
/// in the file ".NAME.next", which a backup keeps, and in an extended attribute, which outlasts
/// the removal of all files. Returns 0 without either, and on a failure.
[[nodiscard]] std::uint64_t read_next_file_number(const std::filesystem::path& writer_path);

struct NumberedFile {
  std::string name;
  std::uint64_t file_number = stamp_format::FileHeader::kNoFileNumber;
  OwnedDescriptor descriptor;
  /// ".NAME.next", which the caller must sync. Empty if this user cannot write it.
  OwnedDescriptor number_descriptor;
};

/// Creates the files of a rotating writer, under numbers that no writer of its path has used.
class FileNumberAllocator {
 public:
  /// `directory` was just opened from `writer_path`, and must outlive the object. Throws
  /// std::system_error if it has a next number that this process cannot read.
  FileNumberAllocator(const WriterDirectory& directory, const std::filesystem::path& writer_path);

  /// Throws std::system_error, and then leaves no file behind.
  [[nodiscard]] NumberedFile create_file();

 private:
  const WriterDirectory& directory_;
  std::uint64_t next_file_number_ = 0;
  bool has_lock_timed_out_ = false;
};

}  // namespace curlew
