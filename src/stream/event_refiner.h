#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "audit/stamp_refiner.h"
#include "stream/capture_catalog.h"
#include "stream/event_batch.h"
#include "stream/host_history.h"
#include "stream/merge_summary.h"

namespace curlew {

/// Narrows the intervals of one input's stamps with the history of their host. An event that the
/// history lacks keeps its interval.
class EventRefiner {
 public:
  /// Keeps the references. Does no I/O.
  EventRefiner(HostHistory& history, const CaptureCatalog& catalog)
      : history_(history), catalog_(catalog) {}

  /// `host_name` is that of the input, or empty. With MergeOptions::keeps_served_bounds, this only
  /// counts the contradicted events.
  void refine_events(std::span<StampedEvent> events, const MergeOptions& options,
                     std::string_view host_name);

  /// Returns how many events in the slice the history contradicts or puts in doubt.
  [[nodiscard]] std::uint64_t get_contradicted_count() const { return contradicted_count_; }

  /// Call after the last event.
  void add_warnings(SourceSummary& summary);

 private:
  struct Window {
    std::int64_t first_ns = 0;
    std::shared_ptr<const StampRefiner> refiner;
    StampRefiner::Cursor cursor;
    const ContradictionFinder* contradictions = nullptr;  ///< Null if the history has none.
  };

  /// Returns nullptr if the history is unreadable.
  [[nodiscard]] Window* load_window(std::int64_t time_ns);

  HostHistory& history_;
  const CaptureCatalog& catalog_;
  std::array<std::optional<Window>, 2> windows_;  ///< The most recently used is first.
  std::optional<Error> error_;
  std::uint64_t stamp_count_ = 0;
  std::uint64_t unknown_count_ = 0;
  std::uint64_t contradicted_count_ = 0;
};

}  // namespace curlew
