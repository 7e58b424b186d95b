#include "stream/uncertain_range.h"

#include <algorithm>

namespace curlew {

std::vector<StampedEvent> list_extreme_events(const RangeEvents& range,
                                              const OverlapMarker& marker) {
  std::vector<StampedEvent> events;
  EarliestEnds earliest;
  LatestEnds latest;
  const auto add_event = [&](const StampedEvent& event) {
    const std::uint32_t group = marker.get_overlap_group(event.source_index);
    if (event.is_synchronized && (earliest.is_candidate(event.stamp.earliest_ns, group) ||
                                  latest.is_candidate(event.stamp.latest_ns, group))) {
      earliest.add_end(event.stamp.earliest_ns, group);
      latest.add_end(event.stamp.latest_ns, group);
      events.push_back(event);
    }
  };
  // A run is in time order, and its distances differ by at most this.
  constexpr std::uint64_t kMaxDifferenceNs = UINT8_MAX;
  for (const RangeEvents::RunSpan& span : range.spans) {
    const auto keys = range.keys.subspan(span.first_index, span.event_count);
    for (const SortKey key : keys) {
      const StampedEvent event = range.peek_event(key);
      if (!earliest.is_candidate(subtract_saturating(event.stamp.earliest_ns, kMaxDifferenceNs))) {
        break;
      }
      add_event(event);
    }
    for (std::size_t index = keys.size(); index-- > 0;) {
      const StampedEvent event = range.peek_event(keys[index]);
      if (!latest.is_candidate(add_saturating(event.stamp.latest_ns, kMaxDifferenceNs))) {
        break;
      }
      add_event(event);
    }
  }
  std::ranges::for_each(range.unpacked_events, add_event);
  return events;
}

bool is_range_uncertain(const RangeEvents& range, const OverlapMarker& marker) {
  constexpr std::ptrdiff_t kMaxAddedCount = 64;
  LatestEnds ends = marker.get_earlier_ends();
  const auto is_reached = [&](SortKey key) {
    return ends.reaches_time_twice(range.peek_event(key).get_time_ns());
  };
  const std::span<const SortKey> keys = range.keys;
  for (auto next = keys.begin();
       (next = std::partition_point(next, keys.end(), is_reached)) != keys.end();) {
    // The events just before the first one that is not reached extend furthest.
    for (const SortKey key :
         std::span(next - std::min(kMaxAddedCount, next - keys.begin()), next)) {
      if (const StampedEvent event = range.peek_event(key); event.is_synchronized) {
        ends.add_end(event.stamp.latest_ns, marker.get_overlap_group(event.source_index));
      }
    }
    // With less progress, marking each event would be faster.
    if (!is_reached(next[std::min(kMaxAddedCount, keys.end() - next - 1)])) {
      return false;
    }
  }
  return true;
}

EventBatch make_range_sample(const RangeEvents& range, std::vector<StampedEvent> extreme_events) {
  EventBatch sample{std::move(extreme_events)};
  // These can have a tie with an event of another range.
  const auto add_tied_events = [&](auto key, auto end) {
    const std::int64_t time_ns = range.peek_event(*key).get_time_ns();
    for (; key != end && range.peek_event(*key).get_time_ns() == time_ns; ++key) {
      sample.events.push_back(range.peek_event(*key));
    }
  };
  add_tied_events(range.keys.begin(), range.keys.end());
  add_tied_events(range.keys.rbegin(), range.keys.rend());
  std::ranges::sort(sample.events, {}, kGetTimeNs);
  for (StampedEvent& event : sample.events) {
    event.is_uncertain = true;
  }
  return sample;
}

}  // namespace curlew
