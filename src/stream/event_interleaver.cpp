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

Result<> EventInterleaver::mark_next_events(EventBatch batch) {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (unread_events_[index].empty() && streams_[index]) {
      CURLEW_ASSIGN_OR_RETURN(unread_events_[index], streams_[index]());
      if (unread_events_[index].empty()) {
        streams_[index] = nullptr;
      }
    }
  }
  batch.events.clear();
  batch.may_have_unsynchronized_events = true;
  interleave_events(unread_events_, batch);
  std::vector<OverlapMarker::MarkedBatch> batches;
  if (batch.events.empty()) {
    lookahead_ns_.reset();
  } else {
    batches.push_back(marker_.mark_batch(std::move(batch)));
  }
  return marker_.add_batches(std::move(batches));
}

Result<bool> EventInterleaver::read_batch(EventBatch& batch) {
  unread_events_.resize(streams_.size());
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
