#pragma once

#include <array>

#include "merger/slice_queues.h"

namespace curlew {

/// The slices for which a reachable source's blocks could not be read. Each is retried three times
/// within seconds. After that, one probe at a time stands for all, until one succeeds. A permanent
/// error thus costs the same however many slices it concerns.
class FailedSlices {
 public:
  /// `is_retry` is true if the job came from QueueKind::kRetry.
  void add_slice(std::int64_t slice, bool is_retry);
  /// Reports that a job has read the source, or has at least stored something.
  void observe_progress(std::int64_t slice);
  /// Queues the retries that are due. `probe_size` consecutive slices include one of this merger.
  void queue_retries(std::int64_t time_ns, std::int64_t probe_size, SliceQueues& queues);
  void erase_range(SliceRange range) { slices_.erase_range(range); }

  [[nodiscard]] const SliceSet& get_slices() const { return slices_; }

 private:
  static constexpr std::size_t kMaxRangeCount = 64;

  void queue_probe(std::int64_t probe_size, SliceSet& queue);

  SliceSet slices_{kMaxRangeCount};
  /// The slices that await their first, second and third retry.
  std::array<SliceSet, 3> stages_{SliceSet(16), SliceSet(16), SliceSet(16)};
  std::int64_t step_time_ns_ = 0;
  std::uint64_t step_count_ = 0;
  SliceRange probe_;
  std::uint64_t probe_count_ = 0;
  int clean_probe_count_ = 0;  ///< Since the last failure.
  bool has_recovered_ = false;
};

}  // namespace curlew
