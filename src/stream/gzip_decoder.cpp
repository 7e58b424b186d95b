#include "stream/gzip_decoder.h"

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
    if (stream_.avail_in == 0) {
      CURLEW_ASSIGN_OR_RETURN(const std::size_t byte_count, read_compressed(input_));
      if (byte_count == 0 && !is_inside_member_) {
        break;
      }
      stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
      stream_.avail_in = static_cast<uInt>(byte_count);
    }
    const int status = ::inflate(&stream_, Z_NO_FLUSH);
    is_inside_member_ = status != Z_STREAM_END;
    if (status == Z_STREAM_END) {
      ::inflateReset(&stream_);
    } else if (status != Z_OK) {
      defect_ = stream_.msg != nullptr ? stream_.msg : "the file is truncated";
    }
  }
  if (defect_ != nullptr && stream_.avail_out == buffer.size()) {
    return make_input_error("{}: gzip: {}", path_, defect_);
  }
  return buffer.size() - stream_.avail_out;
}

}  // namespace curlew
