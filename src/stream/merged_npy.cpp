#include <cstddef>
#include <cstring>

#include "platform/recording_guard.h"
#include "stream/merged_output.h"

namespace curlew {
namespace {

/// NumPy's "not a time", for the stamp of an unsynchronized event.
constexpr std::int64_t kNotATime = std::numeric_limits<std::int64_t>::min();

static_assert(sizeof(StampedEvent) == 40 && offsetof(StampedEvent, source_index) == 32,
              "events are written as records that start with kMergedRecordFields");

constexpr std::string_view kDefaultRecordTail = "('reserved', '<u2')]";
constexpr std::string_view kWideRecordTail =
    "('estimate_kind', '|u1'), ('reserved', '|u1'), ('estimate_ns', '<i8'), "
    "('wide_earliest_ns', '<i8'), ('wide_latest_ns', '<i8')]";
constexpr std::size_t kWideRecordSize = sizeof(StampedEvent) + sizeof(Stamp);
constexpr std::size_t kEstimateKindOffset = 38;

void erase_estimate(StampedEvent& event) {
  if (!event.is_synchronized) {
    event.stamp = {kNotATime, kNotATime, kNotATime};
    event.estimate_kind = EstimateKind::kNone;
  }
}

std::string_view encode_wide_records(std::span<const StampedEvent> events,
                                     std::vector<char>& buffer) {
  buffer.resize(events.size() * kWideRecordSize);
  char* record = buffer.data();
  for (StampedEvent event : events) {
    const EstimateKind kind = event.estimate_kind;
    const Stamp estimate =
        kind == EstimateKind::kProved
            ? event.stamp
            : Stamp{kind == EstimateKind::kNone ? kNotATime : event.stamp.time_ns, kNotATime,
                    kNotATime};
    erase_estimate(event);
    std::memcpy(record, &event, sizeof event);
    record[kEstimateKindOffset] = static_cast<char>(kind);
    std::memcpy(record + sizeof event, &estimate, sizeof estimate);
    record += kWideRecordSize;
  }
  return {buffer.data(), buffer.size()};
}

}  // namespace

std::string format_npy_header(std::uint64_t event_count, NpyRecord record) {
  const bool is_wide = record == NpyRecord::kWithEstimates;
  // The magic and version 1.0 precede the size of the rest, which makes 256 or 512 bytes in all.
  constexpr std::string_view kPrefix{"\x93NUMPY\x01\x00\xf6", 9};
  return fmt::format(
      "{}{}{:{}}\n", kPrefix, is_wide ? '\1' : '\0',
      fmt::format("{{'descr': {}{}, 'fortran_order': False, 'shape': ({},)}}", kMergedRecordFields,
                  is_wide ? kWideRecordTail : kDefaultRecordTail, event_count),
      is_wide ? 501 : 245);
}

int choose_npy_thread_count(const StampMerger& merger) {
  constexpr int kPackedThreadCount = 8;
  return std::ranges::all_of(merger.get_sources(),
                             [](const MergeSource& source) {
                               return source.get_reader().can_read_packed_events() &&
                                      source.get_reader().get_file().is_seekable();
                             })
             ? kPackedThreadCount
             : kMaxMergeThreadCount;
}

BatchEncoder make_npy_encoder(const StampMerger& merger, NpyRecord record) {
  std::vector<std::uint32_t> source_indices;
  for (const MergeSource& file : merger.get_sources()) {
    source_indices.push_back(file.get_summary().source_index);
  }
  return make_npy_encoder(std::move(source_indices), record);
}

BatchEncoder make_npy_encoder(std::vector<std::uint32_t> source_indices, NpyRecord record) {
  bool is_identity = true;
  for (std::size_t index = 0; index < source_indices.size(); ++index) {
    is_identity &= source_indices[index] == index;
  }
  return [source_indices = std::move(source_indices), is_identity, record](
             EventBatch& batch, std::vector<char>& buffer) {
    if (!is_identity) {
      for (StampedEvent& event : batch.events) {
        event.source_index = source_indices[event.source_index];
      }
    }
    if (record == NpyRecord::kWithEstimates) {
      return encode_wide_records(batch.events, buffer);
    }
    if (batch.may_have_unsynchronized_events) {
      std::ranges::for_each(batch.events, erase_estimate);
    }
    return std::string_view(reinterpret_cast<const char*>(batch.events.data()),
                            batch.events.size() * sizeof(StampedEvent));
  };
}

}  // namespace curlew
