#pragma once

#include <memory>
#include <span>
#include <string_view>

namespace curlew {

/// Decodes one member of a compressed file. zstd and lz4 call it a frame, xz and bzip2 a stream.
class MemberDecoder {
 public:
  struct Status {
    bool has_ended = false;  ///< The member has passed its check, and all its bytes are output.
    const char* error = nullptr;
  };

  MemberDecoder() = default;
  MemberDecoder(const MemberDecoder&) = delete;
  MemberDecoder& operator=(const MemberDecoder&) = delete;
  virtual ~MemberDecoder() = default;

  /// Removes the consumed prefix from `input`, and the filled one from `output`.
  [[nodiscard]] virtual Status decode_bytes(std::span<char>& input, std::span<char>& output) = 0;
};

struct CompressionFormat {
  static constexpr std::size_t kMaxMagicSize = 6;

  std::string_view name;
  std::string_view magic;
  std::unique_ptr<MemberDecoder> (*make_decoder)() = nullptr;  ///< Null if it is not supported.
};

/// Returns the format of a file that starts with `prefix`, or null if it is not compressed.
[[nodiscard]] const CompressionFormat* find_compression_format(std::string_view prefix);

}  // namespace curlew
