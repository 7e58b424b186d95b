#pragma once

#include <algorithm>
#include <span>

#include "stream/slice_format.h"

namespace curlew {

/// Computes Segment::max_gap_ns from a sample of the segment's events.
class SegmentGapMeter {
 public:
  /// The events whose indices in the segment are multiples of this are its sample.
  static constexpr std::size_t kSampleStep = 16;

  /// `clock_indices` has an element for each file, or none, and must outlive the meter.
  explicit SegmentGapMeter(std::span<const std::uint32_t> clock_indices)
      : clock_indices_(clock_indices) {}

  /// Adds the next synchronized event of the sample, `offset_ns` after the segment's first event.
  void add_sample(std::uint32_t file_index, std::uint64_t offset_ns) {
    const std::uint32_t clock = clock_indices_.empty() ? 0 : clock_indices_[file_index];
    if (clock != state_.clock_index && state_.clock_index != kNoClock) {
      state_.max_gap_ns = std::max(state_.max_gap_ns, offset_ns - state_.pair_offset_ns);
      state_.pair_offset_ns = state_.offset_ns;
    }
    state_.clock_index = clock;
    state_.offset_ns = offset_ns;
  }

  /// Sets `segment.max_gap_ns`, and starts the next segment.
  void finish_segment(slice_format::Segment& segment, bool has_certain_event) {
    const std::uint64_t tail_ns =
        get_distance_ns(segment.first_time_ns, segment.last_time_ns) - state_.pair_offset_ns;
    constexpr std::uint64_t kLimitNs = slice_format::kUnknownGapNs;
    segment.max_gap_ns =
        has_certain_event
            ? slice_format::kUnknownGapNs
            : static_cast<std::uint32_t>(std::max(std::min(state_.max_gap_ns, kLimitNs),
                                                  std::min(tail_ns, kLimitNs - 1) + 1));
    state_ = {};
  }

 private:
  static constexpr std::uint32_t kNoClock = UINT32_MAX;

  /// A pair is two consecutive samples from different clocks. Offsets are from the segment's start.
  struct State {
    std::uint32_t clock_index = kNoClock;  ///< Of the last sample.
    std::uint64_t offset_ns = 0;           ///< Of the last sample.
    std::uint64_t pair_offset_ns = 0;      ///< Of the last pair's first sample.
    std::uint64_t max_gap_ns = 0;
  };

  std::span<const std::uint32_t> clock_indices_;
  State state_;
};

}  // namespace curlew
