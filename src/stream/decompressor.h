#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "stream/compression_format.h"
#include "stream/raw_input.h"

namespace curlew {

/// What a pass over a whole compressed input found. The sizes count decoded bytes.
struct CompressionCheck {
  static constexpr std::size_t kMaxSuffixSize = 256;

  std::uint64_t verified_size = 0;  ///< Of the members that passed their checks.
  std::uint64_t readable_size = 0;  ///< Exceeds `verified_size` only by salvaged bytes.
  std::string defect;               ///< Empty if the input is intact.
  std::string suffix;               ///< The last bytes of an intact input.
};

/// Decodes the members of a compressed input in order. Zeros may follow the last one.
class Decompressor {
 public:
  /// `input` must outlive the decompressor, which reads it up to `end_offset`.
  Decompressor(RawInput& input, const CompressionFormat& format, std::uint64_t end_offset)
      : input_(input), format_(format), end_offset_(end_offset) {}

  /// Damaged data decodes to plausible bytes, which only the check at the end of a member exposes.
  [[nodiscard]] static Result<CompressionCheck> check_input(RawInput& input,
                                                            const CompressionFormat& format,
                                                            bool salvages);

  /// Fills `buffer`, or less at the end or at a defect. The bytes are not verified.
  [[nodiscard]] Result<std::size_t> read_bytes(std::span<char> buffer);

  [[nodiscard]] std::uint64_t get_decoded_size() const { return decoded_size_; }

 private:
  /// Decodes the rest, and returns its last CompressionCheck::kMaxSuffixSize bytes.
  Result<std::string> skip_to_end();
  /// Returns the offset after the input's last nonzero byte.
  Result<std::uint64_t> find_padding_offset();

  RawInput& input_;
  const CompressionFormat& format_;
  std::uint64_t end_offset_;
  std::unique_ptr<MemberDecoder> decoder_;  ///< Null between members.
  std::array<char, 16'384> buffer_{};
  std::span<char> unread_bytes_;  ///< In `buffer_`, up to `read_offset_`.
  std::uint64_t read_offset_ = 0;
  std::uint64_t member_offset_ = 0;
  std::uint64_t decoded_size_ = 0;
  std::uint64_t verified_size_ = 0;
  const char* defect_ = nullptr;
};

}  // namespace curlew
