#include "history/block_stream.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "platform/file_descriptor.h"

namespace curlew {

bool BlockStream::read_next_block() {
  while (true) {
    fill_buffer(kBlockHeaderSize);
    if (unread_bytes_.empty()) {
      if (next_extent_index_ == extents_.size()) {
        return false;
      }
      remainder_ = extents_[next_extent_index_++];
      continue;
    }
    fill_buffer(get_block_size(unread_bytes_));
    const std::size_t offset = remainder_.begin_offset - unread_bytes_.size();
    const ByteView bytes = unread_bytes_;
    const Result<> result = consume_block(unread_bytes_, current_.block);
    if (result) {
      current_.bytes = bytes.first(bytes.size() - unread_bytes_.size());
      current_.extent = {remainder_.file, offset, offset + current_.bytes.size()};
      max_block_size_ = std::max(max_block_size_, current_.bytes.size());
      return true;
    }
    fill_buffer(SIZE_MAX);
    const bool is_incomplete = is_incomplete_block(unread_bytes_);
    defects_->messages.push_back(fmt::format("{}: {}", remainder_.file->path.string(),
                                             skip_defect(unread_bytes_, offset, result.error())));
    if (!is_incomplete || !unread_bytes_.empty()) {
      const std::size_t end_offset = remainder_.begin_offset - unread_bytes_.size();
      // The blocks of one daemon differ by a span or an alarm.
      record_damage({remainder_.file, offset, end_offset},
                    unread_bytes_.empty() && end_offset - offset <= max_block_size_ * 5 / 4);
    }
  }
}

void BlockStream::fill_buffer(std::size_t byte_count) {
  constexpr std::size_t kMinBufferSize = std::size_t{128} << 10;
  std::size_t size = unread_bytes_.size();
  if (size >= byte_count || remainder_.begin_offset == remainder_.end_offset) [[likely]] {
    return;
  }
  // An archive has a stream for each evidence file, so none may keep a descriptor.
  const Result<FileDescriptor> descriptor = open_file(remainder_.file->path, O_RDONLY | O_NONBLOCK);
  if (!descriptor) {
    add_read_error(descriptor.error());
    return;
  }
  if (size != 0) {
    std::memmove(buffer_.data(), unread_bytes_.data(), size);
  }
  buffer_.resize(std::min(std::max(byte_count, kMinBufferSize),
                          size + remainder_.end_offset - remainder_.begin_offset));
  while (size < buffer_.size() && remainder_.begin_offset < remainder_.end_offset) {
    const ssize_t read_count =
        pread(descriptor->get(), buffer_.data() + size, buffer_.size() - size,
              static_cast<off_t>(remainder_.begin_offset));
    if (read_count > 0) {
      size += read_count;
      remainder_.begin_offset += read_count;
    } else if (read_count == 0) {
      add_read_error(
          make_failure("{} was truncated while it was read", remainder_.file->path.string())
              .value());
    } else if (errno != EINTR) {
      add_read_error(make_errno_failure("cannot read {}", remainder_.file->path.string()).value());
    }
  }
  unread_bytes_ = ByteView(buffer_).first(size);
}

void BlockStream::add_read_error(const Error& error) {
  defects_->messages.push_back(error.message);
  defects_->unreadable_files.insert(remainder_.file);
  record_damage(remainder_, false);
  remainder_.end_offset = remainder_.begin_offset;
}

void BlockStream::record_damage(const HistoryExtent& extent, bool may_be_torn_append) {
  defects_->record_damage(extent, max_block_size_ != 0 ? &current_.block : nullptr,
                          may_be_torn_append);
}

}  // namespace curlew
