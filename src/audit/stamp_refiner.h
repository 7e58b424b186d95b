#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "audit/refined_history.h"
#include "audit/value_range.h"

namespace curlew {

/// Returns the served times and estimates of the spans of `block`.
[[nodiscard]] ValueRange find_served_times(const HistoryBlock& block);

/// Narrows stamps that a host served, which have no counter value. Its const functions are
/// thread-safe.
class StampRefiner {
 public:
  /// What one StampRefiner found for the last stamp, which makes nearby stamps faster.
  struct Cursor {
    std::size_t span_index = 0;
    RefinedLimits limits;
  };

  /// Keeps in memory only the history of the served times in `range`.
  explicit StampRefiner(ValueRange range) : range_(range) {}

  /// Blocks of any boots of one machine are added in the order of the history.
  void add_block(const HistoryBlock& block);
  /// Call once, after the last add_block().
  void set_refined_history(std::shared_ptr<const RefinedHistory> history);

  /// Returns std::nullopt unless the history has a counter value with the time and the interval of
  /// `stamp`. That excludes another host's stamp, and one that covers a range of instants.
  [[nodiscard]] std::optional<Stamp> refine_stamp(const Stamp& stamp, Cursor& cursor) const;

 private:
  struct DatedSpan {
    std::int64_t begin_ns = 0;
    ServedSpan span;
    std::size_t run_index = 0;
  };

  ValueRange range_;
  std::vector<CounterRunKey> run_keys_;
  /// Sorted by `begin_ns`.
  std::vector<DatedSpan> spans_;
  std::shared_ptr<const RefinedHistory> history_;
};

}  // namespace curlew
