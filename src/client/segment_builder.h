#pragma once

#include <cstdint>

#include "client/publication.h"
#include "curlew/segment.h"

namespace curlew {

/// Published times lie within 2^62 ns of 1970 (until 2116), so their differences cannot overflow.
inline constexpr std::int64_t kMaxTimeNs = (std::int64_t{1} << 62) - (std::int64_t{1} << 54);

/// Where a new segment attaches to the time already served.
struct SegmentStart {
  std::uint64_t counter = 0;
  std::int64_t min_time_ns = -kMaxTimeNs;  ///< No later time has been served.
  bool is_continuous = false;              ///< The predecessor spans `counter`.
  /// The predecessor, if its estimate holds at `counter`.
  const Segment* estimate_source = nullptr;
};

/// Returns the start of a successor of `previous` at `counter`, which is not before its start.
/// The result refers to `previous`.
[[nodiscard]] SegmentStart find_successor_start(const Segment& previous, std::uint64_t counter);

/// Returns a segment that has no answer and no interval. It remembers `start.min_time_ns`, and
/// continues the estimate of `start.estimate_source`.
[[nodiscard]] Segment build_unsynchronized_segment(const SegmentStart& start);

/// Returns a segment that slews from `start` to the estimate and whose limits are rounded outward.
/// If they are too wide for an answer, it has only the estimate and the wide interval. If
/// `publication` is inconsistent or not finite, it is build_unsynchronized_segment().
[[nodiscard]] Segment build_segment(const SegmentStart& start, const Publication& publication,
                                    double nominal_ns_per_tick);

/// Returns `segment` without answers or an interval from `end_counter` on. It still covers its
/// start.
[[nodiscard]] Segment build_shortened_segment(Segment segment, std::uint64_t end_counter);

/// Returns the ticks from the start of `segment` until its latest time reaches `time_ns`.
[[nodiscard]] std::uint64_t find_span_until(const Segment& segment, std::int64_t time_ns);

/// Returns `segment` with the span that it would have had under `ceiling_ns`, if that is longer.
[[nodiscard]] Segment build_extended_segment(Segment segment, std::int64_t ceiling_ns);

/// Returns the value of Segment::checksum, which covers the other fields.
[[nodiscard]] std::uint32_t compute_segment_checksum(const Segment& segment);

}  // namespace curlew
