#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "curlew/segment.h"

namespace curlew {

/// In Segment::flags: the target line of a segment without answers is an estimate.
inline constexpr std::uint32_t kEstimateFlag = 4;
/// In Segment::flags: a second is inserted before the first midnight after `target_time_ns`.
inline constexpr std::uint32_t kLeapInsertionFlag = 8;

/// What the host knew about the time of a counter value, in descending order of strength.
enum class TimeEvidence : std::uint8_t {
  kAnswer,        ///< What now() gave.
  kWideInterval,  ///< An estimate, and a proved interval of any width.
  kEstimate,      ///< An estimate without a proof.
  kBackdated,     ///< A later estimate, extrapolated backward, without a proof.
  kNone,
};

/// The time to record for an event. Fields that `evidence` does not include are 0.
struct RecordedTime {
  TimeEvidence evidence = TimeEvidence::kNone;
  /// kSynchronized or kHoldover for an answer, otherwise kUnsynchronized.
  ClockStatus status = ClockStatus::kUnsynchronized;
  bool route_compensated = false;  ///< Only an answer can be; a wide interval is always proved.
  std::int64_t time_ns = 0;
  std::int64_t earliest_ns = 0;
  std::int64_t latest_ns = 0;

  [[nodiscard]] constexpr bool has_answer() const { return evidence == TimeEvidence::kAnswer; }
  [[nodiscard]] constexpr bool has_interval() const {
    return evidence <= TimeEvidence::kWideInterval;
  }
  [[nodiscard]] constexpr bool has_estimate() const { return evidence != TimeEvidence::kNone; }

  bool operator==(const RecordedTime&) const = default;
};

/// How a segment's limits extend to a proved interval of any width. It occupies bits 4 to 31 of
/// Segment::flags, which are 0 in the segments of releases up to 0.5.0.
struct WideExtension {
  static constexpr std::uint32_t kFlagMask = ~std::uint32_t{15};

  std::uint64_t span_ticks = 0;  ///< No interval from this many ticks after the start.
  /// Added to each side of route_compensated limits, and to their slopes. Below 2^62.
  std::uint64_t margin_ns = 0;
  std::uint64_t slope_margin = 0;

  [[nodiscard]] static constexpr WideExtension decode_flags(std::uint32_t flags) {
    const auto decode_margin = [](std::uint32_t width) { return (std::uint64_t{1} << width) - 1; };
    return {.span_ticks = (std::uint64_t{flags >> 22} << (flags >> 16 & 63)) & kMaxSpanTicks,
            .margin_ns = decode_margin(flags >> 4 & 63),
            .slope_margin = decode_margin(flags >> 10 & 63)};
  }

  /// Rounds the span down to 10 significant bits, and each margin up to 2^n - 1.
  [[nodiscard]] constexpr std::uint32_t encode_flags() const {
    const auto get_width = [](std::uint64_t value) -> std::uint64_t {
      return std::bit_width(value);
    };
    const std::uint64_t exponent = get_width(span_ticks >> 10);
    return static_cast<std::uint32_t>(span_ticks >> exponent << 22 | exponent << 16 |
                                      get_width(slope_margin) << 10 | get_width(margin_ns) << 4);
  }
};

/// Segment::curvature covers the higher-order terms only within 1 ms. The added 1/64 covers them
/// until the rate has changed by 1/256, where the writer ends a wide interval.
[[nodiscard]] constexpr std::uint64_t get_wide_curvature(const Segment& segment) {
  return segment.curvature + segment.curvature / 64 + 1;
}

[[nodiscard]] constexpr bool has_estimate(const Segment& segment) {
  return segment.span_ticks != 0 || (segment.flags & kEstimateFlag) != 0;
}

[[nodiscard]] constexpr bool has_wide_interval(const Segment& segment) {
  return WideExtension::decode_flags(segment.flags).span_ticks != 0;
}

/// Plain access to a segment that no other thread writes.
struct UnsharedMemory {
  template <typename Value>
  [[nodiscard]] static Value load(const Value& field) noexcept {
    return field;
  }
};

/// Returns the estimate's line at any `counter`, also before the start. Requires has_estimate().
[[nodiscard]] constexpr std::int64_t extrapolate_estimate(const Segment& segment,
                                                          std::uint64_t counter) {
  const __int128_t rise_ns =
      __int128_t{static_cast<std::int64_t>(counter - segment.start_counter)} *
          static_cast<std::int64_t>(segment.target_slope) >>
      kFractionBits;
  return static_cast<std::int64_t>(segment.target_time_ns + rise_ns);
}

/// Returns the estimate at `counter`, which is not before the start. Requires has_estimate().
[[nodiscard]] inline std::int64_t evaluate_estimate(const Segment& segment, std::uint64_t counter) {
  const std::uint64_t ticks = counter - segment.start_counter;
  if (ticks >= segment.slew_ticks) [[likely]] {
    return extrapolate_estimate(segment, counter);
  }
  if (segment.span_ticks != 0) {
    // A refused backward jump can hold the served time for hours, which would date no event.
    const bool is_refused = segment.slew_slope == 0 && !has_wide_interval(segment);
    return is_refused ? extrapolate_estimate(segment, counter)
                      : evaluate_time<UnsharedMemory>(segment, ticks);
  }
  // `start_time_ns` is the last answer's time here, so the slew is defined by its end.
  return static_cast<std::int64_t>(
      extrapolate_estimate(segment, segment.start_counter + segment.slew_ticks) -
      scale_ticks(segment.slew_ticks - ticks, segment.slew_slope));
}

/// Returns the first midnight UTC after `time_ns`, modulo 2^64.
[[nodiscard]] constexpr std::int64_t find_next_midnight_ns(std::int64_t time_ns) {
  constexpr std::int64_t kDayNs = 86'400'000'000'000;
  return static_cast<std::int64_t>(__int128_t{time_ns} - time_ns % kDayNs + kDayNs);
}

/// Holds an estimate of `segment` at midnight for an inserted second, as its successor will.
[[nodiscard]] constexpr std::int64_t apply_inserted_second(const Segment& segment,
                                                           std::int64_t time_ns) {
  constexpr std::uint64_t kInsertedNs = 1'000'000'000;
  if ((segment.flags & kLeapInsertionFlag) == 0) [[likely]] {
    return time_ns;
  }
  const std::int64_t midnight_ns = find_next_midnight_ns(segment.target_time_ns);
  return time_ns <= midnight_ns
             ? time_ns
             : time_ns - static_cast<std::int64_t>(
                             std::min(get_distance_ns(midnight_ns, time_ns), kInsertedNs));
}

/// As evaluate_recorded_time(), but gives the proved interval also where `segment` has an answer.
[[nodiscard]] inline RecordedTime evaluate_wide_time(const Segment& segment,
                                                     std::uint64_t counter) {
  const std::uint64_t ticks = counter - segment.start_counter;
  if (!has_estimate(segment)) {
    return {};
  }
  if (static_cast<std::int64_t>(ticks) < 0) {
    return {.evidence = TimeEvidence::kBackdated,
            .time_ns = extrapolate_estimate(segment, counter)};
  }
  const std::int64_t time_ns = evaluate_estimate(segment, counter);
  const WideExtension extension = WideExtension::decode_flags(segment.flags);
  if (ticks >= extension.span_ticks) {
    return {.evidence = TimeEvidence::kEstimate,
            .time_ns = apply_inserted_second(segment, time_ns)};
  }
  const std::uint64_t spread =
      scale_ticks(ticks, get_wide_curvature(segment)) + extension.slope_margin;
  const auto earliest_ns = static_cast<std::int64_t>(
      evaluate_line(segment.earliest_ns, segment.earliest_slope - spread, ticks) -
      extension.margin_ns);
  const auto latest_ns = static_cast<std::int64_t>(
      evaluate_line(segment.latest_ns, segment.latest_slope + spread, ticks) + extension.margin_ns);
  return {.evidence = TimeEvidence::kWideInterval,
          .time_ns = time_ns,
          .earliest_ns = std::min(earliest_ns, time_ns),
          .latest_ns = std::max(latest_ns, time_ns)};
}

/// Returns the strongest evidence that `segment` has for `counter`, which is kBackdated before its
/// start. `segment` is a private copy, of any release. Defined for every bit pattern.
[[nodiscard]] inline RecordedTime evaluate_recorded_time(const Segment& segment,
                                                         std::uint64_t counter) {
  const Reading reading = evaluate_segment<UnsharedMemory>(segment, counter);
  if (!reading.has_time()) {
    return evaluate_wide_time(segment, counter);
  }
  return {.evidence = TimeEvidence::kAnswer,
          .status = reading.status,
          .route_compensated = reading.route_compensated,
          .time_ns = reading.time_ns,
          .earliest_ns = reading.earliest_ns,
          .latest_ns = reading.latest_ns};
}

}  // namespace curlew
