#include "client/segment_builder.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstring>

#include "client/recorded_time.h"
#include "curlew/clock_page.h"

namespace curlew {
namespace {

constexpr double kFixedPointOne = std::uint64_t{1} << kFractionBits;
constexpr std::uint64_t kSlopeLimit = std::uint64_t{1} << 52;
constexpr std::int64_t kSecondNs = 1'000'000'000;

// A correction takes 256 times its size (0.4% slew), but at most 16 ms (6% for the largest), so
// the served time is on the estimate for nearly all of the time between publications.
constexpr double kSlewDurationFactor = 256;
constexpr double kMaxSlewDurationNs = 16e6;

// Far beyond any oscillator; they keep every fixed-point field below 2^52.
constexpr double kMaxRatePpb = 5e7;
constexpr double kMaxRateChangePpbPerS = 5e5;

// Within these limits, get_wide_curvature() covers the higher-order terms of a wide interval.
constexpr double kMaxWideRateChange = 1.0 / 256;
constexpr double kMaxProofMarginPpb = 2e6;
constexpr std::int64_t kMaxProofMarginNs = std::int64_t{1} << 50;

/// A limit on elapsed time in nanoseconds: slope * ticks + curvature * ticks^2.
struct Parabola {
  double slope;
  double curvature;

  [[nodiscard]] double get_rise(double ticks) const { return (slope + curvature * ticks) * ticks; }

  [[nodiscard]] Parabola move_origin(double ticks) const {
    return {slope + 2 * curvature * ticks, curvature};
  }

  /// Returns the ticks, rounded down, in which the parabola rises by the positive `rise_ns`.
  [[nodiscard]] std::uint64_t find_ticks(std::int64_t rise_ns) const {
    const auto rise = static_cast<double>(rise_ns);
    const double mean_slope = (slope + std::sqrt(slope * slope + 4 * curvature * rise)) / 2;
    return rise < mean_slope * kMaxSpanTicks ? static_cast<std::int64_t>(rise / mean_slope)
                                             : kMaxSpanTicks;
  }
};

std::uint64_t to_fixed_point(double value) {
  return static_cast<std::int64_t>(value * kFixedPointOne);
}

double get_curvature(const Segment& segment) {
  return static_cast<double>(segment.curvature) / (kFixedPointOne * kFixedPointOne);
}

float round_up_to_float(double value) { return static_cast<float>(value * (1 + 0x1p-23)); }

bool is_valid(const Publication& input) {
  return -kMaxTimeNs < input.earliest_ns && input.earliest_ns <= input.latest_ns &&
         input.latest_ns < kMaxTimeNs && -kMaxRatePpb <= input.min_rate_ppb &&
         input.min_rate_ppb <= input.max_rate_ppb && input.max_rate_ppb <= kMaxRatePpb &&
         std::isfinite(input.rate_ppb) && 0 <= input.rate_change_limit_ppb_per_s &&
         input.rate_change_limit_ppb_per_s <= kMaxRateChangePpbPerS && -1 <= input.leap_seconds &&
         input.leap_seconds <= 1 && 0 <= input.leap_time_ns && input.leap_time_ns < kMaxTimeNs &&
         0 <= input.expiry_time_ns && input.expiry_time_ns < kMaxTimeNs;
}

/// Returns the ticks until `latest`, which starts at `latest_ns`, reaches `time_ns`.
std::uint64_t find_ticks_until(std::int64_t time_ns, std::int64_t latest_ns,
                               const Parabola& latest) {
  return latest_ns < time_ns ? latest.find_ticks(time_ns - latest_ns) : 0;
}

std::int64_t get_leap_start_ns(const Publication& input) {
  return input.leap_time_ns - (input.leap_seconds < 0 ? kSecondNs : 0);
}

/// Moves `segment` to the time scale after the leap.
void apply_leap_second(const Publication& input, Segment& segment) {
  for (std::int64_t* time_ns :
       {&segment.target_time_ns, &segment.earliest_ns, &segment.latest_ns}) {
    *time_ns -= input.leap_seconds * kSecondNs;
  }
  segment.flags &= ~kLeapInsertionFlag;
}

/// Ends the answers of `segment` at the expiry, the ceiling and the leap, or moves it past the
/// leap.
void limit_answers(const Publication& input, const Parabola& latest, Segment& segment) {
  const auto end_at = [&](std::int64_t time_ns) {
    segment.span_ticks =
        std::min(segment.span_ticks, find_ticks_until(time_ns, segment.latest_ns, latest));
  };
  if (input.expiry_time_ns != 0) {
    end_at(input.expiry_time_ns);
  }
  if (input.ceiling_ns) {
    end_at(std::clamp(*input.ceiling_ns, -kMaxTimeNs, kMaxTimeNs));
  }
  if (input.leap_seconds == 0) {
    return;
  }
  const std::int64_t leap_start_ns = get_leap_start_ns(input);
  if (segment.latest_ns < leap_start_ns) {
    end_at(leap_start_ns);
    return;
  }
  if (input.leap_seconds < 0 && segment.earliest_ns < leap_start_ns) {
    segment.span_ticks = 0;
  }
  apply_leap_second(input, segment);
  segment.start_time_ns = std::max(segment.start_time_ns, input.leap_time_ns);
}

/// Returns the flags of the proved interval around `lines`, which is on the time scale before the
/// leap and starts `age` ticks after `input`. `change_per_tick` limits the rate's relative change.
std::uint32_t encode_wide_extension(const Publication& input, const Segment& lines, double age,
                                    double change_per_tick) {
  if (!(0 <= input.proof_margin_ppb && input.proof_margin_ppb <= kMaxProofMarginPpb) ||
      input.proof_margin_ns < 0 || input.proof_margin_ns > kMaxProofMarginNs) {
    return 0;
  }
  WideExtension extension;
  if (input.proof_margin_ns != 0 || input.proof_margin_ppb != 0) {
    // A slope is the inverse of a rate. The factor covers that for each valid rate.
    const double slope_margin =
        1.25e-9 * input.proof_margin_ppb * static_cast<double>(lines.latest_slope);
    extension = WideExtension::decode_flags(WideExtension{
        .margin_ns = static_cast<std::uint64_t>(
            input.proof_margin_ns + std::llrint(slope_margin * age / kFixedPointOne) + 1),
        .slope_margin = static_cast<std::uint64_t>(slope_margin) + 1}
                                                .encode_flags());
  }
  const auto margin_ns = static_cast<std::int64_t>(extension.margin_ns);
  const std::int64_t latest_ns = lines.latest_ns + margin_ns;
  // A served time beyond the interval is a backward jump of the servers, which is refused.
  if (lines.start_time_ns > latest_ns + kMaxBoundNs + (input.leap_seconds < 0 ? kSecondNs : 0)) {
    return 0;
  }
  extension.span_ticks =
      change_per_tick * (age + kMaxSpanTicks) <= kMaxWideRateChange
          ? kMaxSpanTicks
          : static_cast<std::int64_t>(std::max(kMaxWideRateChange / change_per_tick - age, 0.0));
  const auto end_at = [&](std::int64_t time_ns) {
    const Parabola latest{
        static_cast<double>(lines.latest_slope + extension.slope_margin) / kFixedPointOne,
        static_cast<double>(get_wide_curvature(lines)) / (kFixedPointOne * kFixedPointOne)};
    extension.span_ticks =
        std::min(extension.span_ticks, find_ticks_until(time_ns, latest_ns, latest));
  };
  if (input.expiry_time_ns != 0) {
    end_at(input.expiry_time_ns);
  }
  if (input.leap_seconds != 0 && lines.earliest_ns - margin_ns < get_leap_start_ns(input)) {
    end_at(get_leap_start_ns(input));
  }
  return extension.span_ticks != 0 ? extension.encode_flags() : 0;
}

double get_slew_duration_ns(double distance_ns) {
  return std::min(distance_ns * kSlewDurationFactor, kMaxSlewDurationNs);
}

std::uint64_t to_slew_ticks(double duration_ns, double ticks_per_ns) {
  return static_cast<std::int64_t>(std::min<double>(duration_ns * ticks_per_ns + 1, kMaxSpanTicks));
}

/// Returns the slope, rounded down, that gains `correction_ns` on the estimate's line in the slew.
std::uint64_t find_slew_slope(std::int64_t correction_ns, const Segment& segment) {
  const auto rise_ns =
      static_cast<double>(evaluate_line(correction_ns, segment.target_slope, segment.slew_ticks));
  return to_fixed_point(rise_ns * (1 - 0x1p-50) / static_cast<double>(segment.slew_ticks));
}

/// Returns the previous estimate at `start`, or the lowest time if there is none.
std::int64_t get_previous_estimate_ns(const SegmentStart& start) {
  return start.estimate_source != nullptr ? evaluate_estimate(*start.estimate_source, start.counter)
                                          : -kMaxTimeNs;
}

/// Completes `segment`, which has an estimate and no answers. Its estimate starts no lower than
/// `min_time_ns`, and no lower than the previous estimate if a slew can make up the difference.
Segment finish_estimate_segment(const SegmentStart& start, std::int64_t min_time_ns,
                                Segment segment) {
  const double ticks_per_ns = kFixedPointOne / static_cast<double>(segment.target_slope);
  const std::int64_t previous_ns = get_previous_estimate_ns(start);
  if (min_time_ns > segment.target_time_ns) {
    segment.slew_ticks =
        to_slew_ticks(static_cast<double>(min_time_ns - segment.target_time_ns), ticks_per_ns);
  } else if (previous_ns > segment.target_time_ns &&
             previous_ns <= segment.target_time_ns + kMaxBoundNs) {
    const std::int64_t correction_ns = segment.target_time_ns - previous_ns;
    segment.slew_ticks =
        to_slew_ticks(get_slew_duration_ns(static_cast<double>(-correction_ns)), ticks_per_ns);
    segment.slew_slope = find_slew_slope(correction_ns, segment);
  }
  segment.start_time_ns = start.min_time_ns;
  segment.fresh_ticks = 0;
  segment.flags = (segment.flags & ~kRouteCompensatedFlag) | kEstimateFlag;
  segment.checksum = compute_segment_checksum(segment);
  return segment;
}

/// Connects `segment.start_time_ns`, the latest time served, to the estimate's line.
void plan_slew(bool is_continuous, double ticks_per_ns, Segment& segment) {
  const std::int64_t correction_ns = segment.target_time_ns - segment.start_time_ns;
  if (correction_ns >= 0 &&
      (!is_continuous || segment.latest_ns - segment.start_time_ns > kMaxBoundNs)) {
    segment.start_time_ns = segment.target_time_ns;
    return;
  }
  const auto distance_ns = static_cast<double>(std::abs(correction_ns));
  // A time that is too far ahead to be served stands still until the estimate reaches it.
  const bool is_held =
      correction_ns < 0 && segment.start_time_ns - segment.earliest_ns > kMaxBoundNs;
  segment.slew_ticks =
      to_slew_ticks(is_held ? distance_ns + 2 : get_slew_duration_ns(distance_ns), ticks_per_ns);
  if (!is_held) {
    segment.slew_slope = find_slew_slope(correction_ns, segment);
  }
}

}  // namespace

SegmentStart find_successor_start(const Segment& previous, std::uint64_t counter) {
  // An inherited page can hold any slope.
  const bool has_valid_slope = 0 < previous.target_slope && previous.target_slope < kSlopeLimit;
  const Segment* estimate_source = has_estimate(previous) && has_valid_slope ? &previous : nullptr;
  if (previous.span_ticks == 0) {
    return {.counter = counter,
            .min_time_ns = previous.start_time_ns,
            .estimate_source = estimate_source};
  }
  const std::uint64_t ticks = counter - previous.start_counter;
  return {.counter = counter,
          .min_time_ns = evaluate_time(previous, std::min(ticks, previous.span_ticks - 1)),
          .is_continuous = ticks < previous.span_ticks,
          .estimate_source = estimate_source};
}

Segment build_unsynchronized_segment(const SegmentStart& start) {
  Segment segment{.start_counter = start.counter, .start_time_ns = start.min_time_ns};
  if (const Segment* source = start.estimate_source; source != nullptr) {
    segment.target_time_ns = extrapolate_estimate(*source, start.counter);
    segment.target_slope = source->target_slope;
    segment.rate_ppb = source->rate_ppb;
    if (-kMaxTimeNs < segment.target_time_ns && segment.target_time_ns < kMaxTimeNs) {
      return finish_estimate_segment(start, -kMaxTimeNs, segment);
    }
  }
  segment.checksum = compute_segment_checksum(segment);
  return segment;
}

Segment build_segment(const SegmentStart& start, const Publication& publication,
                      double nominal_ns_per_tick) {
  const std::uint64_t age_ticks = start.counter - publication.counter;
  if (!is_valid(publication) || age_ticks > kMaxSpanTicks || start.min_time_ns > kMaxTimeNs) {
    return build_unsynchronized_segment(start);
  }
  const auto age = static_cast<double>(age_ticks);
  const auto get_slope = [=](double ppb) { return nominal_ns_per_tick / (1 + ppb * 1e-9); };
  const double rate_ppb =
      std::clamp(publication.rate_ppb, publication.min_rate_ppb, publication.max_rate_ppb);
  const double slope = get_slope(rate_ppb);
  const double max_slope = get_slope(publication.min_rate_ppb);

  // The second-order term of elapsed time when the rate changes at its limit. The factor covers
  // the higher orders until the term reaches kMaxBoundNs, and at least until the start.
  const double change_per_ns = publication.rate_change_limit_ppb_per_s * 1e-18;
  const double initial_change = change_per_ns * max_slope * age;
  if (initial_change > kMaxWideRateChange) {
    return build_unsynchronized_segment(start);
  }
  const double higher_order_factor =
      1 + 2 * std::max(std::sqrt(2 * kMaxBoundNs * change_per_ns), initial_change);
  const double change_per_tick = change_per_ns * max_slope * higher_order_factor;
  const double curvature = change_per_tick * max_slope * max_slope / (2 * nominal_ns_per_tick);
  const Parabola earliest{get_slope(publication.max_rate_ppb), -curvature};
  const Parabola latest{max_slope, curvature};

  // The added constants make up for the truncations here and in evaluate_stamp().
  Segment segment{
      .start_counter = start.counter,
      .start_time_ns = std::max(start.min_time_ns, -kMaxTimeNs),
      .target_time_ns =
          std::clamp(publication.time_ns, publication.earliest_ns, publication.latest_ns) +
          std::llrint(slope * age),
      .target_slope = to_fixed_point(slope),
      .earliest_ns = publication.earliest_ns + std::llrint(earliest.get_rise(age)) - 1,
      .earliest_slope = to_fixed_point(earliest.move_origin(age).slope) - 2,
      .latest_ns = publication.latest_ns + std::llrint(latest.get_rise(age)) + 2,
      .latest_slope = to_fixed_point(latest.move_origin(age).slope) + 3,
      .curvature = to_fixed_point(curvature * kFixedPointOne) + 1,
      .fresh_ticks = is_counter_before(publication.fresh_until_counter, start.counter)
                         ? 0
                         : publication.fresh_until_counter - start.counter + 1,
      .rate_ppb = rate_ppb,
      .rate_bound_ppb = round_up_to_float(
          std::max(rate_ppb - publication.min_rate_ppb, publication.max_rate_ppb - rate_ppb) +
          change_per_tick * 1e9 * age),
      .rate_bound_ppb_per_tick = round_up_to_float(change_per_tick * 1e9),
      .flags = (publication.route_compensated ? kRouteCompensatedFlag : 0) |
               (publication.is_untraceable ? kUntraceableFlag : 0)};

  if (publication.relay_state) {
    store_relay_state(*publication.relay_state, segment);
  }
  if (publication.leap_seconds > 0 &&
      publication.leap_time_ns == find_next_midnight_ns(segment.target_time_ns)) {
    segment.flags |= kLeapInsertionFlag;
  }
  segment.flags |= encode_wide_extension(publication, segment, age, change_per_tick);
  Segment wide_segment = segment;

  if (segment.latest_ns < segment.earliest_ns + 2 * kMaxBoundNs) {
    const Parabola width{latest.slope - earliest.slope, 2 * curvature};
    segment.span_ticks = width.move_origin(age).find_ticks(
        2 * kMaxBoundNs - (segment.latest_ns - segment.earliest_ns));
  }
  limit_answers(publication, latest.move_origin(age), segment);
  if (segment.span_ticks == 0) {
    const bool is_past_leap = publication.leap_seconds != 0 &&
                              wide_segment.target_time_ns >= get_leap_start_ns(publication);
    if (is_past_leap) {
      apply_leap_second(publication, wide_segment);
    }
    return finish_estimate_segment(start, is_past_leap ? publication.leap_time_ns : -kMaxTimeNs,
                                   wide_segment);
  }
  // Resumed answers continue the recorded estimates, unless that would cost an answer.
  if (const std::int64_t previous_ns = get_previous_estimate_ns(start);
      previous_ns > segment.target_time_ns &&
      previous_ns <= std::min(segment.latest_ns, segment.earliest_ns + kMaxBoundNs)) {
    segment.start_time_ns = std::max(segment.start_time_ns, previous_ns);
  }
  plan_slew(start.is_continuous, 1 / slope, segment);
  segment.checksum = compute_segment_checksum(segment);
  return segment;
}

Segment build_shortened_segment(Segment segment, std::uint64_t end_counter) {
  const std::uint64_t max_ticks = is_counter_before(segment.start_counter, end_counter)
                                      ? end_counter - segment.start_counter
                                      : 1;
  WideExtension extension = WideExtension::decode_flags(segment.flags);
  segment.flags ^= extension.encode_flags();
  extension.span_ticks = std::min(extension.span_ticks, max_ticks);
  segment.flags |= extension.encode_flags();
  segment.span_ticks = std::min(segment.span_ticks, max_ticks);
  segment.checksum = compute_segment_checksum(segment);
  return segment;
}

std::uint64_t find_span_until(const Segment& segment, std::int64_t time_ns) {
  const Parabola latest{static_cast<double>(segment.latest_slope) / kFixedPointOne,
                        get_curvature(segment)};
  return find_ticks_until(std::clamp(time_ns, -kMaxTimeNs, kMaxTimeNs), segment.latest_ns, latest);
}

Segment build_extended_segment(Segment segment, std::int64_t ceiling_ns) {
  const std::int64_t free_width_ns = 2 * kMaxBoundNs - (segment.latest_ns - segment.earliest_ns);
  if (segment.span_ticks == 0 || free_width_ns <= 0) {
    return segment;
  }
  const Parabola width{
      static_cast<double>(segment.latest_slope - segment.earliest_slope) / kFixedPointOne,
      2 * get_curvature(segment)};
  // A deadline, a leap second and an undecided month end also end the wide interval.
  segment.span_ticks =
      std::max(segment.span_ticks,
               std::min({find_span_until(segment, ceiling_ns), width.find_ticks(free_width_ns),
                         WideExtension::decode_flags(segment.flags).span_ticks}));
  segment.checksum = compute_segment_checksum(segment);
  return segment;
}

std::uint32_t compute_segment_checksum(const Segment& segment) {
  // A Fletcher sum of 64-bit words costs a tenth of a CRC, which matters to the simulator.
  std::uint64_t sum = std::uint64_t{segment.flags} + 1;
  std::uint64_t sum_of_sums = 0;
  for (std::size_t offset = 0; offset < offsetof(Segment, flags); offset += sizeof sum) {
    std::uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const char*>(&segment) + offset, sizeof word);
    sum += word;
    sum_of_sums += sum;
  }
  return static_cast<std::uint32_t>((sum + 2 * sum_of_sums) * 0x9e37'79b9'7f4a'7c15 >> 32);
}

}  // namespace curlew
