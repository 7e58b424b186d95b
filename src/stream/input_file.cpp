#include "stream/input_file.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>
#include <optional>

namespace curlew {

Result<std::vector<InputFile>> InputFile::open_inputs(std::span<const std::string> paths,
                                                      bool salvages) {
  std::vector<std::shared_ptr<RawInput>> inputs;
  std::map<RawInput::Identity, std::string_view> opened_paths;
  for (const std::string& path : paths) {
    CURLEW_ASSIGN_OR_RETURN(inputs.emplace_back(), RawInput::open_path(path));
    if (const auto [entry, is_new] = opened_paths.emplace(inputs.back()->get_identity(), path);
        !is_new) {
      return make_input_error("{}: the file is already an input, as {}", path, entry->second);
    }
  }
  CURLEW_RETURN_IF_ERROR(RawInput::store_pipes(inputs));
  std::vector<std::optional<Result<InputFile>>> results(inputs.size());
  tbb::parallel_for(std::size_t{0}, inputs.size(), [&](std::size_t index) {
    results[index].emplace(check_input(inputs[index], salvages));
  });
  std::vector<InputFile> files;
  for (std::optional<Result<InputFile>>& result : results) {
    CURLEW_RETURN_IF_ERROR(*result);
    files.push_back(std::move(**result));
  }
  return files;
}

Result<InputFile> InputFile::open_input(const std::string& path, bool is_read_twice) {
  CURLEW_ASSIGN_OR_RETURN(const std::shared_ptr<RawInput> raw, RawInput::open_path(path));
  if (is_read_twice) {
    CURLEW_RETURN_IF_ERROR(RawInput::store_pipes({&raw, 1}));
  }
  return check_input(raw, false);
}

Result<InputFile> InputFile::check_input(const std::shared_ptr<RawInput>& raw, bool salvages) {
  std::string prefix(CompressionFormat::kMaxMagicSize, '\0');
  CURLEW_RETURN_IF_ERROR(raw->read_bytes(0, prefix));
  const CompressionFormat* const format = find_compression_format(prefix);
  if (format == nullptr) {
    return InputFile(raw, nullptr, nullptr);
  }
  if (format->make_decoder == nullptr) {
    return make_input_error(
        "{}: byte 0: {} compression is not supported; decompress the file, or use gzip, zstd, lz4, "
        "xz or bzip2",
        raw->get_path(), format->name);
  }
  CURLEW_RETURN_IF_ERROR(RawInput::store_pipes({&raw, 1}));
  CURLEW_ASSIGN_OR_RETURN(CompressionCheck check,
                          Decompressor::check_input(*raw, *format, salvages));
  return InputFile(raw, format, std::make_shared<CompressionCheck>(std::move(check)));
}

Result<std::size_t> InputFile::read_decoded(std::uint64_t offset, std::span<char> buffer) {
  const std::uint64_t end_offset = std::min(offset + buffer.size(), get_size());
  if (offset >= end_offset) {
    return 0;
  }
  if (!decompressor_ || decompressor_->get_decoded_size() > offset) {
    decompressor_ = std::make_unique<Decompressor>(*raw_, *format_, raw_->get_size());
  }
  constexpr std::uint64_t kSkipSize = std::uint64_t{64} << 10;
  std::string skipped_bytes;
  for (std::uint64_t start = 0; (start = decompressor_->get_decoded_size()) < end_offset;) {
    skipped_bytes.resize(std::min(kSkipSize, offset - std::min(offset, start)));
    const std::span<char> target =
        start < offset ? std::span<char>(skipped_bytes) : buffer.first(end_offset - offset);
    CURLEW_ASSIGN_OR_RETURN(const std::size_t size, decompressor_->read_bytes(target));
    if (size < target.size()) {
      return make_input_error("{}: the file changed while it was read", get_path());
    }
  }
  if (end_offset == get_size()) {
    decompressor_.reset();
  }
  return end_offset - offset;
}

Result<std::size_t> InputFile::read_bytes(std::span<char> buffer) {
  std::size_t size = peeked_bytes_.copy(buffer.data(), buffer.size());
  const std::span<char> rest = buffer.subspan(size);
  if (!rest.empty()) {
    CURLEW_ASSIGN_OR_RETURN(const std::size_t read_size,
                            format_ != nullptr ? read_decoded(offset_ + size, rest)
                                               : raw_->read_bytes(offset_ + size, rest));
    size += read_size;
    if (size == 0 && check_ && !check_->defect.empty()) {
      return make_input_error("{}", check_->defect);
    }
  }
  seek_offset(offset_ + size);
  return size;
}

Result<std::size_t> InputFile::read_available(std::span<char> buffer) {
  return read_bytes(offset_ < get_verified_size()
                        ? buffer.first(std::min(buffer.size(), get_verified_size() - offset_))
                        : buffer);
}

Result<std::string> InputFile::peek_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  CURLEW_ASSIGN_OR_RETURN(const std::size_t size, read_bytes(bytes));
  bytes.resize(size);
  peeked_bytes_.insert(0, bytes);
  offset_ -= size;
  return bytes;
}

void InputFile::seek_offset(std::uint64_t offset) {
  peeked_bytes_.erase(0, offset >= offset_ ? offset - offset_ : std::string::npos);
  offset_ = offset;
}

Result<std::string> InputFile::read_suffix(std::size_t byte_count) const {
  byte_count = std::min(byte_count, get_size());
  if (check_ && byte_count <= check_->suffix.size()) {
    return check_->suffix.substr(check_->suffix.size() - byte_count);
  }
  InputFile file = reopen_input();
  file.seek_offset(get_size() - byte_count);
  return file.peek_bytes(byte_count);
}

}  // namespace curlew
