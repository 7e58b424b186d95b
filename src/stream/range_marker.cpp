#include "stream/range_marker.h"

#include <algorithm>
#include <ranges>

namespace curlew {
namespace {

/// Extends the ends on one side of a point by the events of a run.
template <typename Ends>
struct SideScan {
  static constexpr bool kIsEarlier = std::is_same_v<Ends, LatestEnds>;

  /// Returns whether an event at `event_ns`, or one further from the point, can change `side`.
  [[nodiscard]] bool is_relevant(std::int64_t event_ns, const FileClock& clock) const {
    const std::int64_t end_ns = kIsEarlier
                                    ? add_saturating(event_ns, clock.max_latest_distance_ns)
                                    : subtract_saturating(event_ns, clock.max_earliest_distance_ns);
    return event_ns == time_ns || ((kIsEarlier ? end_ns >= limit_ns : end_ns <= limit_ns) &&
                                   side.intervals.is_candidate(end_ns, clock.overlap_group));
  }

  void add_run(const SettledRun& run, std::uint32_t position, const FileClock& clock) {
    const std::uint32_t count = kIsEarlier ? position : run.get_count() - position;
    if (count == run.get_count() &&
        !is_relevant(kIsEarlier ? run.get_last_time_ns() : run.get_first_time_ns(), clock)) {
      return;  // This saves a cache miss.
    }
    for (std::uint32_t distance = 0; distance < count; ++distance) {
      const StampedEvent event =
          run.get_event(kIsEarlier ? position - 1 - distance : position + distance);
      if (!is_relevant(event.get_time_ns(), clock)) {
        break;
      }
      if (event.is_synchronized) {
        side.intervals.add_end(kIsEarlier ? event.stamp.latest_ns : event.stamp.earliest_ns,
                               clock.overlap_group);
        if (event.get_time_ns() == time_ns) {
          side.add_tie(time_ns, event.source_index);
        }
      }
    }
  }

  SideEnds<Ends> scan_runs(const SliceRound& round, const RunPositions& positions) {
    for (std::size_t index = 0; index < positions.size(); ++index) {
      add_run(round.runs[index], positions[index],
              round.clocks[round.runs[index].get_file_index()]);
    }
    return side;
  }

  SideEnds<Ends> side;
  std::int64_t time_ns;
  std::int64_t limit_ns;
};

/// Marks each event that conflicts with `side`, or with an event before it in `order`.
template <typename Ends>
void mark_from_side(SideEnds<Ends> side, const auto& order, std::span<const FileClock> clocks,
                    std::span<StampedEvent> events) {
  constexpr bool kIsEarlier = std::is_same_v<Ends, LatestEnds>;
  for (const std::uint32_t index : order) {
    StampedEvent& event = events[index];
    if (const std::uint64_t attributes = event.get_attribute_bits();
        (attributes & StampedEvent::kSynchronizedBit) != 0) {
      const auto file_index = static_cast<std::uint32_t>(attributes);
      const std::uint32_t group = clocks[file_index].overlap_group;
      const auto [time_ns, earliest_ns, latest_ns] = event.stamp;
      const bool has_tie = side.add_tie(time_ns, file_index);
      const bool overlaps =
          side.intervals.reaches_time(kIsEarlier ? earliest_ns : latest_ns, group);
      side.intervals.add_end(kIsEarlier ? latest_ns : earliest_ns, group);
      event.set_attribute_bits(attributes |
                               std::uint64_t{has_tie || overlaps} * StampedEvent::kUncertainBit);
    }
  }
}

}  // namespace

SideEnds<LatestEnds> SliceRound::find_earlier_ends(const RunPositions& positions,
                                                   std::int64_t time_ns,
                                                   std::int64_t limit_ns) const {
  return SideScan<LatestEnds>{earlier_ends, time_ns, limit_ns}.scan_runs(*this, positions);
}

SideEnds<EarliestEnds> SliceRound::find_later_ends(const RunPositions& positions,
                                                   std::int64_t time_ns,
                                                   std::int64_t limit_ns) const {
  return SideScan<EarliestEnds>{later_ends, time_ns, limit_ns}.scan_runs(*this, positions);
}

void SliceRound::mark_events(const RunPositions& begin, const RunPositions& end,
                             std::span<const std::uint32_t> order,
                             std::span<StampedEvent> events) const {
  std::int64_t earliest_ns = TimeSlice::kMaxNs;
  std::int64_t latest_ns = TimeSlice::kMinNs;
  for (const StampedEvent& event : events) {
    if (event.is_synchronized) {
      earliest_ns = std::min(earliest_ns, event.stamp.earliest_ns);
      latest_ns = std::max(latest_ns, event.stamp.latest_ns);
    }
  }
  if (earliest_ns > latest_ns) {
    return;
  }
  mark_from_side(find_earlier_ends(begin, events[order.front()].get_time_ns(), earliest_ns), order,
                 clocks, events);
  mark_from_side(find_later_ends(end, events[order.back()].get_time_ns(), latest_ns),
                 std::views::reverse(order), clocks, events);
}

}  // namespace curlew
