#include "merger/failed_slices.h"

#include <cmath>
#include <numbers>

namespace curlew {
namespace {

constexpr std::int64_t kRetryStepNs = 500'000'000;
/// The interval of each stage, in steps.
constexpr std::array<std::uint64_t, 3> kStageStepCounts{1, 4, 16};
constexpr std::uint64_t kProbeStepCount = 4;
/// A probe also has no failure if its slices now belong to a peer.
constexpr int kMaxCleanProbeCount = 3;

}  // namespace

void FailedSlices::add_slice(std::int64_t slice, bool is_retry) {
  slices_.insert_range({slice, slice + 1});
  clean_probe_count_ = 0;
  if (!is_retry) {
    stages_[0].insert_range({slice, slice + 1});
  }
}

void FailedSlices::observe_progress(std::int64_t slice) {
  has_recovered_ = has_recovered_ || (slice >= probe_.begin && slice < probe_.end);
}

void FailedSlices::queue_retries(std::int64_t time_ns, std::int64_t probe_size,
                                 SliceQueues& queues) {
  if (time_ns < step_time_ns_) {
    return;
  }
  step_time_ns_ = time_ns + kRetryStepNs;
  ++step_count_;
  SliceSet& queue = queues.get_queue(QueueKind::kRetry);
  const bool is_probe_due =
      step_count_ % kProbeStepCount == 0 && !queues.is_pending(QueueKind::kRetry, probe_);
  if (std::exchange(has_recovered_, false) ||
      (is_probe_due && clean_probe_count_ >= kMaxCleanProbeCount)) {
    slices_.move_prefix(kStreamLimit, queue);
    probe_ = {};
    clean_probe_count_ = 0;
  } else if (is_probe_due && !slices_.is_empty()) {
    queue_probe(probe_size, queue);
  }
  for (std::size_t stage = stages_.size(); stage-- > 0;) {
    if (step_count_ % kStageStepCounts.at(stage) != 0) {
      continue;
    }
    for (const auto& [begin, end] : stages_.at(stage).get_ranges()) {
      slices_.move_range({begin, end}, queue);
    }
    if (stage + 1 < stages_.size()) {
      stages_.at(stage + 1).insert_slices(stages_.at(stage));
    }
    stages_.at(stage).clear();
  }
}

// The slices may need different files. Multiples of the golden ratio spread the probes evenly over
// them, and every second probe takes the newest.
void FailedSlices::queue_probe(std::int64_t probe_size, SliceSet& queue) {
  ++probe_count_;
  ++clean_probe_count_;
  const std::int64_t slice_count = slices_.count_slices();
  const double fraction = std::fmod(static_cast<double>(probe_count_) * std::numbers::phi, 1.0);
  std::int64_t position =
      probe_count_ % 2 == 0
          ? slice_count - 1
          : static_cast<std::int64_t>(fraction * static_cast<double>(slice_count));
  for (const auto& [begin, end] : slices_.get_ranges()) {
    if (position < end - begin) {
      probe_ = {begin + position + 1 - probe_size, begin + position + 1};
      break;
    }
    position -= end - begin;
  }
  slices_.move_range(probe_, queue);
}

}  // namespace curlew
