#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

namespace curlew {

/// The counter values or the system times in [min_value, max_value]. The default is empty.
struct ValueRange {
  std::int64_t min_value = std::numeric_limits<std::int64_t>::max();
  std::int64_t max_value = std::numeric_limits<std::int64_t>::min();

  void add_range(const ValueRange& other) {
    *this = {std::min(min_value, other.min_value), std::max(max_value, other.max_value)};
  }
  void add_value(std::int64_t value) { add_range({value, value}); }
  [[nodiscard]] bool overlaps_range(const ValueRange& other) const {
    return std::max(min_value, other.min_value) <= std::min(max_value, other.max_value);
  }
};

}  // namespace curlew
