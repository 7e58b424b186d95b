#include "stream/slice_revision.h"

#include <algorithm>

#include "stream/event_interleaver.h"

namespace curlew {
namespace {

constexpr std::size_t kMovedBatchEventCount = 256;
constexpr std::uint32_t kExcludedIndex = UINT32_MAX;

}  // namespace

SliceRevision::SliceRevision(std::span<const PreviousRevision> previous,
                             std::span<const SliceFile> files, std::size_t buffer_byte_count)
    : files_(files), buffer_byte_count_(buffer_byte_count) {
  for (const PreviousRevision& revision : previous) {
    const std::size_t file_count = revision.reader->get_directory().files.size();
    PreviousEvents& events = previous_.emplace_back(
        PreviousEvents{revision.reader, std::vector(file_count, kExcludedIndex),
                       std::vector(file_count, TimeSlice::kMaxNs)});
    for (std::uint32_t index = 0; index < files.size(); ++index) {
      if (files[index].previous_reader == revision.reader) {
        events.new_indices[files[index].previous_index] = index;
      }
    }
  }
}

Result<> SliceRevision::move_overtaken_events(std::span<BlockRange> ranges) {
  for (PreviousEvents& previous : previous_) {
    CURLEW_RETURN_IF_ERROR(move_events(previous, ranges));
  }
  return {};
}

Result<> SliceRevision::move_events(PreviousEvents& previous, std::span<BlockRange> ranges) {
  const SliceDirectory& directory = previous.reader->get_directory();
  std::vector<std::uint32_t> overtaken_indices;
  std::int64_t min_time_ns = TimeSlice::kMaxNs;
  for (std::uint32_t index = 0; index < directory.files.size(); ++index) {
    if (previous.new_indices[index] == kExcludedIndex) {
      continue;
    }
    if (const BlockRange& range = ranges[previous.new_indices[index]];
        !range.ranges.empty() &&
        (range.totals.max_disorder_ns > 0 || range.totals.counter_event_count > 0)) {
      previous.max_remaining_times_ns[index] = range.find_min_time_ns();
      min_time_ns = std::min(min_time_ns, previous.max_remaining_times_ns[index]);
      overtaken_indices.push_back(index);
    }
  }
  for (const std::uint32_t index : overtaken_indices) {
    ranges[previous.new_indices[index]].earlier_events = std::make_shared<BatchQueue>(
        buffer_byte_count_ / previous_.size() / overtaken_indices.size());
  }
  std::vector<EventBatch> moved(directory.files.size());
  const auto flush_events = [&](std::uint32_t index) -> Result<> {
    if (moved[index].events.empty()) {
      return {};
    }
    BlockRange& range = ranges[previous.new_indices[index]];
    range.max_earlier_time_ns = moved[index].events.back().get_time_ns();
    return range.earlier_events->push_batch(std::exchange(moved[index], {}));
  };
  previous.reader->seek_time(min_time_ns);
  for (bool has_more = true; has_more;) {
    CURLEW_ASSIGN_OR_RETURN(has_more, previous.reader->read_batch(previous.batch));
    for (const StampedEvent& event : previous.batch.events) {
      if (event.get_time_ns() > previous.max_remaining_times_ns[event.source_index]) {
        moved[event.source_index].events.push_back(event);
        if (moved[event.source_index].events.size() == kMovedBatchEventCount) {
          CURLEW_RETURN_IF_ERROR(flush_events(event.source_index));
        }
      }
    }
  }
  for (const std::uint32_t index : overtaken_indices) {
    // One event stands for all of the file's previous events after the slice.
    if (const auto earliest_ns = directory.files[index].earliest_after_ns) {
      const std::int64_t time_ns = std::max(*earliest_ns, directory.to_ns);
      moved[index].events.push_back(
          {.stamp = {time_ns, *earliest_ns, time_ns}, .is_synchronized = true});
    }
    CURLEW_RETURN_IF_ERROR(flush_events(index));
  }
  previous.reader->seek_time(TimeSlice::kMinNs);
  return {};
}

Result<std::span<const StampedEvent>> SliceRevision::PreviousEvents::read_remaining_events() {
  for (bool has_more = true; has_more;) {
    CURLEW_ASSIGN_OR_RETURN(has_more, reader->read_batch(batch));
    std::erase_if(batch.events, [this](const StampedEvent& event) {
      return new_indices[event.source_index] == kExcludedIndex ||
             event.get_time_ns() > max_remaining_times_ns[event.source_index];
    });
    for (StampedEvent& event : batch.events) {
      event.source_index = new_indices[event.source_index];
    }
    has_more &= batch.events.empty();
  }
  return batch.events;
}

Result<> SliceRevision::write_events(StampMerger& merger, SliceWriter& writer) {
  std::uint64_t lookahead_ns = 0;
  for (const PreviousEvents& previous : previous_) {
    lookahead_ns =
        std::max(lookahead_ns, previous.reader->get_directory().totals.max_earliest_distance_ns);
  }
  for (const MergeSource& source : merger.get_sources()) {
    lookahead_ns = std::max(lookahead_ns, source.get_reader().get_declared_bound_ns());
  }
  EventInterleaver interleaver(merger.list_source_orders(), lookahead_ns, buffer_byte_count_);
  for (std::uint32_t index = 0; index < files_.size(); ++index) {
    interleaver.add_file_ends(files_[index].entry, index);
  }
  for (PreviousEvents& previous : previous_) {
    interleaver.add_stream([&previous] { return previous.read_remaining_events(); });
  }
  std::optional<EventBatch> late_batch;
  interleaver.add_stream([&]() -> Result<std::span<const StampedEvent>> {
    const bool is_first = !late_batch;
    CURLEW_ASSIGN_OR_RETURN(late_batch, merger.read_batch());
    // The ends before the slice are known with the first batch, and those after it at the end.
    for (std::uint32_t index = 0; (is_first || !late_batch) && index < files_.size(); ++index) {
      interleaver.add_outside_ends(merger.get_sources()[index].get_outside_ends(), index);
    }
    return late_batch ? std::span(late_batch->events) : std::span<StampedEvent>{};
  });
  EventBatch batch;
  for (bool has_more = true; has_more;) {
    CURLEW_ASSIGN_OR_RETURN(has_more, interleaver.read_batch(batch));
    CURLEW_RETURN_IF_ERROR(writer.write_events(batch.events));
  }
  return {};
}

}  // namespace curlew
