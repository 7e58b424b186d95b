#include "stamp_format/file_encoder.h"

#include <algorithm>
#include <utility>

namespace curlew::stamp_format {
namespace {

/// Extends the times of `totals` by a later range of events.
void add_time_range(FileTotals& totals, std::int64_t min_time_ns, std::int64_t max_time_ns) {
  if (min_time_ns < totals.max_time_ns) {
    totals.max_disorder_ns =
        std::max(totals.max_disorder_ns, get_distance_ns(min_time_ns, totals.max_time_ns));
  }
  totals.max_time_ns = std::max(totals.max_time_ns, max_time_ns);
}

}  // namespace

EncodedBlock encode_block(std::span<const RecordedEvent> events, PayloadEncoder& encoder) {
  EncodedBlock block{.totals = {.event_count = events.size()}};
  for (const auto& [stamp, event_id, kind] : events) {
    if (!has_estimate(kind)) {
      ++block.totals.counter_event_count;
      continue;
    }
    block.min_time_ns = std::min(block.min_time_ns, stamp.time_ns);
    add_time_range(block.totals, stamp.time_ns, stamp.time_ns);
    if (kind == EventKind::kSynchronized) {
      block.has_synchronized_event = true;
      const std::uint64_t distance_ns = std::max(get_distance_ns(stamp.earliest_ns, stamp.time_ns),
                                                 get_distance_ns(stamp.time_ns, stamp.latest_ns));
      block.totals.max_distance_ns =
          std::max(block.totals.max_distance_ns, static_cast<std::uint32_t>(distance_ns));
    }
  }
  if (!events.empty()) {
    const Bytes payload = encoder.encode_events(events);
    block.payload.assign(payload.begin(), payload.end());
  }
  return block;
}

FileEncoder::FileEncoder(const FileHeader& header) : file_header_(seal_file_header(header)) {
  append_bytes(std::as_bytes(std::span(&file_header_, 1)));
}

void FileEncoder::append_block(const EncodedBlock& block, BlockKind kind) {
  FileTotals& totals = block_header_.totals;
  totals.event_count += block.totals.event_count;
  totals.counter_event_count += block.totals.counter_event_count;
  totals.refused_event_count += block.totals.refused_event_count;
  add_time_range(totals, block.min_time_ns, block.totals.max_time_ns);
  totals.max_disorder_ns = std::max(totals.max_disorder_ns, block.totals.max_disorder_ns);
  totals.max_distance_ns = std::max(totals.max_distance_ns, block.totals.max_distance_ns);
  if (block.has_synchronized_event) {
    const bool is_first = !std::exchange(has_synchronized_event_, true);
    totals.clock_id =
        is_first || totals.clock_id == block.totals.clock_id ? block.totals.clock_id : 0;
  }
  block_header_.kind = kind;
  block_header_.event_count = static_cast<std::uint16_t>(block.totals.event_count);
  block_header_.payload_size = static_cast<std::uint32_t>(block.payload.size());
  block_header_.min_time_ns = block.min_time_ns;
  block_header_.payload_checksum = compute_checksum(block.payload);
  const BlockHeader header = seal_block_header(block_header_, file_header_, file_size_);
  append_bytes(std::as_bytes(std::span(&header, 1)));
  append_bytes(block.payload);
}

void FileEncoder::raise_progress(std::uint64_t synced_size, std::int64_t watermark_ns) {
  block_header_.synced_size = std::max(block_header_.synced_size, synced_size);
  block_header_.watermark_ns = std::max(block_header_.watermark_ns, watermark_ns);
}

std::vector<std::byte> FileEncoder::take_bytes() { return std::exchange(bytes_, {}); }

void FileEncoder::append_bytes(Bytes bytes) {
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  file_size_ += bytes.size();
}

}  // namespace curlew::stamp_format
