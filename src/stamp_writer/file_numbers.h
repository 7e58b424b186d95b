#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

#include "client/owned_descriptor.h"
#include "stamp_format/file_name.h"

namespace curlew {

/// The writer's directory holds the next number, so that it survives the archiving of every file:
/// in an extended attribute or, if that fails, in the file ".NAME.next". Returns 0 without either.
[[nodiscard]] std::uint64_t read_next_file_number(const std::filesystem::path& writer_path);

struct NumberedFile {
  RotatedFileName name;
  OwnedDescriptor descriptor;
  /// ".NAME.next", which the caller must sync. Empty if the directory's attribute has the number.
  OwnedDescriptor number_descriptor;
};

/// Creates the files of a rotating writer, under numbers that no writer of its path has used.
class FileNumberAllocator {
 public:
  explicit FileNumberAllocator(const std::filesystem::path& writer_path);

  /// `directory` is the writer's, or empty if that is unreadable. Throws std::system_error, and
  /// then leaves no file behind.
  [[nodiscard]] NumberedFile create_file(const OwnedDescriptor& directory);

 private:
  std::filesystem::path writer_path_;
  std::uint64_t next_file_number_ = 0;
  bool has_lock_timed_out_ = false;
};

}  // namespace curlew
