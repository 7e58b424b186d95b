#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <span>

#include "curlew/reading.h"

// A stable radix sort of events by time, which moves keys of 8 bytes instead of the events.

namespace curlew {

/// The leading bits of an event's time within its range, above bits that the sort keeps. Unless the
/// prefix is the whole time, their low half must be the event's index.
using SortKey = std::uint64_t;
inline constexpr unsigned kIndexBitCount = 41;
inline constexpr unsigned kMaxPrefixBitCount = 64 - kIndexBitCount;
inline constexpr unsigned kMaxDigitBitCount = 15;

[[nodiscard]] inline std::uint32_t get_event_index(SortKey key) {
  return static_cast<std::uint32_t>(key);
}

/// Returns the widest digit whose counts `key_count` keys repay.
[[nodiscard]] inline unsigned choose_digit_bit_count(std::size_t key_count) {
  return std::clamp(static_cast<unsigned>(std::bit_width(key_count)), 4U, kMaxDigitBitCount);
}

/// Maps the times of a range to the prefixes that one or two counting passes sort.
struct TimeScale {
  TimeScale(std::int64_t first_ns, std::int64_t last_ns, std::size_t event_count)
      : min_time_ns(first_ns) {
    const auto span_bit_count =
        static_cast<unsigned>(std::bit_width(get_distance_ns(first_ns, last_ns)));
    const unsigned digit_bit_count = choose_digit_bit_count(event_count);
    bit_count = std::min({span_bit_count, 2 * digit_bit_count, kMaxPrefixBitCount});
    shift = span_bit_count - bit_count;
  }

  [[nodiscard]] SortKey make_key(std::int64_t time_ns, std::uint64_t low_bits) const {
    return get_distance_ns(min_time_ns, time_ns) >> shift << kIndexBitCount | low_bits;
  }

  std::int64_t min_time_ns;
  unsigned bit_count;  ///< Of a prefix.
  unsigned shift;      ///< The bits of a time that the prefix omits.
};

/// Sorts `keys` stably by their `bit_count` bits from `first_bit` on. Returns `keys` or `scratch`,
/// whichever has the result. Both have the same size.
[[nodiscard]] std::span<SortKey> sort_by_bits(std::span<SortKey> keys, std::span<SortKey> scratch,
                                              unsigned first_bit, unsigned bit_count);

using TimeFunction = std::function<std::int64_t(std::uint32_t event_index)>;

/// Sorts `keys`, which are in the order of their indices. Returns `keys` or `scratch`,
/// whichever has the result. Both have the same size.
[[nodiscard]] std::span<SortKey> sort_keys(std::span<SortKey> keys, std::span<SortKey> scratch,
                                           const TimeScale& scale,
                                           const TimeFunction& get_event_time_ns);

}  // namespace curlew
