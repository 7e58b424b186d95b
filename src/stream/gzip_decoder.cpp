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
    const int status = ::inflate(&stream_, Z_NO_FLUSH);
    is_inside_member_ = status != Z_STREAM_END;
    if (status == Z_STREAM_END) {
      ::inflateReset(&stream_);
      member_offset_ = read_size_ - stream_.avail_in;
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
  const std::uint64_t intact_size = decoder.member_offset_;
  if (!decoder.has_defect()) {
    CURLEW_RETURN_IF_ERROR(size);
    return GzipVerification{.intact_size = intact_size, .suffix = suffix};
  }
  return GzipVerification{
      intact_size, fmt::format("{}; the output omits the compressed data from byte {} on, which "
                               "has no valid checksum; gzip -dc decodes it unverified",
                               decoder.defect_, intact_size)};
}

}  // namespace curlew
