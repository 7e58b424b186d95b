#include "stream/range_events.h"

#include <array>

namespace curlew {
namespace {

constexpr std::size_t kBasePrefetchDistance = 16;

}  // namespace

template <bool kIsUniform>
void RangeEvents::expand_keys(const SortKey* next_key, std::span<StampedEvent> events,
                              const StampedEvent* destination) {
  RunBase* const first_base = bases.data();
  const std::uint64_t origin_ns = min_time_ns;
  std::array<StampedEvent*, kExpandedCount> lookups;
  std::size_t lookup_count = 0;
  for (StampedEvent& event : events) {
    __builtin_prefetch(destination++, 1);
    if constexpr (kIsUniform) {
      __builtin_prefetch(first_base + get_run_index(next_key[kBasePrefetchDistance]), 1);
    }
    const SortKey key = *next_key++;
    if (!kIsUniform && (key & kUnpackedBit) != 0) {
      event = unpacked_events[get_event_index(key)];
      continue;
    }
    RunBase& base = first_base[get_run_index(key)];
    const std::uint64_t following_id = base.next_id + base.id_step;
    if constexpr (!kIsUniform) {
      lookups[lookup_count] = &event;
      lookup_count += base.has_id_words ? 1 : 0;
    }
    expand_key(key, origin_ns, base, event);
    base.next_id = following_id;
  }
  // In a loop of their own, these cache misses overlap.
  for (StampedEvent* const event : std::span(lookups).first(lookup_count)) {
    event->payload = event_ids[event->payload];
  }
}

void RangeEvents::expand_events(std::span<const SortKey> next_keys, std::span<StampedEvent> events,
                                const StampedEvent* destination) {
  if (unpacked_events.empty() && event_ids.empty() &&
      next_keys.size() >= events.size() + kBasePrefetchDistance) {
    expand_keys<true>(next_keys.data(), events, destination);
  } else {
    expand_keys<false>(next_keys.data(), events, destination);
  }
}

}  // namespace curlew
