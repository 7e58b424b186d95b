#include "stream/shared_pipe.h"

#include <unistd.h>

#include <algorithm>

namespace curlew {

Result<std::size_t> SharedPipe::read_bytes(std::uint64_t offset, std::span<char> buffer,
                                           bool has_other_readers) {
  CURLEW_RETURN_IF_ERROR(store_result_);
  if (offset < stored_prefix_.size()) {
    return stored_prefix_.copy(buffer.data(), buffer.size(), offset);
  }
  if (offset < stored_size_) {
    buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), stored_size_ - offset));
    CURLEW_RETURN_IF_ERROR(
        stored_suffix_.read_bytes(offset - stored_prefix_.size(), as_writable_bytes(buffer)));
    return buffer.size();
  }
  const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor_.get(), buffer.data(), buffer.size()));
  if (size < 0) {
    return make_read_error(path_);
  }
  if (has_other_readers && size > 0) {
    store_result_ = store_bytes(buffer.first(size));
    CURLEW_RETURN_IF_ERROR(store_result_);
  }
  return size;
}

Result<> SharedPipe::store_bytes(std::span<const char> bytes) {
  // Exceeds what a reader buffers for a header, so that most pipes need no temporary file.
  constexpr std::size_t kMaxPrefixSize = std::size_t{1} << 20;
  stored_size_ += bytes.size();
  if (stored_size_ <= kMaxPrefixSize) {
    stored_prefix_.append(bytes.data(), bytes.size());
    return {};
  }
  return stored_suffix_.append_bytes(as_bytes(bytes)).map([](std::uint64_t /*offset*/) {});
}

}  // namespace curlew
