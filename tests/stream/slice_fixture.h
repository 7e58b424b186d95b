#pragma once

#include <algorithm>

#include "stream/slice_merge.h"

// Slice files and their inputs in memory.
namespace curlew {

/// `bytes` must outlive the result.
[[nodiscard]] inline RangeReadFunction make_range_reader(std::string_view bytes) {
  return [bytes](std::uint64_t offset, std::span<std::byte> buffer) -> Result<> {
    if (offset > bytes.size() || buffer.size() > bytes.size() - offset) {
      return make_failure("the read of {} bytes at {} is out of range", buffer.size(), offset);
    }
    bytes.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), offset);
    return {};
  };
}

[[nodiscard]] inline ByteWriteFunction make_appender(std::string& output) {
  return [&output](stamp_format::Bytes bytes) -> Result<> {
    output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return {};
  };
}

[[nodiscard]] inline Result<SliceReader> open_slice_bytes(std::string_view bytes) {
  return SliceReader::open_slice("slice", bytes.size(), make_range_reader(bytes));
}

[[nodiscard]] inline Result<std::vector<StampedEvent>> read_remaining_events(SliceReader& reader) {
  std::vector<StampedEvent> events;
  EventBatch batch;
  for (bool has_more = true; has_more;) {
    CURLEW_ASSIGN_OR_RETURN(has_more, reader.read_batch(batch));
    events.insert(events.end(), batch.events.begin(), batch.events.end());
  }
  return events;
}

}  // namespace curlew
