#pragma once

#include <algorithm>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "stamp_format/block_search.h"
#include "stamp_format/file_encoder.h"

namespace curlew::stamp_format {

[[nodiscard]] inline std::string take_text(FileEncoder& file) {
  const std::vector<std::byte> bytes = file.take_bytes();
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Appends `events` in blocks of `block_event_count`.
inline void append_events(FileEncoder& file, std::span<const RecordedEvent> events,
                          std::size_t block_event_count = kMaxBlockEventCount,
                          std::uint32_t clock_id = 0) {
  PayloadEncoder encoder;
  while (!events.empty()) {
    const std::size_t count = std::min(block_event_count, events.size());
    EncodedBlock block = encode_block(events.first(count), encoder);
    block.totals.clock_id = clock_id;
    file.append_block(block);
    events = events.subspan(count);
  }
}

[[nodiscard]] inline std::optional<std::vector<RecordedEvent>> decode_through_packed_form(
    PayloadDecoder& decoder, OpenBlock block) {
  PackedEvents packed;
  if (!decoder.decode_packed(block, kNoTimeNs, packed)) {
    return std::nullopt;
  }
  std::vector<RecordedEvent> events;
  for (std::size_t index = 0; index < packed.get_count(); ++index) {
    events.push_back({packed.get_stamp(index), packed.get_event_id(index)});
  }
  return events;
}

struct DecodedFile {
  DecodeStatus status = DecodeStatus::kOk;  ///< Of the first defect, or kTruncated without an end.
  FileHeader header;
  std::vector<LocatedBlock> blocks;
  std::vector<RecordedEvent> events;
};

/// Returns the contents of a stamp file up to its first defect. Throws if the two decoders differ.
[[nodiscard]] inline DecodedFile decode_file(std::string_view text) {
  static thread_local PayloadDecoder decoder;
  OpenBlock open_block;
  const Bytes bytes = std::as_bytes(std::span(text));
  DecodedFile file;
  const auto check = [&](DecodeStatus status) {
    file.status = status;
    return status == DecodeStatus::kOk;
  };
  if (!check(decode_file_header(bytes, file.header))) {
    return file;
  }
  BlockHeader previous;
  for (LocatedBlock block{sizeof(FileHeader)};
       previous.kind == BlockKind::kOrdinary || block.offset < bytes.size();
       block.offset = block.get_end_offset()) {
    const Bytes rest = bytes.subspan(block.offset);
    if (!check(decode_block_header(rest, file.header, block.offset, block.header)) ||
        !check(check_sequence(previous, block.header))) {
      break;
    }
    std::vector<RecordedEvent> events(block.header.event_count);
    if (!check(decoder.open_block(block.header, rest.subspan(sizeof(BlockHeader)), open_block))) {
      break;
    }
    const auto packed_events = decode_through_packed_form(decoder, open_block);
    check(decoder.decode_next(open_block, events));
    if (packed_events && (file.status != DecodeStatus::kOk || *packed_events != events)) {
      throw std::logic_error("decode_packed() and decode_next() disagree");
    }
    if (file.status != DecodeStatus::kOk) {
      break;
    }
    file.events.insert(file.events.end(), events.begin(), events.end());
    file.blocks.push_back(block);
    previous = block.header;
  }
  return file;
}

}  // namespace curlew::stamp_format
