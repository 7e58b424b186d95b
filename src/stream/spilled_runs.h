#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "platform/scratch_file.h"
#include "stream/event_batch.h"

namespace curlew {

/// An external merge sort of one input, for disorder that exceeds the input's share of memory. Its
/// result equals that of sort_input_events() on all the events at once.
class SpilledRuns {
 public:
  /// `file` must outlive this object.
  explicit SpilledRuns(ScratchFile& file) : file_(&file) {}

  /// `events` are a sorted part of `batch`, and follow the events of every earlier run in the
  /// input.
  [[nodiscard]] Result<> add_run(std::span<const StampedEvent> events, const EventBatch& batch);

  /// Removes the earliest events, about `byte_count` bytes of them, with times up to `max_time_ns`.
  /// Appends them to `batch`, which stays sorted. With many runs, it takes at least 4 for each.
  [[nodiscard]] Result<> take_events(std::int64_t max_time_ns, std::size_t byte_count,
                                     EventBatch& batch);

  [[nodiscard]] bool has_event_until(std::int64_t time_ns) const;
  [[nodiscard]] bool is_empty() const { return runs_.empty(); }

 private:
  struct StoredEvent {
    StampedEvent event;  ///< A text's offset is relative to the run.
    /// The lowest `earliest_ns` of this event and the rest of its run.
    std::optional<std::int64_t> earliest_ns;
  };

  struct Run {
    std::uint64_t event_offset = 0;
    std::uint64_t text_offset = 0;
    std::size_t event_count = 0;
    std::size_t text_size = 0;
    std::size_t taken_count = 0;
    StoredEvent next;  ///< The event at index `taken_count`.
    /// The highest `latest_ns` of the events taken from later runs.
    std::optional<std::int64_t> overtaking_latest_ns;
  };

  /// Returns the events to take from each run.
  Result<std::vector<std::vector<StoredEvent>>> select_events(std::int64_t max_time_ns,
                                                              std::size_t byte_count);
  Result<> append_events(const Run& run, std::span<const StoredEvent> events,
                         std::optional<std::int64_t> overtaken_earliest_ns,
                         EventBatch& batch) const;

  ScratchFile* file_;
  std::vector<Run> runs_;  ///< In input order. Each has an event left.
};

}  // namespace curlew
