#include "stamp_format/writer_record.h"

#include <algorithm>
#include <bit>
#include <type_traits>

namespace curlew::stamp_format {
namespace {

template <typename Value, std::size_t kKeyCount>
Value seal_with_keys(Value value, const std::array<std::uint64_t, kKeyCount>& keys) {
  static_assert(std::has_unique_object_representations_v<Value>);
  value.checksum = 0;
  const struct {
    Value value;
    std::array<std::uint64_t, kKeyCount> keys;
  } covered{value, keys};
  value.checksum = compute_checksum(std::as_bytes(std::span(&covered, 1)));
  return value;
}

}  // namespace

WriterRecord seal_writer_record(WriterRecord record, std::uint64_t writer_id,
                                std::uint64_t file_index) {
  return seal_with_keys(record, std::array{writer_id, file_index});
}

Placement seal_placement(Placement placement, std::uint64_t writer_id) {
  return seal_with_keys(placement, std::array{writer_id});
}

std::uint64_t compute_boot_key(const std::array<std::uint8_t, 16>& boot_id) {
  const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(boot_id);
  return halves[0] + halves[1];
}

std::uint64_t FileEvidence::get_confirmed_size() const {
  const std::uint64_t synced_size = last_block ? last_block->header.synced_size : 0;
  if (record) {
    const std::uint64_t recorded_size =
        is_of_current_boot ? record->event_end_offset
                           : std::min(record->event_end_offset, record->synced_size);
    return std::max(synced_size, recorded_size);
  }
  if (requires_last_block && (!last_block || last_block->header.kind == BlockKind::kOrdinary)) {
    return kUnknownSize;
  }
  return last_block && (is_of_current_boot || requires_last_block) ? last_block->get_end_offset()
                                                                   : synced_size;
}

FileCondition classify_file(const FileEvidence& evidence, std::uint64_t valid_size) {
  const WriterRecord record = evidence.record.value_or(WriterRecord{});
  const LocatedBlock last = evidence.last_block.value_or(LocatedBlock{});
  if (valid_size < evidence.get_confirmed_size()) {
    return FileCondition::kLacksConfirmedBytes;
  }
  if (record.has_flag(WriterRecord::kHasFailed)) {
    return FileCondition::kWriterFailed;
  }
  // A pending refusal moves to the next file's record, and a power loss can undo its removal here.
  const bool has_pending_refusal = record.has_flag(WriterRecord::kHasPendingRefusal) &&
                                   record.last_block_kind == BlockKind::kOrdinary;
  if (record.has_flag(WriterRecord::kHasRefusedEvents) || has_pending_refusal ||
      last.header.totals.refused_event_count != 0) {
    return FileCondition::kHasRefusedEvents;
  }
  return last.header.kind != BlockKind::kOrdinary && valid_size >= last.get_end_offset()
             ? FileCondition::kWhole
             : FileCondition::kUnfinished;
}

}  // namespace curlew::stamp_format
