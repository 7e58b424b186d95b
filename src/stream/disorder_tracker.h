#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "curlew/reading.h"

namespace curlew {

/// Computes the most by which a time is below an earlier one. Times are added in file order.
class DisorderTracker {
 public:
  void add_time(std::int64_t time_ns) {
    max_time_ns_ = std::max(max_time_ns_, time_ns);
    max_disorder_ns_ = std::max(max_disorder_ns_, get_distance_ns(time_ns, max_time_ns_));
  }

  [[nodiscard]] std::uint64_t get_max_disorder_ns() const { return max_disorder_ns_; }

 private:
  std::int64_t max_time_ns_ = std::numeric_limits<std::int64_t>::min();
  std::uint64_t max_disorder_ns_ = 0;
};

}  // namespace curlew
