#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "stream/merge_source.h"

namespace curlew {

/// An event's position in the total order: its time, its source's index, and its index among the
/// source's settled events.
using EventKey = std::tuple<std::int64_t, std::uint32_t, std::size_t>;

/// Some of a source's settled events.
struct SourceInterval {
  std::uint32_t source_index = 0;
  std::size_t begin_index = 0;
  std::size_t end_index = 0;
};

/// Merges the events of some intervals, one range of keys after the other.
class RangeSorter {
 public:
  /// `intervals` are sorted by source index, and none is empty. Keeps the reference to `sources`.
  RangeSorter(std::span<const MergeSource> sources, std::vector<SourceInterval> intervals);

  /// Returns the remaining events up to and including `last_key`, which is the key of one of them.
  /// None is before `min_time_ns`. `expected_count` only affects the speed.
  [[nodiscard]] EventBatch merge_range(std::int64_t min_time_ns, const EventKey& last_key,
                                       std::size_t expected_count);

 private:
  struct GatheredEvents;

  void load_run(std::size_t index);
  /// Takes, of the sources in [first_index, end_index), the events with times up to `max_time_ns`.
  void gather_events(std::size_t first_index, std::size_t end_index, std::int64_t max_time_ns,
                     GatheredEvents& gathered);

  std::span<const MergeSource> sources_;
  std::vector<EventRun> runs_;
  std::vector<SourceInterval> rests_;  ///< What follows each run.
};

}  // namespace curlew
