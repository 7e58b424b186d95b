#include "stream/time_sort.h"

#include <array>
#include <cstring>
#include <numeric>

#include "stamp_format/simd_lanes.h"

namespace curlew {
namespace {

/// Up to this many events are sorted by comparison.
constexpr std::size_t kMaxComparedCount = 32;

/// One pass of a stable counting sort, by `bit_count` bits from `first_bit` on.
class DigitSort {
 public:
  DigitSort(unsigned first_bit, unsigned bit_count, std::uint32_t* offsets)
      : offsets_(offsets), shift_(first_bit), mask_((SortKey{1} << bit_count) - 1) {
    std::fill_n(offsets_, mask_ + 1, 0);
  }

  void count_key(SortKey key) const { ++offsets_[key >> shift_ & mask_]; }

  /// Requires count_key() for each element of `input`.
  [[gnu::always_inline]] void move_keys(std::span<const SortKey> input, SortKey* output) const {
    const DigitSort sort = *this;  // The stores cannot change a copy.
    std::exclusive_scan(offsets_, offsets_ + mask_ + 1, offsets_, 0U);
    const auto get_offset = [&](std::size_t index) -> std::uint32_t& {
      return sort.offsets_[input[index] >> sort.shift_ & sort.mask_];
    };
    constexpr std::size_t kPrefetchDistance = 16;
    std::size_t index = 0;
#pragma GCC unroll 4
    for (; index + kPrefetchDistance < input.size(); ++index) {
      // Stores complete in order, so their cache misses would not overlap.
      __builtin_prefetch(output + get_offset(index + kPrefetchDistance), 1);
      output[get_offset(index)++] = input[index];
    }
    for (; index < input.size(); ++index) {
      output[get_offset(index)++] = input[index];
    }
  }

 private:
  std::uint32_t* offsets_;
  unsigned shift_;
  SortKey mask_;
};

/// Loads four keys before it counts them, so that no load follows a store with an unknown address.
[[gnu::always_inline]] inline void count_keys(std::span<const SortKey> keys, const auto... digits) {
  constexpr std::size_t kGroupSize = 4;
  for (; keys.size() >= kGroupSize; keys = keys.subspan(kGroupSize)) {
    for (const SortKey key : {keys[0], keys[1], keys[2], keys[3]}) {
      (digits.count_key(key), ...);
    }
  }
  for (const SortKey key : keys) {
    (digits.count_key(key), ...);
  }
}

}  // namespace

CURLEW_SIMD_CLONES std::span<SortKey> sort_by_bits(std::span<SortKey> keys,
                                                   std::span<SortKey> scratch, unsigned first_bit,
                                                   unsigned bit_count) {
  std::array<std::uint32_t, std::size_t{1} << kMaxDigitBitCount> offsets;
  const unsigned max_digit_bit_count = choose_digit_bit_count(keys.size());
  while (bit_count > max_digit_bit_count) {
    // One pass counts two digits, which share `offsets`.
    const unsigned low_bit_count =
        std::min({bit_count / 2, max_digit_bit_count, kMaxDigitBitCount - 1});
    const unsigned high_bit_count =
        std::min({bit_count - low_bit_count, max_digit_bit_count, kMaxDigitBitCount - 1});
    const DigitSort low(first_bit, low_bit_count, offsets.data());
    const DigitSort high(first_bit + low_bit_count, high_bit_count,
                         &offsets[std::size_t{1} << low_bit_count]);
    count_keys(keys, low, high);
    low.move_keys(keys, scratch.data());
    high.move_keys(scratch, keys.data());
    first_bit += low_bit_count + high_bit_count;
    bit_count -= low_bit_count + high_bit_count;
  }
  if (bit_count == 0) {
    return keys;
  }
  const DigitSort digit(first_bit, bit_count, offsets.data());
  count_keys(keys, digit);
  digit.move_keys(keys, scratch.data());
  return scratch;
}

// NOLINTNEXTLINE(misc-no-recursion): each level consumes at least twelve of the 64 bits of a time.
std::span<SortKey> sort_keys(std::span<SortKey> keys, std::span<SortKey> scratch,
                             const TimeScale& scale, const TimeFunction& get_event_time_ns) {
  if (sort_by_bits(keys, scratch, kIndexBitCount, scale.bit_count).data() != keys.data()) {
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
