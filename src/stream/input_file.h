#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "stream/gzip_decoder.h"
#include "stream/shared_pipe.h"

namespace curlew {

/// A reader of a file or pipe, which may be compressed with gzip. Near RLIMIT_NOFILE, it closes a
/// regular file between reads, so the number of inputs is independent of that limit.
class InputFile {
 public:
  using Identity = std::pair<dev_t, ino_t>;
  using Opener = std::function<Result<InputFile>()>;

  /// The path "-" is standard input. A pipe stores nothing, so it does not support take_opener().
  [[nodiscard]] static Result<InputFile> open_input(const std::string& path);

  /// As open_input(), but does not wait for a producer, and adds a pipe to `pipe_group`. Call
  /// detect_compression() before any read. Supports take_opener().
  [[nodiscard]] static Result<InputFile> open_without_reading(
      const std::string& path, const std::shared_ptr<SharedPipe::Group>& pipe_group);
  [[nodiscard]] Result<> detect_compression();

  /// Decodes the whole of a compressed input, so that no read returns damaged bytes. A pipe is
  /// stored. The first read calls it otherwise.
  [[nodiscard]] Result<> verify_compression();
  /// Lets reads return bytes that a later checksum would reject. Precedes any read.
  void skip_verification() { verification_.emplace(); }

  /// Returns a function that opens the input again at its start. A pipe stores what is read, in
  /// TMPDIR past 1 MiB, until this has been called and every copy of the result is destroyed. Call
  /// it only once. The result must outlive the files that it opens.
  [[nodiscard]] Opener take_opener();

  /// Returns the number of bytes read, which is less than the buffer's size only at the end.
  [[nodiscard]] Result<std::size_t> read_bytes(std::span<char> buffer);

  /// As read_bytes(), into the representation of `objects`.
  template <typename Object>
  [[nodiscard]] Result<std::size_t> read_objects(std::span<Object> objects) {
    return read_bytes({reinterpret_cast<char*>(objects.data()), objects.size_bytes()});
  }

  /// Requires is_seekable().
  void seek_offset(std::uint64_t offset) {
    offset_ = static_cast<off_t>(offset);
    peeked_bytes_.clear();
  }

  /// Reads at `offset` without changing the current one. Requires is_seekable().
  [[nodiscard]] Result<std::size_t> read_at_offset(std::uint64_t offset, std::span<char> buffer);

  /// Replaces the kernel's readahead, which can far exceed a slice, by prefetch_bytes().
  void disable_readahead();
  /// Starts to load `byte_count` bytes from the current offset into the page cache.
  [[nodiscard]] Result<> prefetch_bytes(std::uint64_t byte_count);

  /// Returns the next `byte_count` bytes, or fewer at the end, without consuming them.
  [[nodiscard]] Result<std::string> peek_bytes(std::size_t byte_count);

  /// Returns the last `byte_count` bytes, or all of a shorter file. A compressed file gives at
  /// most GzipVerification::kMaxSuffixSize, and none if it has a defect. Requires is_reopenable().
  [[nodiscard]] Result<std::string> read_suffix(std::size_t byte_count);
  /// Reads to the end or to a defect, and returns at most the last `byte_count` bytes.
  [[nodiscard]] Result<std::string> skip_to_suffix(std::size_t byte_count);

  [[nodiscard]] const std::string& get_path() const { return path_; }
  /// Returns null if is_reopenable().
  [[nodiscard]] const std::shared_ptr<SharedPipe>& get_pipe() const { return pipe_; }
  [[nodiscard]] bool is_seekable() const { return is_reopenable_ && !decoder_; }
  /// Returns whether open_input() can read the same bytes again.
  [[nodiscard]] bool is_reopenable() const { return is_reopenable_; }
  /// Returns the size of a seekable file when it was last opened.
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] Identity get_identity() const { return *identity_; }

 private:
  explicit InputFile(std::string path) : path_(std::move(path)) {}

  Result<> open_descriptor();
  Result<std::size_t> read_once(std::span<char> buffer);
  Result<std::size_t> read_descriptor(std::span<char> buffer);

  std::string path_;
  FileDescriptor descriptor_;
  std::shared_ptr<SharedPipe> pipe_;  ///< Replaces `descriptor_` unless `is_reopenable_`.
  /// Set by take_opener(). It expires with the last opener.
  std::optional<std::weak_ptr<const std::string>> opener_path_;
  std::optional<Identity> identity_;
  bool is_regular_ = false;
  bool is_reopenable_ = false;
  bool closes_between_reads_ = false;
  bool has_readahead_ = true;
  std::uint64_t size_ = 0;
  off_t offset_ = 0;
  std::string peeked_bytes_;
  std::unique_ptr<GzipDecoder> decoder_;
  std::optional<GzipVerification> verification_;
};

}  // namespace curlew
