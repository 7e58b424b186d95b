#include "stream/block_cursor.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/prefetch.h"

namespace curlew {
namespace {

/// An idle writer's blocks are small.
constexpr std::size_t kMinBlockReadSize = 4096;

stamp_format::PayloadDecoder& get_thread_decoder() {
  thread_local stamp_format::PayloadDecoder decoder(compute_block_crc32);
  return decoder;
}

/// Returns whether `bytes`, from `offset` of a file, end as a write does that a power loss tore.
bool ends_in_zero_sector(stamp_format::Bytes bytes, std::uint64_t offset) {
  constexpr std::uint64_t kSectorSize = 512;
  const std::uint64_t last_sector_size = (offset + bytes.size() - 1) % kSectorSize + 1;
  return std::ranges::all_of(bytes.last(std::min(bytes.size(), last_sector_size)),
                             [](std::byte value) { return value == std::byte{}; });
}

}  // namespace

using stamp_format::BlockHeader;
using stamp_format::DecodeStatus;
using stamp_format::LocatedBlock;

std::uint32_t compute_block_crc32(stamp_format::Bytes bytes) {
  return compute_crc32({reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size()});
}

Result<stamp_format::Bytes> BlockCursor::read_range(std::uint64_t offset, std::size_t size) {
  offset = std::min(offset, end_offset_);
  size = std::min(size, end_offset_ - offset);
  if (!verified_bytes_.empty()) {
    return verified_bytes_.last(end_offset_ - offset).first(size);
  }
  const std::uint64_t buffer_end = buffer_offset_ + buffer_.size();
  if (offset < buffer_offset_ || offset + size > buffer_end) {
    const std::size_t kept_size =
        offset >= buffer_offset_ && offset < buffer_end ? buffer_end - offset : 0;
    buffer_.erase(buffer_.begin(), buffer_.end() - static_cast<std::ptrdiff_t>(kept_size));
    buffer_offset_ = offset;
    buffer_.resize(
        std::min(std::max(size + sizeof(BlockHeader), kMinBlockReadSize), end_offset_ - offset));
    file_.seek_offset(offset + kept_size);
    if (const auto result = file_.read_objects(std::span(buffer_).subspan(kept_size)); !result) {
      buffer_.clear();
      return tl::unexpected(result.error());
    }
  }
  return std::span(buffer_).subspan(offset - buffer_offset_, size);
}

stamp_format::BlockSearch BlockCursor::make_search() {
  return {file_header_, file_.get_size(), [this](std::uint64_t offset, std::size_t size) {
            return read_range(offset, size).value_or(stamp_format::Bytes{});
          }};
}

tl::unexpected<Error> BlockCursor::make_block_error(DecodeStatus status) const {
  if (status == DecodeStatus::kTruncated) {
    return make_input_error(
        "{}: byte {}: the end record is missing: the file is truncated or still being written",
        file_.get_path(), offset_);
  }
  return make_input_error("{}: byte {}: the block after {} events {}", file_.get_path(), offset_,
                          previous_.totals.event_count, describe_status(status));
}

Result<std::optional<LocatedBlock>> BlockCursor::peek_block() {
  if (ranges_ != nullptr && offset_ >= end_offset_) {
    if (next_range_index_ == ranges_->size()) {
      return std::nullopt;
    }
    const BlockBytes range = (*ranges_)[next_range_index_++];
    lacks_predecessor_ = range.begin_offset != offset_;
    offset_ = range.begin_offset;
    end_offset_ = range.end_offset;
    verified_bytes_ = {range.verified_bytes,
                       range.verified_bytes != nullptr ? end_offset_ - offset_ : 0};
  }
  if (previous_.kind != stamp_format::BlockKind::kOrdinary) {
    if (offset_ < file_.get_size()) {
      return make_input_error("{}: byte {}: data follows the end record", file_.get_path(),
                              offset_);
    }
    return std::nullopt;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto bytes, read_range(offset_, sizeof(BlockHeader)));
  LocatedBlock block{offset_};
  DecodeStatus status = decode_block_header(bytes, file_header_, offset_, block.header,
                                            get_checksum_state(), compute_block_crc32);
  if (status == DecodeStatus::kOk && !lacks_predecessor_) {
    status = check_sequence(previous_, block.header);
  }
  is_at_damaged_header_ = status != DecodeStatus::kOk && status != DecodeStatus::kTruncated &&
                          !ends_in_zero_sector(bytes, offset_);
  if (status != DecodeStatus::kOk) {
    return make_block_error(status);
  }
  return block;
}

Result<> BlockCursor::open_block(const LocatedBlock& block) {
  CURLEW_ASSIGN_OR_RETURN(const auto payload, read_range(block.offset + sizeof(BlockHeader),
                                                         block.header.payload_size));
  if (!verified_bytes_.empty()) {
    prefetch_range(payload);  // Zstandard reads its streams backward.
  }
  if (const DecodeStatus status =
          get_thread_decoder().open_block(block.header, payload, open_block_, get_checksum_state());
      status != DecodeStatus::kOk) {
    return make_block_error(status);
  }
  advance_past(block);
  if (payload.size() > kMinBlockReadSize && !buffer_.empty()) {
    const std::size_t consumed_size = offset_ - std::exchange(buffer_offset_, offset_);
    buffer_ =
        std::vector(buffer_.begin() + static_cast<std::ptrdiff_t>(consumed_size), buffer_.end());
  }
  return {};
}

Result<std::span<const stamp_format::RecordedEvent>> BlockCursor::decode_events(
    std::size_t max_count) {
  thread_local std::vector<stamp_format::RecordedEvent> buffer(stamp_format::kMaxBlockEventCount);
  const auto events = std::span(buffer).first(std::min(max_count, open_block_.get_unread_count()));
  if (const DecodeStatus status = get_thread_decoder().decode_next(open_block_, events);
      status != DecodeStatus::kOk) {
    open_block_ = {};
    return make_input_error("{}: byte {}: the block that ends there {}", file_.get_path(), offset_,
                            describe_status(status));
  }
  return events;
}

std::optional<stamp_format::DecodedSummary> BlockCursor::decode_packed_events(
    std::int64_t min_time_ns, stamp_format::PackedEvents& events) {
  return get_thread_decoder().decode_packed(open_block_, min_time_ns, events);
}

void BlockCursor::advance_past(const LocatedBlock& block) {
  offset_ = block.get_end_offset();
  previous_ = block.header;
  lacks_predecessor_ = false;
  if (previous_.kind != stamp_format::BlockKind::kOrdinary) {
    buffer_ = std::vector<std::byte>();
    open_block_ = {};
  }
}

bool BlockCursor::skip_damage() {
  const std::optional<LocatedBlock> block = make_search().find_next_block(offset_ + 1);
  if (block) {
    offset_ = block->offset;
    previous_.kind = stamp_format::BlockKind::kOrdinary;
    lacks_predecessor_ = true;
  }
  return block.has_value();
}

}  // namespace curlew
