#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <tuple>

#include "bench/score/accumulators.h"

namespace curlew::accumulators {

/// Counts non-negative integers in 2^kPrecisionBits buckets per power of two. A quantile has a
/// relative error of at most 2^-(kPrecisionBits + 1).
template <unsigned kPrecisionBits>
class Histogram {
 public:
  void add_value(std::int64_t value) {
    const auto bits = static_cast<std::uint64_t>(value);
    const auto shift =
        static_cast<unsigned>(std::bit_width(bits | kBucketsPerOctave)) - (kPrecisionBits + 1);
    buckets_.get_cell(shift * kBucketsPerOctave + (bits >> shift)).add_value(1);
    max_.add_value(value);
  }

  [[nodiscard]] std::int64_t count_values() const { return merge_all_cells(buckets_).value; }

  /// Returns 0 for an empty histogram.
  [[nodiscard]] std::int64_t get_max() const { return std::max<std::int64_t>(max_.value, 0); }

  /// Returns the smallest value that at most one in `tail_divisor` values exceeds: 2 gives the
  /// median, and 1000 the 99.9th percentile. Returns 0 for an empty histogram.
  [[nodiscard]] std::int64_t find_quantile(std::int64_t tail_divisor) const {
    const std::int64_t tail_count = count_values() / tail_divisor;
    if (tail_count == 0) {
      return get_max();
    }
    const auto counts = buckets_.get_stored_cells();
    std::size_t offset = counts.size();
    for (Sum passed_count; offset > 0 && passed_count.value <= tail_count;) {
      passed_count.add_value(counts[--offset].value);
    }
    return std::min(compute_midpoint(buckets_.get_first_index() + offset), get_max());
  }

  static auto tie_fields(auto& self) { return std::tie(self.max_, self.buckets_); }

 private:
  static constexpr std::size_t kBucketsPerOctave = std::size_t{1} << kPrecisionBits;

  static std::int64_t compute_midpoint(std::size_t bucket_index) {
    const std::size_t shift = std::max<std::size_t>(bucket_index / kBucketsPerOctave, 1) - 1;
    const std::size_t lowest_value = (bucket_index - shift * kBucketsPerOctave) << shift;
    return static_cast<std::int64_t>(lowest_value + (std::size_t{1} << shift) / 2);
  }

  Maximum max_;
  CellArray<Sum> buckets_{(64 - kPrecisionBits) * kBucketsPerOctave};
};

}  // namespace curlew::accumulators
