#pragma once

#include <span>
#include <vector>

#include "stream/event_batch.h"
#include "stream/time_sort.h"

namespace curlew {

/// The events of one range of a merge. Each is a SortKey, which contains a packed event and refers
/// to any other.
struct RangeEvents {
  // Below a key's prefix is either kUnpackedBit and an index into `unpacked_events`, or the index
  // of a run, the uncertain flag, and a byte for each distance: the early one in the low byte.
  static constexpr SortKey kUnpackedBit = SortKey{1} << (kIndexBitCount - 1);
  static constexpr unsigned kFlagShift = 16;
  static constexpr unsigned kRunShift = 17;
  static constexpr std::size_t kMaxRunCount = kUnpackedBit >> kRunShift;
  /// The byte of both distances of a run's first event.
  static constexpr std::uint32_t kInitialOffset = 0x80;
  /// This many events are expanded at a time, in the first-level cache.
  static constexpr std::size_t kExpandedCount = 256;

  /// What a run, which is consecutive events of one source, shares. They leave in their order.
  struct alignas(32) RunBase {
    std::uint64_t next_id;  ///< With `has_id_words`, an index into `event_ids`.
    std::uint64_t id_step;
    // A key has the distances less these, modulo 2^32.
    std::uint32_t earliest_distance_ns;
    std::uint32_t latest_distance_ns;
    std::uint32_t source_index;
    bool has_id_words;
  };

  [[nodiscard]] static std::size_t get_run_index(SortKey key) {
    return key >> kRunShift & (kMaxRunCount - 1);
  }

  /// Fills `events`, at most kExpandedCount, from the first of `next_keys`, which continue their
  /// runs. Prefetches `destination`, to which the caller copies them.
  void expand_events(std::span<const SortKey> next_keys, std::span<StampedEvent> events,
                     const StampedEvent* destination);

  std::span<SortKey> keys;
  std::int64_t min_time_ns = 0;  ///< A packed event's prefix is its time less this.
  std::vector<RunBase> bases;
  std::vector<std::uint64_t> event_ids;
  std::vector<StampedEvent> unpacked_events;

 private:
  static void expand_key(SortKey key, std::uint64_t min_time_ns, const RunBase& base,
                         StampedEvent& event) {
    const std::uint64_t time_ns = min_time_ns + (key >> kIndexBitCount);
    const std::uint32_t earliest_distance_ns =
        base.earliest_distance_ns + static_cast<std::uint8_t>(key);
    const std::uint32_t latest_distance_ns =
        base.latest_distance_ns + static_cast<std::uint8_t>(key >> 8);
    const std::uint64_t attributes = base.source_index | StampedEvent::kSynchronizedBit |
                                     (key >> kFlagShift & 1) * StampedEvent::kUncertainBit;
    event.payload = base.next_id;
    event.stamp = {static_cast<std::int64_t>(time_ns),
                   static_cast<std::int64_t>(time_ns - earliest_distance_ns),
                   static_cast<std::int64_t>(time_ns + latest_distance_ns)};
    event.set_attribute_bits(attributes);
  }

  /// `kIsUniform` requires no unpacked event or identifier word, and further keys to prefetch.
  template <bool kIsUniform>
  void expand_keys(const SortKey* next_key, std::span<StampedEvent> events,
                   const StampedEvent* destination);
};

}  // namespace curlew
