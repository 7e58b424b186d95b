#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

#include "bench/score/tally.h"

namespace curlew {

/// Returns whether `miss_count` late or lost operations of `total_count` invalidate a run.
[[nodiscard]] bool exceeds_miss_limit(std::int64_t miss_count, std::int64_t total_count);

/// Measures how late the bench performs one kind of operation. Thread-safe.
class LagMonitor {
 public:
  /// `operation` is a singular noun, such as "probe".
  explicit LagMonitor(std::string_view operation) : operation_(operation) {}

  void record_lag(Duration lag);

  /// Adds the metrics to `tally`, and an invalid reason if too many operations were late. The
  /// reason names the shard by `first_host_index`.
  void record_outcome(std::size_t first_host_index, Tally& tally) const;

 private:
  std::string operation_;
  std::atomic<std::int64_t> total_count_ = 0;
  std::atomic<std::int64_t> late_count_ = 0;
  std::atomic<std::int64_t> max_lag_ns_ = 0;
};

}  // namespace curlew
