#include "stream/overlap_marker.h"

#include <tbb/parallel_for.h>

#include <set>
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
  std::set<std::uint32_t> clock_indices;
  for (const SourceOrder& source : sources_) {
    has_interfaces_ |= source.has_interfaces;
    checks_ties_ |= !clock_indices.insert(source.clock_index).second || !source.has_ordered_ties;
  }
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
[[gnu::always_inline]] inline void OverlapMarker::add_event(Frontier<Ends>& frontier,
                                                            const StampedEvent& event) const {
  frontier.intervals.add_end(kIsLatest<Ends> ? event.stamp.latest_ns : event.stamp.earliest_ns,
                             get_overlap_group(event.source_index));
  if (checks_ties_) {
    frontier.times.add_end(event.stamp.time_ns, get_tie_group(event.source_index));
  }
}

template <typename Ends>
OverlapMarker::Frontier<Ends> OverlapMarker::mark_conflicts(std::span<StampedEvent> events,
                                                            const Frontier<Ends>& outside) const {
  Frontier<Ends> frontier = outside;
  for (std::size_t index = 0; index < events.size(); ++index) {
    StampedEvent& event = events[kIsLatest<Ends> ? index : events.size() - 1 - index];
    if (!event.is_synchronized) {
      continue;
    }
    if (!event.is_uncertain &&
        (frontier.intervals.reaches_time(
             kIsLatest<Ends> ? event.stamp.earliest_ns : event.stamp.latest_ns,
             get_clock_index(event.source_index)) ||
         frontier.times.reaches_time(event.stamp.time_ns, event.source_index))) {
      event.is_uncertain = true;
    }
    add_event(frontier, event);
  }
  return {frontier.intervals, frontier.times};  // A copy lets `frontier` stay in registers.
}

void OverlapMarker::mark_covered_events(std::span<StampedEvent> events, Extent& extent) const {
  if (events.empty()) {
    return;
  }
  // Of Frontier::times, only the events at these two times can matter.
  const std::int64_t first_ns = events.front().get_time_ns();
  const std::int64_t last_ns = events.back().get_time_ns();
  for (auto event = events.begin();
       checks_ties_ && event != events.end() && event->get_time_ns() == first_ns; ++event) {
    if (event->is_synchronized) {
      add_event(extent.earliest, *event);
    }
  }
  for (auto event = events.rbegin();
       checks_ties_ && event != events.rend() && event->get_time_ns() == last_ns; ++event) {
    if (event->is_synchronized) {
      add_event(extent.latest, *event);
    }
  }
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
  Extent extent;
  std::uint64_t certain_count = 0;
  const auto events = std::span(marked.batch.events).first(marked.certain_prefix_size);
  marked.certain_prefix_size = 0;
  for (const StampedEvent& event : events) {
    if (!event.is_uncertain) {
      add_event(extent.earliest, event);
      add_event(extent.latest, event);
      ++certain_count;
      marked.certain_prefix_size = &event - events.data() + 1;
    }
  }
  marked.certain_events = extent;
  marked.certain_count = certain_count;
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
    extent.latest = mark_conflicts(step, extent.latest);
    count += step.size();
  }
  mark_covered_events(events.subspan(count), extent);
  extent.earliest = mark_conflicts(events.first(count), extent.earliest);
  marked.certain_prefix_size = count;
  summarize_certain_events(marked);
  return marked;
}

template <typename Ends>
void OverlapMarker::mark_against(MarkedBatch& marked, const Frontier<Ends>& frontier) const {
  if (kIsLatest<Ends> ? marked.certain_events.earliest.has_conflict(frontier)
                      : marked.certain_events.latest.has_conflict(frontier)) {
    mark_conflicts(std::span(marked.batch.events).first(marked.certain_prefix_size), frontier);
    summarize_certain_events(marked);
  }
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
  for (HeldBatch& held : held_batches_) {
    held.later_events.add_frontier(later_events);
  }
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
  auto& [marked, later_events] = held_batches_.front();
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
  return batch;
}

}  // namespace curlew
