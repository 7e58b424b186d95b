#include "stream/event_interleaver.h"

#include <algorithm>

namespace curlew {
namespace {

/// Moves events from the fronts of `streams` to `output`, until one of them is exhausted. Equal
/// keys keep the order of `streams`. Empty ones have ended.
void interleave_events(std::span<std::span<const StampedEvent>> streams, EventBatch& output) {
  using Key = std::tuple<std::int64_t, std::uint32_t, std::size_t>;
  while (true) {
    Key first{TimeSlice::kMaxNs, UINT32_MAX, streams.size()};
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
    const auto precedes_second = [&](const StampedEvent& event) {
      return Key{event.get_time_ns(), event.source_index, index} < second;
    };
    // Runs have one event if the streams are equally busy, and thousands if one is a late host's.
    std::size_t limit = 1;
    while (limit < events.size() && precedes_second(events[limit])) {
      limit *= 2;
    }
    const auto end = std::partition_point(
        events.begin() + static_cast<std::ptrdiff_t>(limit / 2 + 1),
        events.begin() + static_cast<std::ptrdiff_t>(std::min(limit, events.size())),
        precedes_second);
    output.events.insert(output.events.end(), events.begin(), end);
    events = {end, events.end()};
    if (events.empty()) {
      return;
    }
  }
}

}  // namespace

void EventInterleaver::add_file_ends(const SliceSource& file, std::uint32_t file_index) {
  OutsideEnds ends;
  if (file.latest_before_ns) {
    ends.latest_before.add_end(*file.latest_before_ns, 0);
  }
  if (file.earliest_after_ns) {
    ends.earliest_after.add_end(*file.earliest_after_ns, 0);
  }
  marker_.add_outside_ends(ends, file_index);
}

Result<bool> EventInterleaver::append_events(EventBatch& batch) {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (unread_events_[index].empty() && streams_[index]) {
      CURLEW_ASSIGN_OR_RETURN(unread_events_[index], streams_[index]());
      if (unread_events_[index].empty()) {
        streams_[index] = nullptr;
      }
    }
  }
  const std::size_t previous_count = batch.events.size();
  interleave_events(unread_events_, batch);
  batch.may_have_unsynchronized_events = true;
  return batch.events.size() > previous_count;
}

Result<bool> EventInterleaver::read_unmarked_batch(EventBatch& batch) {
  batch.events.clear();
  return append_events(batch);
}

Result<> EventInterleaver::mark_next_events(EventBatch batch) {
  // The marker examines a batch's first intervals closely, and then only their extremes.
  constexpr std::size_t kMinEventCount = 12'000;
  batch.events.clear();
  for (bool has_more = true; has_more && batch.events.size() < kMinEventCount;) {
    CURLEW_ASSIGN_OR_RETURN(has_more, append_events(batch));
  }
  std::vector<OverlapMarker::MarkedBatch> batches;
  if (batch.events.empty()) {
    lookahead_ns_.reset();
  } else {
    batches.push_back(marker_.mark_batch(std::move(batch)));
  }
  return marker_.add_batches(std::move(batches));
}

Result<bool> EventInterleaver::read_batch(EventBatch& batch) {
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(std::optional<EventBatch> released,
                            marker_.release_batch(lookahead_ns_));
    if (released || !lookahead_ns_) {
      batch = std::move(released).value_or(EventBatch{});
      return !batch.events.empty();
    }
    CURLEW_RETURN_IF_ERROR(mark_next_events(std::exchange(batch, {})));
  }
}

}  // namespace curlew
