#include "stream/compression_format.h"

#include <bzlib.h>
#include <lz4frame.h>
#include <lzma.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <new>

namespace curlew {
namespace {

void require_allocation(bool has_succeeded) {
  if (!has_succeeded) {
    throw std::bad_alloc();
  }
}

/// Calls `decode` on a stream of zlib, liblzma or libbz2, whose buffers have the same member names.
template <typename Stream>
auto decode_stream(Stream& stream, std::span<char>& input, std::span<char>& output,
                   const auto& decode) {
  stream.next_in = reinterpret_cast<decltype(stream.next_in)>(input.data());
  stream.avail_in = static_cast<decltype(stream.avail_in)>(input.size());
  stream.next_out = reinterpret_cast<decltype(stream.next_out)>(output.data());
  stream.avail_out = static_cast<decltype(stream.avail_out)>(output.size());
  const auto code = decode();
  input = input.last(stream.avail_in);
  output = output.last(stream.avail_out);
  return code;
}

class GzipDecoder final : public MemberDecoder {
 public:
  GzipDecoder() {
    constexpr int kGzipWindowBits = MAX_WBITS + 16;
    require_allocation(inflateInit2(&stream_, kGzipWindowBits) == Z_OK);
  }
  ~GzipDecoder() override { ::inflateEnd(&stream_); }

  Status decode_bytes(std::span<char>& input, std::span<char>& output) override {
    const int code =
        decode_stream(stream_, input, output, [&] { return ::inflate(&stream_, Z_NO_FLUSH); });
    return {code == Z_STREAM_END, stream_.msg};
  }

 private:
  z_stream stream_{};
};

class ZstdDecoder final : public MemberDecoder {
 public:
  ZstdDecoder() { require_allocation(context_ != nullptr); }
  ~ZstdDecoder() override { ::ZSTD_freeDCtx(context_); }

  Status decode_bytes(std::span<char>& input, std::span<char>& output) override {
    ZSTD_inBuffer source{input.data(), input.size(), 0};
    ZSTD_outBuffer destination{output.data(), output.size(), 0};
    const std::size_t code = ::ZSTD_decompressStream(context_, &destination, &source);
    input = input.subspan(source.pos);
    output = output.subspan(destination.pos);
    return {code == 0, ::ZSTD_isError(code) != 0 ? ::ZSTD_getErrorName(code) : nullptr};
  }

 private:
  ZSTD_DCtx* context_ = ::ZSTD_createDCtx();
};

class Lz4Decoder final : public MemberDecoder {
 public:
  Lz4Decoder() {
    require_allocation(::LZ4F_createDecompressionContext(&context_, LZ4F_VERSION) == 0);
  }
  ~Lz4Decoder() override { ::LZ4F_freeDecompressionContext(context_); }

  Status decode_bytes(std::span<char>& input, std::span<char>& output) override {
    std::size_t input_size = input.size();
    std::size_t output_size = output.size();
    const std::size_t code = ::LZ4F_decompress(context_, output.data(), &output_size, input.data(),
                                               &input_size, nullptr);
    input = input.subspan(input_size);
    output = output.subspan(output_size);
    return {code == 0, ::LZ4F_isError(code) != 0 ? ::LZ4F_getErrorName(code) : nullptr};
  }

 private:
  LZ4F_dctx* context_ = nullptr;
};

class XzDecoder final : public MemberDecoder {
 public:
  XzDecoder() {
    constexpr std::uint64_t kMaxMemorySize = std::uint64_t{256} << 20;  // xz -9 needs 65 MiB.
    require_allocation(::lzma_stream_decoder(&stream_, kMaxMemorySize, 0) == LZMA_OK);
  }
  ~XzDecoder() override { ::lzma_end(&stream_); }

  Status decode_bytes(std::span<char>& input, std::span<char>& output) override {
    const lzma_ret code =
        decode_stream(stream_, input, output, [&] { return ::lzma_code(&stream_, LZMA_RUN); });
    if (code == LZMA_MEMLIMIT_ERROR) {
      return {.error = "the dictionary exceeds 256 MiB"};
    }
    const bool is_valid = code == LZMA_OK || code == LZMA_STREAM_END || code == LZMA_BUF_ERROR;
    return {code == LZMA_STREAM_END, is_valid ? nullptr : "the data is corrupt"};
  }

 private:
  lzma_stream stream_{};
};

class Bzip2Decoder final : public MemberDecoder {
 public:
  Bzip2Decoder() { require_allocation(::BZ2_bzDecompressInit(&stream_, 0, 0) == BZ_OK); }
  ~Bzip2Decoder() override { ::BZ2_bzDecompressEnd(&stream_); }

  Status decode_bytes(std::span<char>& input, std::span<char>& output) override {
    const int code =
        decode_stream(stream_, input, output, [&] { return ::BZ2_bzDecompress(&stream_); });
    return {code == BZ_STREAM_END, code < 0 ? "the data is corrupt" : nullptr};
  }

 private:
  bz_stream stream_{};
};

template <typename Decoder>
std::unique_ptr<MemberDecoder> make_member_decoder() {
  return std::make_unique<Decoder>();
}

}  // namespace

const CompressionFormat* find_compression_format(std::string_view prefix) {
  static constexpr auto kFormats = std::to_array<CompressionFormat>({
      {"gzip", "\x1f\x8b", make_member_decoder<GzipDecoder>},
      {"zstd", "\x28\xb5\x2f\xfd", make_member_decoder<ZstdDecoder>},
      {"zstd", "\x50\x2a\x4d\x18", make_member_decoder<ZstdDecoder>},  // pzstd's skippable frame.
      {"lz4", "\x04\x22\x4d\x18", make_member_decoder<Lz4Decoder>},
      {"xz", "\3757zXZ", make_member_decoder<XzDecoder>},
      {"bzip2", "BZh", make_member_decoder<Bzip2Decoder>},
      {"legacy lz4", "\x02\x21\x4c\x18"},
      {"zip", "PK\3\4"},
      {"7z", "7z\xbc\xaf"},
      {"LZW", "\x1f\x9d"},
  });
  const auto* const format = std::ranges::find_if(
      kFormats,
      [prefix](const CompressionFormat& entry) { return prefix.starts_with(entry.magic); });
  return format != kFormats.end() ? format : nullptr;
}

}  // namespace curlew
