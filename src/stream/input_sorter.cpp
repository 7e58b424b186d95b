#include "stream/input_sorter.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <span>

namespace curlew {
namespace {

using Events = std::span<StampedEvent>;

/// Both runs are sorted, and `first` precedes `second` in the input.
void mark_inverted_overlaps(Events first, Events second) {
  std::optional<std::int64_t> latest_ns;
  auto lower = second.begin();
  for (StampedEvent& event : first) {
    for (; lower != second.end() && lower->stamp.time_ns < event.stamp.time_ns; ++lower) {
      lower->raise_latest(latest_ns);
    }
    event.is_uncertain |= latest_ns && *latest_ns >= event.stamp.earliest_ns;
  }
  std::optional<std::int64_t> earliest_ns;
  auto higher = first.rbegin();
  for (StampedEvent& event : std::ranges::reverse_view(second)) {
    for (; higher != first.rend() && higher->stamp.time_ns > event.stamp.time_ns; ++higher) {
      higher->lower_earliest(earliest_ns);
    }
    event.is_uncertain |= earliest_ns && *earliest_ns <= event.stamp.latest_ns;
  }
}

/// Sorts by insertion, which is fastest for slight disorder. Returns false if that is too slow, and
/// leaves the other inverted pairs in their order.
bool sort_nearby_events(Events events) {
  constexpr std::size_t kMaxMovesPerEvent = 4;
  std::size_t move_count = 0;
  for (std::size_t next = 1; next < events.size(); ++next) {
    if (events[next].get_time_ns() >= events[next - 1].get_time_ns()) [[likely]] {
      continue;
    }
    if (move_count > kMaxMovesPerEvent * next) {
      return false;
    }
    StampedEvent event = events[next];
    std::size_t index = next;
    for (; index > 0 && events[index - 1].get_time_ns() > event.get_time_ns(); --index) {
      StampedEvent& higher = events[index] = events[index - 1];
      if (event.is_synchronized && higher.is_synchronized &&
          event.stamp.latest_ns >= higher.stamp.earliest_ns) {
        event.is_uncertain = higher.is_uncertain = true;
      }
    }
    events[index] = event;
    move_count += next - index;
  }
  return true;
}

/// A merge sort meets each inverted pair in exactly one merge.
void sort_events(Events events) {  // NOLINT(misc-no-recursion): the depth is logarithmic.
  if (std::ranges::is_sorted(events, {}, kGetTimeNs)) {
    return;
  }
  const Events first = events.first(events.size() / 2);
  const Events second = events.subspan(first.size());
  sort_events(first);
  sort_events(second);
  const Events first_overlap{
      std::ranges::upper_bound(first, second.front().get_time_ns(), {}, kGetTimeNs), first.end()};
  const Events second_overlap{
      second.begin(), std::ranges::lower_bound(second, first.back().get_time_ns(), {}, kGetTimeNs)};
  mark_inverted_overlaps(first_overlap, second_overlap);
  std::ranges::inplace_merge(first_overlap.data(), second.data(),
                             second.data() + second_overlap.size(), {}, kGetTimeNs);
}

}  // namespace

void sort_input_events(EventBatch& batch) {
  if (!sort_nearby_events(batch.events)) {
    sort_events(batch.events);
  }
  if (batch.text.empty()) {
    return;
  }
  std::string text;
  text.reserve(batch.text.size());
  for (StampedEvent& event : batch.events) {
    text += batch.get_text(event);
    event.payload = text.size() - event.text_size;
  }
  batch.text = std::move(text);
}

}  // namespace curlew
