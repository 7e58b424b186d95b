#include "stream/gzip_decoder.h"

#include <algorithm>
#include <new>

namespace curlew {

GzipDecoder::GzipDecoder(std::string path) : path_(std::move(path)) {
  constexpr int kGzipWindowBits = MAX_WBITS + 16;
  if (inflateInit2(&stream_, kGzipWindowBits) != Z_OK) {
    throw std::bad_alloc();
  }
  stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
  stream_.avail_in = static_cast<uInt>(kMagic.copy(input_.data(), kMagic.size()));
}

Result<std::size_t> GzipDecoder::read_bytes(std::span<char> buffer,
                                            const ReadFunction& read_compressed) {
  stream_.next_out = reinterpret_cast<Bytef*>(buffer.data());
  stream_.avail_out = static_cast<uInt>(buffer.size());
  while (stream_.avail_out > 0 && defect_ == nullptr) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_input, fill_input(read_compressed));
    if (!has_input && !is_inside_member_ && verification_.defect.empty()) {
      break;
    }
    const Bytef* const first_byte = stream_.next_in;
    const int status = ::inflate(&stream_, Z_NO_FLUSH);
    scan_for_hole({first_byte, stream_.next_in});
    is_inside_member_ = status != Z_STREAM_END;
    if (status == Z_STREAM_END) {
      ::inflateReset(&stream_);
      member_offset_ = data_size_ = read_size_ - stream_.avail_in;
      zero_count_ = 0;
    } else if (status != Z_OK && !verification_.defect.empty()) {
      defect_ = verification_.defect.c_str();
    } else if (status != Z_OK) {
      defect_ = stream_.msg != nullptr ? stream_.msg : "the file is truncated";
    }
  }
  if (defect_ != nullptr && stream_.avail_out == buffer.size()) {
    return make_input_error("{}: gzip: {}", path_, defect_);
  }
  return buffer.size() - stream_.avail_out;
}

Result<bool> GzipDecoder::fill_input(const ReadFunction& read_compressed) {
  if (stream_.avail_in == 0 && read_size_ < verification_.intact_size) {
    const auto size =
        std::min<std::uint64_t>(input_.size(), verification_.intact_size - read_size_);
    CURLEW_ASSIGN_OR_RETURN(const std::size_t byte_count, read_compressed({input_.data(), size}));
    stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
    stream_.avail_in = static_cast<uInt>(byte_count);
    read_size_ += byte_count;
  }
  return stream_.avail_in > 0;
}

void GzipDecoder::scan_for_hole(std::span<const Bytef> bytes) {
  std::uint64_t zero_count = zero_count_;
  std::size_t index = 0;
  for (; index < bytes.size() && zero_count < kMinHoleSize; ++index) {
    zero_count = bytes[index] == 0 ? zero_count + 1 : 0;
  }
  data_size_ += zero_count_ + index - zero_count;
  zero_count_ = zero_count;
}

Result<std::uint64_t> GzipDecoder::find_intact_size(const ReadFunction& read_compressed) {
  const bool is_truncated = stream_.msg == nullptr;
  // inflate() may have rejected the first bytes of a hole.
  while (!is_truncated && zero_count_ > 0 && zero_count_ < kMinHoleSize) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_input, fill_input(read_compressed));
    if (!has_input) {
      break;
    }
    scan_for_hole({stream_.next_in++, 1});
    --stream_.avail_in;
  }
  // Any other damage can be anywhere in the member.
  return is_truncated || zero_count_ > 0 ? data_size_ : member_offset_;
}

Result<GzipVerification> GzipDecoder::verify_stream(const ReadFunction& read_compressed) {
  constexpr std::size_t kChunkSize = std::size_t{64} << 10;
  GzipDecoder decoder("");
  std::string chunk(kChunkSize, '\0');
  std::string suffix;
  Result<std::size_t> size = decoder.read_bytes(chunk, read_compressed);
  for (; size.value_or(0) > 0; size = decoder.read_bytes(chunk, read_compressed)) {
    suffix.append(chunk, 0, *size);
    suffix.erase(0, suffix.size() - std::min(suffix.size(), GzipVerification::kMaxSuffixSize));
  }
  if (!decoder.has_defect()) {
    CURLEW_RETURN_IF_ERROR(size);
    return GzipVerification{.suffix = suffix};
  }
  CURLEW_ASSIGN_OR_RETURN(const auto intact_size, decoder.find_intact_size(read_compressed));
  return GzipVerification{intact_size,
                          fmt::format("{}; the compressed data from byte {} on is unusable",
                                      decoder.defect_, intact_size)};
}

}  // namespace curlew
