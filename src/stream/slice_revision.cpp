#include "stream/slice_revision.h"

#include <algorithm>

namespace curlew {
namespace {

constexpr std::size_t kMovedBatchEventCount = 256;
constexpr std::size_t kRevisedBatchEventCount = 4096;

constexpr std::uint32_t kExcludedIndex = UINT32_MAX;

/// Moves events from the fronts of `streams` to `output`, until one of them is exhausted. Equal
/// keys keep the order of `streams`. Empty ones have ended.
void interleave_events(std::span<std::span<const StampedEvent>> streams, EventBatch& output) {
  using Key = std::tuple<std::int64_t, std::uint32_t, std::size_t>;
  while (true) {
    Key first{TimeSlice::kMaxNs, kExcludedIndex, streams.size()};
    Key second = first;
    for (std::size_t index = 0; index < streams.size(); ++index) {
      if (!streams[index].empty()) {
        const Key key{streams[index][0].get_time_ns(), streams[index][0].source_index, index};
        second = std::min(second, std::max(first, key));
        first = std::min(first, key);
      }
    }
    const std::size_t index = std::get<2>(first);
    if (index == streams.size()) {
      return;
    }
    std::span<const StampedEvent>& events = streams[index];
    const auto end = std::ranges::find_if(events, [&](const StampedEvent& event) {
      return Key{event.get_time_ns(), event.source_index, index} > second;
    });
    output.events.insert(output.events.end(), events.begin(), end);
    events = {end, events.end()};
    if (events.empty()) {
      return;
    }
  }
}

/// Adds `batch`, which may be empty, and writes the batches whose flags are final.
Result<> mark_and_write(EventBatch batch, std::optional<std::uint64_t> lookahead_ns,
                        OverlapMarker& marker, SliceWriter& writer) {
  std::vector<OverlapMarker::MarkedBatch> batches;
  if (!batch.events.empty()) {
    batches.push_back(marker.mark_batch(std::move(batch)));
  }
  CURLEW_RETURN_IF_ERROR(marker.add_batches(std::move(batches)));
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const auto released, marker.release_batch(lookahead_ns));
    if (!released) {
      return {};
    }
    CURLEW_RETURN_IF_ERROR(writer.write_events(released->events));
  }
}

void add_late_outside_ends(const StampMerger& merger, OverlapMarker& marker) {
  for (std::uint32_t index = 0; const MergeSource& source : merger.get_sources()) {
    marker.add_outside_ends(source.get_outside_ends(), index++);
  }
}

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
  OverlapMarker marker(merger.list_source_orders(), buffer_byte_count_);
  std::uint64_t lookahead_ns = 0;
  for (const PreviousEvents& previous : previous_) {
    lookahead_ns =
        std::max(lookahead_ns, previous.reader->get_directory().totals.max_earliest_distance_ns);
  }
  for (std::uint32_t index = 0; index < files_.size(); ++index) {
    lookahead_ns =
        std::max(lookahead_ns, merger.get_sources()[index].get_reader().get_declared_bound_ns());
    OutsideEnds ends;
    if (const auto latest_ns = files_[index].entry.latest_before_ns) {
      ends.latest_before.add_end(*latest_ns, 0);
    }
    if (const auto earliest_ns = files_[index].entry.earliest_after_ns) {
      ends.earliest_after.add_end(*earliest_ns, 0);
    }
    marker.add_outside_ends(ends, index);
  }
  // The late events are the last stream.
  std::vector<std::span<const StampedEvent>> streams(previous_.size() + 1);
  CURLEW_ASSIGN_OR_RETURN(auto late_batch, merger.read_batch());
  add_late_outside_ends(merger, marker);  // Those before the slice are known by now.
  while (true) {
    for (std::size_t index = 0; index < previous_.size(); ++index) {
      if (streams[index].empty()) {
        CURLEW_ASSIGN_OR_RETURN(streams[index], previous_[index].read_remaining_events());
      }
    }
    if (streams.back().empty() && late_batch) {
      streams.back() = late_batch->events;
    }
    EventBatch batch;
    batch.events.reserve(kRevisedBatchEventCount);
    interleave_events(streams, batch);
    if (batch.events.empty()) {
      break;
    }
    CURLEW_RETURN_IF_ERROR(mark_and_write(std::move(batch), lookahead_ns, marker, writer));
    if (streams.back().empty() && late_batch) {
      CURLEW_ASSIGN_OR_RETURN(late_batch, merger.read_batch());
    }
  }
  add_late_outside_ends(merger, marker);
  return mark_and_write({}, std::nullopt, marker, writer);
}

}  // namespace curlew
