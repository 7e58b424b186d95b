#pragma once

#include <map>
#include <optional>

#include "audit/timeline.h"

namespace curlew {

/// A union of periods.
class PeriodSet {
 public:
  void add_period(Period period) {
    if (period.is_empty()) {
      return;
    }
    for (auto entry = begins_by_end_.lower_bound(period.begin);
         entry != begins_by_end_.end() && entry->second <= period.end;
         entry = begins_by_end_.erase(entry)) {
      period = period.extend_over({entry->second, entry->first});
    }
    begins_by_end_.emplace(period.end, period.begin);
  }

  [[nodiscard]] bool is_empty() const { return begins_by_end_.empty(); }

  [[nodiscard]] bool contains(UnixTime time) const {
    const auto entry = begins_by_end_.upper_bound(time);
    return entry != begins_by_end_.end() && entry->second <= time;
  }

  /// Returns the earliest of the disjoint periods that ends after `time`.
  [[nodiscard]] std::optional<Period> find_next_period(UnixTime time) const {
    const auto entry = begins_by_end_.upper_bound(time);
    return entry == begins_by_end_.end() ? std::nullopt
                                         : std::optional{Period{entry->second, entry->first}};
  }

  /// Calls `handle_period` for each of the disjoint periods, in ascending order.
  void visit_periods(const auto& handle_period) const {
    for (const auto& [end, begin] : begins_by_end_) {
      handle_period(Period{begin, end});
    }
  }

 private:
  std::map<UnixTime, UnixTime> begins_by_end_;
};

}  // namespace curlew
