#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "stamp_format/records.h"
#include "stamp_writer/file_numbers.h"

namespace curlew {

/// One stamp file on disk. Every function may block, and throws std::system_error on a failure. One
/// thread may write while others sync.
class StampOutputFile {
 public:
  /// Creates `path`, or the next file of `numbers` if that is not null. The file is locked until
  /// the object or the process ends, which shows other processes that its writer is alive.
  StampOutputFile(const std::filesystem::path& path, FileNumberAllocator* numbers);

  [[nodiscard]] std::uint64_t get_file_number() const;

  /// Appends the bytes that a failure of the previous call left unwritten, and then `bytes`.
  void write_bytes(const std::vector<std::byte>& bytes);

  /// Makes the written bytes and the file's name durable. Once it has failed it always fails,
  /// because the kernel reports a lost write only once.
  void sync_file();

  /// Syncs the file, which must be complete, and then gives it its final name.
  void publish_file();

  void remove_file() const;

  /// Creates the writer's registration, if the directory has a publisher's index. The next
  /// sync_file() makes it durable.
  void register_writer(std::uint64_t writer_id) const;

 private:
  struct Unmapper {
    void operator()(void* address) const;
  };

  void sync_directory() const;
  void lock_file();

  std::filesystem::path path_;
  std::optional<RotatedFileName> rotated_name_;
  OwnedDescriptor directory_;  ///< Empty without read permission, which a sync needs.
  OwnedDescriptor descriptor_;
  std::unique_ptr<void, Unmapper> lock_mapping_;
  std::vector<std::byte> unwritten_bytes_;

  std::mutex sync_mutex_;  ///< Guards the members after it.
  OwnedDescriptor number_descriptor_;
  bool is_name_synced_ = false;
  int sync_error_number_ = 0;
};

}  // namespace curlew
