#pragma once

#include <zlib.h>

#include <array>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace curlew {

/// Decompresses a stream of gzip members.
class GzipDecoder {
 public:
  /// Fills a prefix of `buffer` and returns its size, which is zero only at the end of the input.
  using ReadFunction = std::function<Result<std::size_t>(std::span<char> buffer)>;

  static constexpr std::string_view kMagic = "\x1f\x8b";

  /// The caller has consumed kMagic from the stream. `path` is for error messages.
  explicit GzipDecoder(std::string path);
  GzipDecoder(const GzipDecoder&) = delete;
  GzipDecoder& operator=(const GzipDecoder&) = delete;
  ~GzipDecoder() { ::inflateEnd(&stream_); }

  /// Fills `buffer`, or less at the end. The bytes before a defect are returned before its error.
  [[nodiscard]] Result<std::size_t> read_bytes(std::span<char> buffer,
                                               const ReadFunction& read_compressed);

  [[nodiscard]] bool has_defect() const { return defect_ != nullptr; }

 private:
  std::string path_;
  z_stream stream_{};
  std::array<char, 16'384> input_{};
  bool is_inside_member_ = true;
  const char* defect_ = nullptr;
};

}  // namespace curlew
