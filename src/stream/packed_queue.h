#pragma once

#include <span>
#include <vector>

#include "stamp_format/packed_events.h"
#include "stream/event_batch.h"

namespace curlew {

/// Consecutive events of one source that have the same representation.
struct EventRun {
  enum class Layout : std::uint8_t { kPacked, kPackedWithIds, kUnpacked, kUnpackedWithText };

  // Both point to words of PackedEvents, or to StampedEvent objects.
  const std::byte* next = nullptr;
  const std::byte* end = nullptr;
  stamp_format::PackedEvents::Base base;
  std::uint64_t next_id = 0;
  std::uint64_t id_step = 0;
  Layout layout = Layout::kPacked;

  [[nodiscard]] std::size_t get_event_size() const {
    return layout == Layout::kPacked          ? sizeof(std::uint64_t)
           : layout == Layout::kPackedWithIds ? 2 * sizeof(std::uint64_t)
                                              : sizeof(StampedEvent);
  }
  [[nodiscard]] std::size_t get_count() const {
    const auto size = static_cast<std::size_t>(end - next);
    // Each divisor is a constant.
    return layout == Layout::kPacked          ? size / sizeof(std::uint64_t)
           : layout == Layout::kPackedWithIds ? size / (2 * sizeof(std::uint64_t))
                                              : size / sizeof(StampedEvent);
  }
  /// Advances past the events with times up to `max_time_ns`, and returns their number. The cost is
  /// logarithmic in that.
  std::size_t skip_events_until(std::int64_t max_time_ns);
};

/// A FIFO queue of packed events in time order. Index 0 is its front. Consecutive small blocks
/// share a chunk, because each chunk costs an allocation and cache misses.
class PackedQueue {
 public:
  /// `pool` must outlive the queue.
  explicit PackedQueue(std::pmr::memory_resource& pool)
      : staged_{.words = stamp_format::PackedEvents::Words(&pool)} {}

  /// Returns the object that the caller overwrites before push_staged_events().
  [[nodiscard]] stamp_format::PackedEvents& get_staged_events() { return staged_; }

  /// Appends the staged events in [begin_index, end_index). Invalidates earlier runs.
  void push_staged_events(std::size_t begin_index, std::size_t end_index);
  /// Appends a prefix of `events`, which have no text, and returns its size. It ends where packing
  /// is impossible or does not pay.
  [[nodiscard]] std::size_t push_events(std::span<const StampedEvent> events);

  void pop_events(std::size_t count);
  /// Removes and returns all events.
  [[nodiscard]] std::vector<StampedEvent> take_events();

  [[nodiscard]] std::size_t get_count() const { return end_number_ - begin_number_; }
  [[nodiscard]] std::int64_t get_time_ns(std::size_t index) const;
  /// Returns the longest run that starts at `begin_index`, and ends by `end_index`.
  [[nodiscard]] EventRun get_run(std::size_t begin_index, std::size_t end_index) const;

 private:
  /// Events are numbered in the order in which they were pushed.
  struct Chunk {
    std::size_t end_number;
    std::size_t number_offset;  ///< An event's number less its index in `events`.
    stamp_format::PackedEvents events;
  };

  [[nodiscard]] const Chunk& find_chunk(std::size_t number) const;
  /// Copies the staged events in [begin_index, end_index), or returns false if they do not fit.
  [[nodiscard]] bool extend_last_chunk(std::size_t begin_index, std::size_t end_index);

  stamp_format::PackedEvents staged_;  ///< Keeps at most a small block's memory between pushes.
  std::vector<Chunk> chunks_;
  std::size_t begin_number_ = 0;
  std::size_t end_number_ = 0;
};

}  // namespace curlew
