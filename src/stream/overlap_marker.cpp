#include "stream/overlap_marker.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

// Each interval holds its time, so of two events in time order, the intervals overlap exactly if
// the first one's latest_ns reaches the second one's earliest_ns.

namespace curlew {
namespace {

template <typename Ends>
constexpr bool kIsLatest = std::is_same_v<Ends, LatestEnds>;

}  // namespace

OverlapMarker::OverlapMarker(std::vector<SourceOrder> sources, std::size_t max_byte_count)
    : sources_(std::move(sources)), queued_batches_(max_byte_count) {
  std::vector<std::uint32_t> clock_indices;
  for (const SourceOrder& source : sources_) {
    has_interfaces_ |= source.has_interfaces;
    checks_ties_ |= !source.has_ordered_ties;
    clock_indices.push_back(source.clock_index);
  }
  std::ranges::sort(clock_indices);
  checks_ties_ |= std::ranges::adjacent_find(clock_indices) != clock_indices.end();
}

std::uint32_t OverlapMarker::get_overlap_group(std::uint32_t source_index) const {
  return sources_[source_index % StampedEvent::kMaxSourceCount].has_ordered_overlaps
             ? get_clock_index(source_index)
             : kUnorderedGroup;
}

std::uint32_t OverlapMarker::get_tie_group(std::uint32_t source_index) const {
  return sources_[source_index % StampedEvent::kMaxSourceCount].has_ordered_ties ? source_index
                                                                                 : kUnorderedGroup;
}

template <typename Ends>
Ends OverlapMarker::mark_overlaps(std::span<StampedEvent> events, Ends outside) const {
  Ends ends = outside;
  for (std::size_t index = 0; index < events.size(); ++index) {
    StampedEvent& event = events[kIsLatest<Ends> ? index : events.size() - 1 - index];
    const std::uint64_t attributes = event.get_attribute_bits();
    if ((attributes & StampedEvent::kSynchronizedBit) != 0) {
      const auto source_index = static_cast<std::uint32_t>(attributes);
      const Stamp stamp = event.stamp;
      const bool has_conflict = ends.reaches_time(
          kIsLatest<Ends> ? stamp.earliest_ns : stamp.latest_ns, get_clock_index(source_index));
      ends.add_end(kIsLatest<Ends> ? stamp.latest_ns : stamp.earliest_ns,
                   get_overlap_group(source_index));
      event.set_attribute_bits(attributes |
                               std::uint64_t{has_conflict} * StampedEvent::kUncertainBit);
    }
  }
  outside = ends;  // A copy lets `ends` stay in registers.
  return outside;
}

void OverlapMarker::mark_ties(std::span<StampedEvent> events) const {
  for (auto first = events.begin();
       (first = std::ranges::adjacent_find(first, events.end(), {}, kGetTimeNs)) != events.end();) {
    std::optional<std::uint32_t> previous_group;
    bool has_conflict = false;
    auto end = first;
    for (; end != events.end() && end->get_time_ns() == first->get_time_ns(); ++end) {
      if (end->is_synchronized) {
        const std::uint32_t group = get_tie_group(end->source_index);
        has_conflict |= previous_group && (group != previous_group || group == kUnorderedGroup);
        previous_group = group;
      }
    }
    for (; first != end; ++first) {
      first->is_uncertain |= has_conflict;
    }
  }
}

// These two scan from the side that has the extremes, so few events change the result.

template <typename Ends>
Ends OverlapMarker::find_interval_ends(std::span<const StampedEvent> events,
                                       std::uint64_t mask) const {
  Ends ends;
  for (std::size_t index = 0; index < events.size(); ++index) {
    const StampedEvent& event = events[kIsLatest<Ends> ? events.size() - 1 - index : index];
    const std::int64_t end_ns = kIsLatest<Ends> ? event.stamp.latest_ns : event.stamp.earliest_ns;
    if (ends.is_candidate(end_ns) &&
        ends.is_candidate(end_ns, get_overlap_group(event.source_index)) &&
        (event.get_attribute_bits() & mask) == StampedEvent::kSynchronizedBit) [[unlikely]] {
      ends.add_end(end_ns, get_overlap_group(event.source_index));
    }
  }
  return ends;
}

template <typename Ends>
Ends OverlapMarker::find_time_ends(std::span<const StampedEvent> events, std::uint64_t mask) const {
  Ends ends;
  // Only the events at the extreme time can have a tie with another batch.
  std::optional<std::int64_t> extreme_ns;
  for (std::size_t index = 0; checks_ties_ && index < events.size(); ++index) {
    const StampedEvent& event = events[kIsLatest<Ends> ? events.size() - 1 - index : index];
    if (extreme_ns && event.get_time_ns() != extreme_ns) {
      break;
    }
    if ((event.get_attribute_bits() & mask) == StampedEvent::kSynchronizedBit) {
      extreme_ns = event.get_time_ns();
      ends.add_end(event.get_time_ns(), get_tie_group(event.source_index));
    }
  }
  return ends;
}

void OverlapMarker::mark_covered_events(std::span<StampedEvent> events, Extent& extent) const {
  LatestEnds latest = extent.latest.intervals;
  EarliestEnds earliest = extent.earliest.intervals;
  for (StampedEvent& event : events) {
    event.is_uncertain = true;
    if ((latest.is_candidate(event.stamp.latest_ns) ||
         earliest.is_candidate(event.stamp.earliest_ns)) &&
        event.is_synchronized) [[unlikely]] {
      latest.add_end(event.stamp.latest_ns, get_overlap_group(event.source_index));
      earliest.add_end(event.stamp.earliest_ns, get_overlap_group(event.source_index));
    }
  }
  extent.latest.intervals = latest;
  extent.earliest.intervals = earliest;
}

void OverlapMarker::summarize_certain_events(MarkedBatch& marked) const {
  constexpr std::uint64_t kMask = StampedEvent::kSynchronizedBit | StampedEvent::kUncertainBit;
  auto events = std::span(marked.batch.events).first(marked.certain_prefix_size);
  while (!events.empty() && events.back().is_uncertain) {
    events = events.first(events.size() - 1);
  }
  marked.certain_prefix_size = events.size();
  std::uint64_t certain_count = events.size();
  for (const StampedEvent& event : events) {
    certain_count -= event.get_attribute_bits() / StampedEvent::kUncertainBit & 1;
  }
  marked.certain_count = certain_count;
  marked.certain_events = {
      {find_interval_ends<EarliestEnds>(events, kMask),
       find_time_ends<EarliestEnds>(events, kMask)},
      {find_interval_ends<LatestEnds>(events, kMask), find_time_ends<LatestEnds>(events, kMask)}};
}

OverlapMarker::MarkedBatch OverlapMarker::mark_batch(EventBatch batch) const {
  // Once two groups reach the batch's last time, every further event conflicts with one of them.
  // At high rates that takes a few events.
  constexpr std::size_t kStepSize = 16;
  MarkedBatch marked{.batch = std::move(batch)};
  const std::span events(marked.batch.events);
  Extent& extent = marked.all_events;
  std::size_t count = 0;
  while (count < events.size() &&
         !extent.latest.intervals.reaches_time_twice(events.back().get_time_ns())) {
    const auto step = events.subspan(count, std::min(kStepSize + count / 8, events.size() - count));
    extent.latest.intervals = mark_overlaps(step, extent.latest.intervals);
    count += step.size();
  }
  mark_covered_events(events.subspan(count), extent);
  extent.earliest.intervals = mark_overlaps(events.first(count), extent.earliest.intervals);
  if (checks_ties_) {
    extent.earliest.times = find_time_ends<EarliestEnds>(events, StampedEvent::kSynchronizedBit);
    extent.latest.times = find_time_ends<LatestEnds>(events, StampedEvent::kSynchronizedBit);
    const auto end =
        std::ranges::upper_bound(events, events[count - 1].get_time_ns(), {}, kGetTimeNs);
    mark_ties({events.begin(), end});
  }
  marked.certain_prefix_size = count;
  summarize_certain_events(marked);
  return marked;
}

template <typename Ends>
void OverlapMarker::mark_against(MarkedBatch& marked, const Frontier<Ends>& frontier) const {
  if (kIsLatest<Ends> ? !marked.certain_events.earliest.has_conflict(frontier)
                      : !marked.certain_events.latest.has_conflict(frontier)) {
    return;
  }
  for (StampedEvent& event : std::span(marked.batch.events).first(marked.certain_prefix_size)) {
    const std::int64_t end_ns = kIsLatest<Ends> ? event.stamp.earliest_ns : event.stamp.latest_ns;
    if (frontier.intervals.reaches_time(end_ns, kUnorderedGroup) ||
        frontier.times.reaches_time(event.get_time_ns(), kUnorderedGroup)) [[unlikely]] {
      event.is_uncertain |=
          frontier.intervals.reaches_time(end_ns, get_clock_index(event.source_index)) ||
          frontier.times.reaches_time(event.get_time_ns(), event.source_index);
    }
  }
  summarize_certain_events(marked);
}

void OverlapMarker::add_outside_ends(const OutsideEnds& ends, std::uint32_t source_index) {
  ends.latest_before.visit_ends([&](std::int64_t time_ns, std::uint32_t interface_bits) {
    earlier_events_.intervals.add_end(time_ns, get_overlap_group(interface_bits | source_index));
  });
  ends.earliest_after.visit_ends([&](std::int64_t time_ns, std::uint32_t interface_bits) {
    events_after_stream_.intervals.add_end(time_ns,
                                           get_overlap_group(interface_bits | source_index));
  });
}

Result<> OverlapMarker::add_batches(std::vector<MarkedBatch> batches) {
  // Exclusive scans give the frontiers of the events before and after each batch.
  std::vector<Extent> neighbors(batches.size());
  Frontier<EarliestEnds> later_events = events_after_stream_;
  for (std::size_t index = 0; index < batches.size(); ++index) {
    const std::size_t reverse_index = batches.size() - 1 - index;
    neighbors[index].latest = earlier_events_;
    earlier_events_.add_frontier(batches[index].all_events.latest);
    neighbors[reverse_index].earliest = later_events;
    later_events.add_frontier(batches[reverse_index].all_events.earliest);
  }
  is_consistent_ &= !released_certain_events_.has_conflict(later_events);
  recent_events_.add_frontier(later_events);
  tbb::parallel_for(std::size_t{0}, batches.size(), [&](std::size_t index) {
    mark_against(batches[index], neighbors[index].latest);
    mark_against(batches[index], neighbors[index].earliest);
  });
  for (MarkedBatch& marked : batches) {
    last_time_ns_ = marked.batch.events.back().stamp.time_ns;
    CURLEW_RETURN_IF_ERROR(queued_batches_.push_batch(std::exchange(marked.batch, {})));
    held_batches_.push_back({.marked = std::move(marked)});
  }
  return {};
}

Result<std::optional<EventBatch>> OverlapMarker::release_batch(
    std::optional<std::uint64_t> lookahead_ns) {
  if (held_batches_.empty()) {
    return std::nullopt;
  }
  if (summarized_count_ == 0) {
    Frontier<EarliestEnds> later_events;
    for (HeldBatch& held : std::views::reverse(held_batches_)) {
      held.later_events = later_events;
      later_events.add_frontier(held.marked.all_events.earliest);
    }
    summarized_count_ = held_batches_.size();
    recent_events_ = events_after_stream_;
  }
  auto& [marked, later_events] = held_batches_.front();
  later_events.add_frontier(recent_events_);
  if (marked.batch.events.empty()) {
    CURLEW_ASSIGN_OR_RETURN(marked.batch, queued_batches_.pop_batch());
  }
  mark_against(marked, later_events);
  if (lookahead_ns &&
      marked.certain_events.latest.intervals.reaches_time(
          subtract_saturating(last_time_ns_, *lookahead_ns), LatestEnds::kNoGroup)) {
    return std::nullopt;
  }
  released_certain_events_.add_frontier(marked.certain_events.latest);
  uncertain_count_ += marked.batch.events.size() - marked.certain_count;
  if (has_interfaces_) {
    for (StampedEvent& event : marked.batch.events) {
      event.source_index %= StampedEvent::kMaxSourceCount;
    }
  }
  std::optional batch = std::move(marked.batch);
  held_batches_.pop_front();
  --summarized_count_;
  return batch;
}

}  // namespace curlew
