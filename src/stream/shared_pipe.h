#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "platform/scratch_file.h"

namespace curlew {

/// A pipe that several readers read from its start.
class SharedPipe {
 public:
  /// The pipes of one merge, which a single process may feed.
  struct Group {
    std::vector<std::weak_ptr<SharedPipe>> pipes;  ///< Complete before the first read.
    std::atomic<bool> has_stalled = false;
    bool prints_warnings = false;
    /// See exceeds_storage_limit().
    std::atomic<bool> has_storage_limit = true;
    std::atomic<std::uint64_t> space_divisor = 8;
    std::atomic<std::uint64_t> spilled_size = 0;
    std::mutex mutex;                       ///< Guards the members below.
    std::weak_ptr<ScratchFile> spill_file;  ///< Shared, to save descriptors.
    std::uint64_t spill_file_size = 0;
    /// Pipes without a reader. Closing one would send SIGPIPE to a producer of the others.
    std::vector<FileDescriptor> unread_descriptors;
  };

  /// `path` is used in error messages. While a read waits for input, the pipes in `group` store
  /// theirs, because the producer may be blocked on one of them.
  SharedPipe(std::string path, FileDescriptor descriptor, std::shared_ptr<Group> group)
      : path_(std::move(path)), descriptor_(std::move(descriptor)), group_(std::move(group)) {}
  SharedPipe(const SharedPipe&) = delete;
  SharedPipe& operator=(const SharedPipe&) = delete;
  ~SharedPipe();

  /// Fills a prefix of `buffer` from `offset`, and returns its size, which is 0 only at the end.
  /// `has_other_readers` must be true if any reader will need these or earlier bytes again.
  [[nodiscard]] Result<std::size_t> read_bytes(std::uint64_t offset, std::span<char> buffer,
                                               bool has_other_readers);

  /// Frees the stored bytes, and stores no more. No read may follow.
  void discard_input();

 private:
  struct Extent {
    std::shared_ptr<ScratchFile> file;
    std::uint64_t file_offset;
    std::uint64_t size;
  };

  /// `index` is relative to `stored_offset_`.
  Result<std::size_t> read_stored_bytes(std::uint64_t index, std::span<char> buffer,
                                        bool has_other_readers);
  Result<> wait_until_readable();
  /// Returns any failure, and whether the storage limit stopped a pipe.
  std::pair<Result<>, bool> store_other_pipes();
  /// Returns whether /proc shows writers of this pipe, none of which writes another of the group.
  [[nodiscard]] bool has_separate_producer() const;
  /// Returns false if the storage limit prevents it.
  Result<bool> store_available_bytes();
  /// Returns whether spill_full_buffer() would take space that the merge may need for its events.
  [[nodiscard]] bool exceeds_storage_limit() const;
  /// Releases the extents that end at or before `end_index`.
  void release_extents(std::uint64_t end_index);
  /// Moves `buffered_bytes_` to a spill file if they exceed 1 MiB. A failure loses no byte.
  Result<> spill_full_buffer();

  std::mutex mutex_;
  std::string path_;
  FileDescriptor descriptor_;
  std::shared_ptr<Group> group_;
  /// The bytes read from this offset on are in `extents_`, followed by `buffered_bytes_`.
  std::uint64_t stored_offset_ = 0;
  std::map<std::uint64_t, Extent> extents_;  ///< By their end, relative to `stored_offset_`.
  std::uint64_t spilled_size_ = 0;
  Result<> spill_result_;  ///< A failure lasts until the stored bytes have been read.
  std::string buffered_bytes_;
  std::optional<char> first_byte_;
  bool discards_input_ = false;  ///< For readers, the pipe ends after the stored bytes.
  Result<> wait_result_;  ///< A failure is permanent, because the caller discards a partial read.
};

}  // namespace curlew
