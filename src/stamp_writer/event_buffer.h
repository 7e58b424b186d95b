#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

namespace curlew {

class ClockFollower;

/// An event as the application's thread stores it.
struct BufferedEvent {
  /// The following events carry the rest of a larger count.
  static constexpr std::uint32_t kMaxRefusedCount = (1U << 30) - 1;

  enum class Source : std::uint32_t {
    kStamp,
    kCurrentCounter,   ///< Read in the append, after every earlier load.
    kCapturedCounter,  ///< Given by the caller.
    kAppendCounter,    ///< The event's own instant is unknown.
  };
  struct Distances {
    std::uint32_t earliest_ns;
    std::uint32_t latest_ns;
  };
  union Detail {
    Distances distances;  ///< Of a stamp.
    ClockFollower* clock;
  };

  /// The stamp's time, or the counter of `detail.clock`, or without a clock read_raw_clock_ns().
  std::uint64_t value;
  std::uint64_t event_id;
  Detail detail;
  std::uint32_t clock_id;  ///< Of a stamp that is an unchanged read; otherwise 0.
  Source source : 2;
  std::uint32_t refused_count : 30;  ///< Of the events that were refused directly before this one.
};
static_assert(sizeof(BufferedEvent) == 32);

/// A lock-free queue from one producer to one consumer. It reuses the chunks that were consumed, so
/// only a backlog takes memory.
class EventBuffer {
 public:
  static constexpr std::uint64_t kChunkEventCount = 4096;

  /// Throws std::bad_alloc.
  explicit EventBuffer(std::uint64_t capacity);
  EventBuffer(const EventBuffer&) = delete;
  EventBuffer& operator=(const EventBuffer&) = delete;
  ~EventBuffer();

  [[nodiscard]] std::uint64_t get_pushed_count() const { return pushed_count_; }

  // The producer's functions.

  [[nodiscard, gnu::always_inline]] bool has_reserved_space() const { return next_ != end_; }

  /// Reserves space for at least one and at most `max_count` events. The caller ensures that the
  /// unconsumed events stay within the capacity.
  void reserve_space(std::uint64_t max_count);

  [[gnu::always_inline]] void push_event(const BufferedEvent& event) {
    // A copy of the whole struct would pass through the stack, and stall store forwarding.
    BufferedEvent& slot = *next_++;
#if defined(__x86_64__)
    // The consumer's processor still has the lines of a reused chunk. A prefetch never faults.
    __asm__("prefetchw 1024(%0)" : : "r"(&slot));
#endif
    slot.value = event.value;
    slot.event_id = event.event_id;
    slot.detail = event.detail;
    slot.clock_id = event.clock_id;
    slot.source = event.source;
    slot.refused_count = event.refused_count;
    pushed_count_.store(pushed_count_.load(std::memory_order_relaxed) + 1,
                        std::memory_order_release);
  }

  // The consumer's functions.

  /// Returns the oldest events among the first `end_count` ones, up to the end of their chunk.
  [[nodiscard]] std::span<const BufferedEvent> peek_events(std::uint64_t end_count) const;
  void consume_events(std::uint64_t count) { consumed_count_ += count; }

  /// Faults pages in ahead of the producer, in proportion to the events so far.
  void prefault_chunks();

 private:
  static constexpr std::size_t kCacheLineSize = 64;

  std::span<BufferedEvent> storage_;
  /// A ring: the chunk of the event `index` is at `index / kChunkEventCount`.
  std::vector<BufferedEvent*> chunks_;

  alignas(kCacheLineSize) BufferedEvent* next_ = nullptr;
  BufferedEvent* end_ = nullptr;
  std::atomic<std::uint64_t> pushed_count_ = 0;
  std::uint64_t reused_chunk_count_ = 0;
  std::atomic<std::uint64_t> allocated_event_count_ = 0;

  alignas(kCacheLineSize) std::atomic<std::uint64_t> consumed_count_ = 0;
  std::uint64_t prefaulted_event_count_ = 0;
};

}  // namespace curlew
