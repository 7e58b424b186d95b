#include "stream/decompressor.h"

#include <algorithm>

namespace curlew {

Result<std::size_t> Decompressor::read_bytes(std::span<char> buffer) {
  std::span<char> output = buffer;
  while (!output.empty() && defect_ == nullptr) {
    if (unread_bytes_.empty()) {
      const auto request =
          std::span(buffer_).first(std::min(buffer_.size(), end_offset_ - read_offset_));
      CURLEW_ASSIGN_OR_RETURN(const std::size_t size, input_.read_bytes(read_offset_, request));
      unread_bytes_ = request.first(size);
      read_offset_ += size;
    }
    if (!decoder_) {
      if (unread_bytes_.empty()) {
        break;
      }
      decoder_ = format_.make_decoder();
    }
    const std::size_t previous_size = unread_bytes_.size() + output.size();
    const MemberDecoder::Status status = decoder_->decode_bytes(unread_bytes_, output);
    defect_ = status.error;
    if (status.has_ended) {
      decoder_.reset();
      member_offset_ = read_offset_ - unread_bytes_.size();
      verified_size_ = decoded_size_ + buffer.size() - output.size();
    } else if (defect_ == nullptr && unread_bytes_.size() + output.size() == previous_size) {
      defect_ = "the file is truncated";
    }
  }
  decoded_size_ += buffer.size() - output.size();
  return buffer.size() - output.size();
}

Result<std::string> Decompressor::skip_to_end() {
  constexpr std::size_t kChunkSize = std::size_t{64} << 10;
  std::string chunk(kChunkSize, '\0');
  std::string suffix;
  for (std::size_t size = kChunkSize; size == kChunkSize;) {
    CURLEW_ASSIGN_OR_RETURN(size, read_bytes(chunk));
    const std::size_t kept_size = std::min(size, CompressionCheck::kMaxSuffixSize);
    suffix.append(chunk, size - kept_size, kept_size);
    suffix.erase(0, suffix.size() - std::min(suffix.size(), CompressionCheck::kMaxSuffixSize));
  }
  return suffix;
}

Result<std::uint64_t> Decompressor::find_padding_offset() {
  for (std::uint64_t offset = end_offset_; offset > 0;) {
    const auto bytes = std::span(buffer_).first(std::min(buffer_.size(), offset));
    offset -= bytes.size();
    CURLEW_RETURN_IF_ERROR(input_.read_bytes(offset, bytes));
    if (const std::size_t index =
            std::string_view(bytes.data(), bytes.size()).find_last_not_of('\0');
        index != std::string_view::npos) {
      return offset + index + 1;
    }
  }
  return 0;
}

Result<CompressionCheck> Decompressor::check_input(RawInput& input, const CompressionFormat& format,
                                                   bool salvages) {
  Decompressor whole(input, format, input.get_size());
  CURLEW_ASSIGN_OR_RETURN(std::string suffix, whole.skip_to_end());
  CompressionCheck check{whole.verified_size_, whole.verified_size_};
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t padding_offset, whole.find_padding_offset());
  if (padding_offset <= whole.member_offset_) {
    check.suffix = std::move(suffix);
    return check;
  }
  check.defect =
      fmt::format("{}: {}: {}, so no check covers the compressed data from byte {} on{}",
                  input.get_path(), format.name, whole.defect_, whole.member_offset_,
                  salvages ? "" : "; merge --salvage outputs what decodes, as uncertain");
  if (salvages) {
    // The zeros that a power loss leaves are valid symbols.
    Decompressor trimmed(input, format, padding_offset);
    CURLEW_RETURN_IF_ERROR(trimmed.skip_to_end());
    check.readable_size = std::max(check.verified_size, trimmed.decoded_size_);
  }
  return check;
}

}  // namespace curlew
