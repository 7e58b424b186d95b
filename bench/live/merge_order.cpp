#include "bench/live/merge_order.h"

#include <algorithm>
#include <vector>

namespace curlew {
namespace {

bool is_synchronized(const StampedEvent& event) { return event.is_synchronized; }

bool has_interval(const StampedEvent& event) {
  return event.is_synchronized || event.estimate_kind == EstimateKind::kProved;
}

/// Finds the latest true time of the selected events whose value of one stamp field is below a
/// limit.
class LatestTrueTime {
 public:
  LatestTrueTime(std::span<const StampedEvent> events, std::int64_t Stamp::*field,
                 bool (*is_selected)(const StampedEvent&)) {
    for (const StampedEvent& event : events) {
      if (is_selected(event)) {
        entries_.push_back({event.stamp.*field, event.payload});
      }
    }
    std::ranges::sort(entries_, {}, &Entry::key);
    for (std::size_t index = 1; index < entries_.size(); ++index) {
      entries_[index].true_ns = std::max(entries_[index].true_ns, entries_[index - 1].true_ns);
    }
  }

  [[nodiscard]] std::uint64_t find_below(std::int64_t limit) const {
    const auto end = std::ranges::lower_bound(entries_, limit, {}, &Entry::key);
    return end == entries_.begin() ? 0 : std::prev(end)->true_ns;
  }

 private:
  struct Entry {
    std::int64_t key;
    std::uint64_t true_ns;
  };

  std::vector<Entry> entries_;
};

}  // namespace

MergeOrder check_merge_order(std::span<const StampedEvent> events, Duration certain_separation) {
  const LatestTrueTime by_interval_end(events, &Stamp::latest_ns, has_interval);
  const LatestTrueTime by_time(events, &Stamp::time_ns, is_synchronized);
  std::uint64_t latest_ns = 0;
  std::uint64_t latest_synchronized_ns = 0;
  std::uint64_t latest_certain_ns = 0;
  MergeOrder order;
  for (const StampedEvent& event : events) {
    if (!event.has_own_time()) {
      ++order.untimed_count;
      continue;
    }
    latest_ns = std::max(latest_ns, event.payload);
    order.max_inversion = std::max(order.max_inversion, Duration(latest_ns - event.payload));
    std::uint64_t certainly_earlier_ns =
        has_interval(event) ? by_interval_end.find_below(event.stamp.earliest_ns) : 0;
    if (event.is_synchronized) {
      certainly_earlier_ns = std::max(
          {certainly_earlier_ns, event.is_uncertain ? latest_certain_ns : latest_synchronized_ns,
           by_time.find_below(event.stamp.time_ns - certain_separation.count())});
      latest_synchronized_ns = std::max(latest_synchronized_ns, event.payload);
      latest_certain_ns = std::max(latest_certain_ns, event.is_uncertain ? 0 : event.payload);
    } else {
      ++order.estimate_count;
    }
    order.misordered_count += certainly_earlier_ns > event.payload ? 1 : 0;
  }
  return order;
}

}  // namespace curlew
