#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "stream/decompressor.h"
#include "stream/raw_input.h"

namespace curlew {

/// A reader of an input's decompressed bytes. Unless it salvages, it returns only those that the
/// compression format's checks accept, and then an input error if there are others.
class InputFile {
 public:
  /// Stores the pipes among `paths`, and checks the compressed inputs. Fails if one is given twice.
  [[nodiscard]] static Result<std::vector<InputFile>> open_inputs(
      std::span<const std::string> paths, bool salvages = false);

  /// As open_inputs(), but an uncompressed pipe is stored only if `is_read_twice`. Otherwise it
  /// supports only read_bytes(), read_available() and peek_bytes().
  [[nodiscard]] static Result<InputFile> open_input(const std::string& path,
                                                    bool is_read_twice = true);

  [[nodiscard]] static InputFile open_uncompressed(std::shared_ptr<RawInput> raw) {
    return {std::move(raw), nullptr, nullptr};
  }

  /// Returns an independent reader of the same bytes, at offset 0.
  [[nodiscard]] InputFile reopen_input() const { return {raw_, format_, check_}; }

  /// Returns the number of bytes read, which is less than the buffer's size only at the end. The
  /// bytes before a defect are returned before its error.
  [[nodiscard]] Result<std::size_t> read_bytes(std::span<char> buffer);
  /// As read_bytes(), but stops before the first salvaged byte, so is_salvaging() is exact.
  [[nodiscard]] Result<std::size_t> read_available(std::span<char> buffer);

  /// As read_bytes(), into the representation of `objects`.
  template <typename Object>
  [[nodiscard]] Result<std::size_t> read_objects(std::span<Object> objects) {
    return read_bytes({reinterpret_cast<char*>(objects.data()), objects.size_bytes()});
  }

  /// Returns the next `byte_count` bytes, or fewer at the end, without consuming them.
  [[nodiscard]] Result<std::string> peek_bytes(std::size_t byte_count);

  /// Unless is_seekable(), the next read decodes up to `offset`, from the start if it is behind.
  void seek_offset(std::uint64_t offset);
  /// Returns the last `byte_count` readable bytes, or all of fewer.
  [[nodiscard]] Result<std::string> read_suffix(std::size_t byte_count) const;

  [[nodiscard]] RawInput& get_raw_input() const { return *raw_; }
  [[nodiscard]] const std::string& get_path() const { return raw_->get_path(); }
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }
  [[nodiscard]] bool is_seekable() const { return format_ == nullptr; }
  /// These count the readable bytes, and those of them that are not salvaged.
  [[nodiscard]] std::uint64_t get_size() const {
    return check_ ? check_->readable_size : raw_->get_size();
  }
  [[nodiscard]] std::uint64_t get_verified_size() const {
    return check_ ? check_->verified_size : UINT64_MAX;
  }
  [[nodiscard]] bool is_salvaging() const { return offset_ > get_verified_size(); }
  /// Returns why a compressed input ends early, or an empty string.
  [[nodiscard]] std::string get_defect() const { return check_ ? check_->defect : ""; }

 private:
  InputFile(std::shared_ptr<RawInput> raw, const CompressionFormat* format,
            std::shared_ptr<const CompressionCheck> check)
      : raw_(std::move(raw)), format_(format), check_(std::move(check)) {}

  static Result<InputFile> check_input(const std::shared_ptr<RawInput>& raw, bool salvages);
  Result<std::size_t> read_decoded(std::uint64_t offset, std::span<char> buffer);

  std::shared_ptr<RawInput> raw_;
  const CompressionFormat* format_;  ///< Null for an uncompressed input, like `check_`.
  std::shared_ptr<const CompressionCheck> check_;
  std::unique_ptr<Decompressor> decompressor_;
  std::uint64_t offset_ = 0;
  std::string peeked_bytes_;  ///< They start at `offset_`.
};

}  // namespace curlew
