#pragma once

#include <zlib.h>

#include <array>
#include <cstdint>
#include <functional>
#include <limits>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"

namespace curlew {

/// The result of decoding a whole gzip stream. The default accepts every byte.
struct GzipVerification {
  static constexpr std::size_t kMaxSuffixSize = 64;

  /// The number of compressed bytes that precede any damage.
  std::uint64_t intact_size = std::numeric_limits<std::uint64_t>::max();
  std::string defect;  ///< Empty if the stream is intact.
  std::string suffix;  ///< The last decoded bytes of an intact stream.
};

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

  /// Decodes the stream that follows kMagic. Damaged deflate data, zeros included, decodes to
  /// plausible bytes, which only the checksum at the end of the member exposes.
  [[nodiscard]] static Result<GzipVerification> verify_stream(const ReadFunction& read_compressed);

  /// Ends the stream at `verification.intact_size`. Precedes any read.
  void set_verification(GzipVerification verification) { verification_ = std::move(verification); }

  [[nodiscard]] bool has_defect() const { return defect_ != nullptr; }

 private:
  /// In a defective member, this many consecutive zeros count as data that was never written.
  /// It is the size of a disk sector. Valid deflate data has one zero for each KiB of a long run.
  static constexpr std::uint64_t kMinHoleSize = 512;

  /// Returns false at the end of the input.
  Result<bool> fill_input(const ReadFunction& read_compressed);
  /// Advances `data_size_` over `bytes`, up to the member's first hole.
  void scan_for_hole(std::span<const Bytef> bytes);
  /// Returns GzipVerification::intact_size after a defect.
  Result<std::uint64_t> find_intact_size(const ReadFunction& read_compressed);

  std::string path_;
  z_stream stream_{};
  std::array<char, 16'384> input_{};
  bool is_inside_member_ = true;
  const char* defect_ = nullptr;
  GzipVerification verification_;
  // These count compressed bytes from the start of the stream.
  std::uint64_t read_size_ = kMagic.size();
  std::uint64_t member_offset_ = 0;
  std::uint64_t data_size_ = 0;
  std::uint64_t zero_count_ = 0;  ///< The length of the run of zeros at `data_size_`.
};

}  // namespace curlew
