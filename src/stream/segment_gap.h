#pragma once

#include <algorithm>
#include <span>

#include "stream/slice_format.h"

namespace curlew {

/// Computes Segment::max_gap_ns from a sample of the segment's events.
class SegmentGapMeter {
 public:
  /// `clock_indices` has an element for each file, or none, and must outlive the meter.
  explicit SegmentGapMeter(std::span<const std::uint32_t> clock_indices)
      : clock_indices_(clock_indices) {}

  /// Adds the next events of `segment`: StampedEvent::get_attribute_bits() and the time of each.
  void add_events(const slice_format::Segment& segment, std::span<const std::uint64_t> attributes,
                  const std::uint64_t* times_ns) {
    constexpr std::size_t kSampleStep = 16;
    State state = state_;
    for (std::size_t index = 0; !clock_indices_.empty() && index < attributes.size();
         index += kSampleStep) {
      if ((attributes[index] & StampedEvent::kSynchronizedBit) == 0) {
        continue;
      }
      const std::uint32_t clock = clock_indices_[static_cast<std::uint32_t>(attributes[index])];
      const std::uint64_t offset_ns = times_ns[index] - segment.first_time_ns;
      if (clock != state.clock_index && state.clock_index != kNoClock) {
        state.max_gap_ns = std::max(state.max_gap_ns, offset_ns - state.pair_offset_ns);
        state.pair_offset_ns = state.offset_ns;
      }
      state.clock_index = clock;
      state.offset_ns = offset_ns;
    }
    state_ = state;
  }

  void add_certain_event() { state_.max_gap_ns = slice_format::kUnknownGapNs; }

  /// Sets `segment.max_gap_ns`, and starts the next segment.
  void finish_segment(slice_format::Segment& segment) {
    const std::uint64_t tail_ns =
        get_distance_ns(segment.first_time_ns, segment.last_time_ns) - state_.pair_offset_ns;
    constexpr std::uint64_t kLimitNs = slice_format::kUnknownGapNs;
    segment.max_gap_ns = static_cast<std::uint32_t>(
        std::max(std::min(state_.max_gap_ns, kLimitNs), std::min(tail_ns, kLimitNs - 1) + 1));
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
