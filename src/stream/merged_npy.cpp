#include <cstddef>

#include "platform/recording_guard.h"
#include "stream/merged_output.h"

namespace curlew {
namespace {

/// NumPy's "not a time", for the stamp of an unsynchronized event.
constexpr std::int64_t kNotATime = std::numeric_limits<std::int64_t>::min();

static_assert(sizeof(StampedEvent) == 40 && offsetof(StampedEvent, source_index) == 32,
              "events are written as records of kMergedRecordType");

}  // namespace

std::string format_npy_header(std::uint64_t event_count) {
  // The magic, version 1.0, and 246 as the size of the rest, which makes 256 bytes in all.
  constexpr std::string_view kPrefix{"\x93NUMPY\x01\x00\xf6\x00", 10};
  return fmt::format("{}{:245}\n", kPrefix,
                     fmt::format("{{'descr': {}, 'fortran_order': False, 'shape': ({},)}}",
                                 kMergedRecordType, event_count));
}

BatchEncoder make_npy_encoder(const StampMerger& merger) {
  std::vector<std::uint32_t> source_indices;
  for (const MergeSource& file : merger.get_sources()) {
    source_indices.push_back(file.get_summary().source_index);
  }
  return [source_indices](EventBatch& batch, std::vector<char>& /*buffer*/) {
    if (source_indices.back() + 1 != source_indices.size()) {
      for (StampedEvent& event : batch.events) {
        event.source_index = source_indices[event.source_index];
      }
    }
    if (batch.may_have_unsynchronized_events) {
      for (StampedEvent& event : batch.events) {
        event.stamp = event.is_synchronized ? event.stamp : Stamp{kNotATime, kNotATime, kNotATime};
      }
    }
    return std::string_view(reinterpret_cast<const char*>(batch.events.data()),
                            batch.events.size() * sizeof(StampedEvent));
  };
}

}  // namespace curlew
