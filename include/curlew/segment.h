#pragma once

#include <cstdint>

#include "curlew/reading.h"

namespace curlew {

/// Fraction bits of a slope, in nanoseconds per tick. A segment spans fewer than 2^46 ticks and a
/// slope is below 2^52, so a product fits the 52-bit vector multiplier.
inline constexpr int kFractionBits = 46;
inline constexpr std::uint64_t kMaxSpanTicks = (std::uint64_t{1} << kFractionBits) - 1;

inline constexpr std::uint32_t kRouteCompensatedFlag = 1;

/// A function from counter to bounded time. It applies from `start_counter` to the start of the
/// next segment. docs/reference/clock-page.md specifies each field and the arithmetic.
struct Segment {
  std::uint64_t start_counter = 0;
  std::uint64_t span_ticks = 0;  ///< Unsynchronized from this many ticks after the start.
  std::uint64_t slew_ticks = 0;
  std::int64_t start_time_ns = 0;  ///< The line served during the first `slew_ticks`.
  std::uint64_t slew_slope = 0;
  std::int64_t target_time_ns = 0;  ///< The estimate's line, served after the slew.
  std::uint64_t target_slope = 0;
  std::int64_t earliest_ns = 0;
  std::uint64_t earliest_slope = 0;
  std::int64_t latest_ns = 0;
  std::uint64_t latest_slope = 0;
  std::uint64_t curvature = 0;    ///< Growth per tick of the mean slope of each limit.
  std::uint64_t fresh_ticks = 0;  ///< Holdover from this many ticks after the start.
  double rate_ppb = 0;
  float rate_bound_ppb = 0;
  float rate_bound_ppb_per_tick = 0;
  std::uint32_t flags = 0;
  std::uint32_t checksum = 0;

  bool operator==(const Segment&) const = default;
};
static_assert(sizeof(Segment) == 128);

/// Atomic access to page fields. The interleaving test substitutes a model of memory.
struct SharedMemory {
  template <typename Value>
  [[nodiscard]] static Value load(const Value& field) noexcept {
    Value value;
    __atomic_load(&field, &value, __ATOMIC_ACQUIRE);
    return value;
  }

  template <typename Value>
  static void store(Value& field, Value value) noexcept {
    __atomic_store(&field, &value, __ATOMIC_RELEASE);
  }

  /// Returns once every processor can see `value`.
  static void store_and_fence(std::uint64_t& field, std::uint64_t value) noexcept {
    __atomic_exchange_n(&field, value, __ATOMIC_SEQ_CST);
  }
};

/// Returns floor(ticks * factor / 2^46), for `ticks` up to kMaxSpanTicks.
[[nodiscard]] constexpr std::uint64_t scale_ticks(std::uint64_t ticks,
                                                  std::uint64_t factor) noexcept {
  return static_cast<std::uint64_t>(__uint128_t{ticks << (64 - kFractionBits)} * factor >> 64);
}

/// Wraps on overflow, which only a corrupt page causes.
[[nodiscard]] constexpr std::int64_t evaluate_line(std::int64_t origin_ns, std::uint64_t slope,
                                                   std::uint64_t ticks) noexcept {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(origin_ns) +
                                   scale_ticks(ticks, slope));
}

/// Returns the time `ticks` after the start of `segment`, whatever its bound.
template <typename Memory = SharedMemory>
[[nodiscard, gnu::always_inline]] inline std::int64_t evaluate_time(const Segment& segment,
                                                                    std::uint64_t ticks) noexcept {
  if (ticks < Memory::load(segment.slew_ticks)) [[unlikely]] {
    return evaluate_line(Memory::load(segment.start_time_ns), Memory::load(segment.slew_slope),
                         ticks);
  }
  return evaluate_line(Memory::load(segment.target_time_ns), Memory::load(segment.target_slope),
                       ticks);
}

struct AlwaysValid {
  constexpr bool operator()() const noexcept { return true; }
};

/// Computes the stamp `ticks` after the start of `segment`. Returns false, with `stamp`
/// unspecified, if the segment has no answer there or `is_valid` returns false. That is called
/// after the last load from `segment`, where it adds no latency to the multiplications.
template <typename Memory = SharedMemory, typename Validator = AlwaysValid>
[[nodiscard, gnu::always_inline]] inline bool evaluate_stamp(
    const Segment& segment, std::uint64_t ticks, Stamp& stamp,
    const Validator& is_valid = {}) noexcept {
  if (ticks >= Memory::load(segment.span_ticks)) [[unlikely]] {
    return false;
  }
  const std::uint64_t spread = scale_ticks(ticks, Memory::load(segment.curvature));
  const std::int64_t time = evaluate_time<Memory>(segment, ticks);
  const std::uint64_t earliest_slope = Memory::load(segment.earliest_slope) - spread;
  const std::uint64_t latest_slope = Memory::load(segment.latest_slope) + spread;
  const std::int64_t earliest_origin = Memory::load(segment.earliest_ns);
  const std::int64_t latest_origin = Memory::load(segment.latest_ns);
  if (!is_valid()) [[unlikely]] {
    return false;
  }
  const std::int64_t earliest = evaluate_line(earliest_origin, earliest_slope, ticks);
  const std::int64_t latest = evaluate_line(latest_origin, latest_slope, ticks);
  const auto is_within_bound = [&] {
    return get_distance_ns(stamp.earliest_ns, time) <= kMaxBoundNs &&
           get_distance_ns(time, stamp.latest_ns) <= kMaxBoundNs;
  };
  stamp = {time, earliest, latest};
  if (is_within_bound()) [[likely]] {
    return true;
  }
  // Only a slewing time can be outside the limits, so widening stays off the critical path.
  stamp = {time, earliest < time ? earliest : time, latest > time ? latest : time};
  return is_within_bound();
}

/// Returns the answer of `segment` at `counter`. Defined for every bit pattern.
template <typename Memory = SharedMemory>
[[nodiscard]] inline Reading evaluate_segment(const Segment& segment,
                                              std::uint64_t counter) noexcept {
  const std::uint64_t ticks = counter - Memory::load(segment.start_counter);
  Stamp stamp;
  if (!evaluate_stamp<Memory>(segment, ticks, stamp)) {
    return {.counter = counter};
  }
  const bool is_fresh = ticks < Memory::load(segment.fresh_ticks);
  return {
      .counter = counter,
      .status = is_fresh ? ClockStatus::kSynchronized : ClockStatus::kHoldover,
      .time_ns = stamp.time_ns,
      .earliest_ns = stamp.earliest_ns,
      .latest_ns = stamp.latest_ns,
      .rate_ppb = Memory::load(segment.rate_ppb),
      .rate_bound_ppb = Memory::load(segment.rate_bound_ppb) +
                        Memory::load(segment.rate_bound_ppb_per_tick) * static_cast<double>(ticks),
      .route_compensated = (Memory::load(segment.flags) & kRouteCompensatedFlag) != 0};
}

}  // namespace curlew
