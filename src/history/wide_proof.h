#pragma once

#include "history/time_step.h"

namespace curlew {

/// Whether `segment` has limits on the time at its start: those of an answer, of a wide interval,
/// or of a time that the host withholds because it is behind the served time.
[[nodiscard]] inline bool has_limits(const Segment& segment) {
  return segment.span_ticks != 0 ||
         ((segment.flags & kEstimateFlag) != 0 && segment.curvature != 0);
}

/// Returns `segment`, which has_limits(), with its wide interval in the fields that
/// measure_time_change() reads. Its `span_ticks` is positive.
[[nodiscard]] inline Segment make_proof(Segment segment) {
  if (segment.span_ticks == 0) {
    const std::uint64_t margin_ns = WideExtension::decode_flags(segment.flags).margin_ns;
    segment.earliest_ns = static_cast<std::int64_t>(segment.earliest_ns - margin_ns);
    segment.latest_ns = static_cast<std::int64_t>(segment.latest_ns + margin_ns);
    segment.span_ticks = 1;
  }
  return segment;
}

/// Returns whether both segments have a proved interval at `counter`, and those exclude each other.
[[nodiscard]] inline bool are_proofs_disjoint(const Segment& previous, const Segment& segment,
                                              CounterTicks counter) {
  const RecordedTime left = evaluate_wide_time(previous, counter);
  const RecordedTime right = evaluate_wide_time(segment, counter);
  return left.has_interval() && right.has_interval() &&
         (left.latest_ns < right.earliest_ns || right.latest_ns < left.earliest_ns);
}

/// Returns whether `proof` limits later times at least as well as the earlier `reference`, or is on
/// another time scale. Both are from make_proof(); `reference` may be empty.
[[nodiscard]] inline bool replaces_reference(const Segment& reference, const Segment& proof) {
  if (reference.span_ticks == 0) {
    return true;
  }
  const TimeChange change = measure_time_change(reference, proof, get_elapsed_ns(reference, proof));
  return change.is_step() || 2 * get_width_ns(proof) <= change.uncertainty_ns;
}

}  // namespace curlew
