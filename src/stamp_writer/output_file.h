#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "stamp_writer/file_numbers.h"

namespace curlew {

/// One stamp file on disk. Every function may block, and throws std::system_error on a failure. One
/// thread may write while others sync.
class StampOutputFile {
 public:
  /// Creates the next file of `numbers`, or if that is null, the file with the writer's name. The
  /// file is locked while the object exists. `directory` must outlive it.
  StampOutputFile(const WriterDirectory& directory, FileNumberAllocator* numbers);

  [[nodiscard]] std::uint64_t get_file_number() const { return file_.file_number; }

  /// Appends the bytes that a failure of the previous call left unwritten, and then `bytes`.
  void write_bytes(const std::vector<std::byte>& bytes);

  /// For the writing thread: fails with ESTALE if the file was unlinked or its size was changed.
  void check_file() const;

  /// Makes the written bytes and the file's name durable. Once it has failed it always fails,
  /// because the kernel reports a lost write only once.
  void sync_file();

  /// Gives the file, which must be complete and synced, its final name.
  void publish_file() const;

  void remove_file() const { directory_.remove_name(file_.name); }

 private:
  const WriterDirectory& directory_;
  NumberedFile file_;  ///< `sync_mutex_` guards its `number_descriptor`.
  LivenessLock lock_;
  bool has_link_count_;  ///< Some network file systems always report 0.
  std::uint64_t written_size_ = 0;
  std::vector<std::byte> unwritten_bytes_;

  std::mutex sync_mutex_;  ///< Guards the members after it.
  bool is_name_synced_ = false;
  int sync_error_number_ = 0;
};

}  // namespace curlew
