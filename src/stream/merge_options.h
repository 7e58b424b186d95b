#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <optional>
#include <string>

#include "common/units.h"
#include "stream/merge_problem.h"

namespace curlew {

/// Unix nanoseconds; both ends are inclusive.
struct TimeSlice {
  static constexpr std::int64_t kMinNs = std::numeric_limits<std::int64_t>::min();
  static constexpr std::int64_t kMaxNs = std::numeric_limits<std::int64_t>::max();

  std::int64_t first_ns = kMinNs;
  std::int64_t last_ns = kMaxNs;

  bool operator==(const TimeSlice&) const = default;
};

struct MergeOptions {
  /// How far the merge looks for overlaps. The default is kMaxBoundNs, or the widest bound so far.
  std::optional<Duration> max_bound;
  /// Decoded events of all inputs; 1.7 million. The result does not depend on it.
  std::size_t buffer_byte_count = std::size_t{64} << 20;
  /// How far a time may be below an earlier one of its input. The default is what the input
  /// declares or has shown so far.
  std::optional<Duration> max_disorder;
  TimeSlice slice;
  /// CSV events get an identifier, like binary ones, instead of text.
  bool carries_only_event_ids = false;
  /// Every input must be a capture, and its events have the packets as text.
  bool carries_packets = false;
  /// By the path of an input. The default is the input's directory.
  std::map<std::string, std::filesystem::path> state_directories;
  /// Overrides the limit on slews of the system clock that the histories record.
  std::optional<std::uint32_t> max_slew_ppm;
  /// No history narrows an interval.
  bool keeps_served_bounds = false;
  /// Reading continues past damage, and the events after it are uncertain.
  bool salvages = false;
  /// By MergeProblem: it is a warning instead of an error.
  std::array<bool, kMergeProblemOptions.size()> accepts_problem{};
};

[[nodiscard]] inline std::int64_t subtract_saturating(std::int64_t time_ns,
                                                      std::uint64_t distance_ns) {
  return __builtin_sub_overflow(time_ns, distance_ns, &time_ns) ? TimeSlice::kMinNs : time_ns;
}

[[nodiscard]] inline std::int64_t add_saturating(std::int64_t time_ns, std::uint64_t distance_ns) {
  return __builtin_add_overflow(time_ns, distance_ns, &time_ns) ? TimeSlice::kMaxNs : time_ns;
}

}  // namespace curlew
