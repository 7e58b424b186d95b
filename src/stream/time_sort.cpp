#include "stream/time_sort.h"

#include <array>
#include <cstring>
#include <numeric>

namespace curlew {
namespace {

/// Up to this many events are sorted by comparison.
constexpr std::size_t kMaxComparedCount = 32;

/// A stable counting sort by `bit_count` bits of the prefix, from `first_bit` on.
void sort_by_digit(std::span<const SortKey> input, SortKey* output, unsigned first_bit,
                   unsigned bit_count) {
  std::array<std::uint32_t, std::size_t{1} << kMaxDigitBitCount> storage;
  const auto offsets = std::span(storage).first(std::size_t{1} << bit_count);
  const auto get_digit = [&](SortKey key) {
    return key >> (kIndexBitCount + first_bit) & (offsets.size() - 1);
  };
  std::ranges::fill(offsets, 0);
  for (const SortKey key : input) {
    ++offsets[get_digit(key)];
  }
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  for (const SortKey key : input) {
    output[offsets[get_digit(key)]++] = key;
  }
}

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): each level consumes at least twelve of the 64 bits of a time.
std::span<SortKey> sort_keys(std::span<SortKey> keys, std::span<SortKey> scratch,
                             const TimeScale& scale, const TimeFunction& get_event_time_ns) {
  if (scale.low_bit_count > 0) {
    sort_by_digit(keys, scratch.data(), 0, scale.low_bit_count);
    std::swap(keys, scratch);
  }
  if (scale.bit_count > 0) {
    sort_by_digit(keys, scratch.data(), scale.low_bit_count, scale.bit_count - scale.low_bit_count);
    std::swap(keys, scratch);
  }
  const auto get_time_ns = [&](SortKey key) { return get_event_time_ns(get_event_index(key)); };
  const auto has_same_prefix = [](SortKey left, SortKey right) {
    return (left ^ right) >> kIndexBitCount == 0;
  };
  for (auto next = keys.begin();
       scale.shift > 0 &&
       (next = std::adjacent_find(next, keys.end(), has_same_prefix)) != keys.end();) {
    const std::span tied(next, std::find_if_not(next, keys.end(), [&](SortKey key) {
                           return has_same_prefix(key, *next);
                         }));
    next += std::ssize(tied);
    if (tied.size() <= kMaxComparedCount) {
      std::ranges::sort(tied, {}, [&](SortKey key) { return std::pair{get_time_ns(key), key}; });
      continue;
    }
    const auto [first, last] = std::ranges::minmax(tied, {}, get_time_ns);
    const TimeScale finer(get_time_ns(first), get_time_ns(last), tied.size());
    for (SortKey& key : tied) {
      key = finer.make_key(get_time_ns(key), key % (SortKey{1} << kIndexBitCount));
    }
    const auto sorted = sort_keys(tied, scratch.first(tied.size()), finer, get_event_time_ns);
    std::memmove(tied.data(), sorted.data(), sorted.size_bytes());
  }
  return keys;
}

}  // namespace curlew
