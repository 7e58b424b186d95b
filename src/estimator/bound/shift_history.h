#pragma once

#include <algorithm>

#include "estimator/bound/fault_model.h"
#include "estimator/bound/interval.h"

namespace curlew {

/// Exceeds the 136 years of NTP timestamps, and its sum with any one shift fits in a Duration.
inline constexpr Duration kMaxShiftOffset = std::chrono::years{140};

/// Returns `limits` moved outward by `offsets`, which contain zero. No end moves beyond the range
/// of Exchange timestamps, so the difference of any two ends fits in a Duration.
[[nodiscard]] constexpr TimeInterval widen_by_offsets(const TimeInterval& limits,
                                                      const Interval<Duration>& offsets) {
  return limits.extend_to(limits.advance_by(
      offsets.intersect_with({UnixTime{} - limits.low, UnixTime{kTimestampLimit} - limits.high})));
}

/// What remains of a ShiftHistory after a gap in which the server may have shifted unobserved.
struct SavedShifts {
  /// The server may be at either end of its earlier shifts, so this applies in both directions.
  Duration margin{};
  CounterTime expiry;
};

/// Where a server's timestamps were before their recent shifts, relative to where they are now.
/// A shift counts for one to two kLiarWindows, so that errors in its size do not add up. No margin
/// ends early: a lie as large as a one-way detour has the timestamps of that detour's reversal.
class ShiftHistory {
 public:
  ShiftHistory() = default;
  explicit ShiftHistory(const SavedShifts& saved)
      : restored_margin_(saved.margin), restored_expiry_(saved.expiry) {}

  [[nodiscard]] SavedShifts save_shifts(CounterTime counter) const {
    return {std::max(get_observed_offsets(counter).get_width(), get_restored_margin(counter)),
            get_expiry()};
  }

  /// `wait` is how far the width of the exchange that showed the shift exceeds the route's floor.
  void add_shift(Duration shift, Duration wait, CounterTime counter) {
    if (counter >= period_end_) {
      previous_offsets_ = counter < expiry_ ? offsets_ : Interval<Duration>{};
      offsets_ = {};
      period_end_ = counter + kLiarWindow;
    }
    for (Interval<Duration>* offsets : {&offsets_, &previous_offsets_}) {
      *offsets = offsets->extend_to(Duration{});
    }
    expiry_ = counter + kLiarWindow;
    max_refinement_ = wait / 2;
    unconfirmed_expiry_ = {};
    correct_last_shift(shift);
  }

  /// Records where the limits were before a wide exchange tightened them. The next add_shift()
  /// includes or reverts that movement.
  void add_unconfirmed_offsets(const Interval<Duration>& offsets, CounterTime counter) {
    unconfirmed_offsets_ = clamp_offsets(get_unconfirmed_offsets(counter).extend_to(offsets));
    unconfirmed_expiry_ = counter + kLiarWindow;
  }

  [[nodiscard]] Interval<Duration> get_unconfirmed_offsets(CounterTime counter) const {
    return counter < unconfirmed_expiry_ ? unconfirmed_offsets_ : Interval<Duration>{};
  }

  /// Whether the size of the last shift may still include a queue.
  [[nodiscard]] bool is_provisional() const { return max_refinement_ > Duration::zero(); }

  /// Applies as much of `correction` as the wait in add_shift() explains. Any more is delay that
  /// preceded the shift, and was never part of its size. Requires is_provisional().
  void refine_last_shift(Duration correction) {
    correction = std::clamp(correction, -max_refinement_, max_refinement_);
    max_refinement_ -= std::chrono::abs(correction);
    correct_last_shift(correction);
  }

  void correct_last_shift(Duration correction) {
    for (Interval<Duration>* offsets : {&offsets_, &previous_offsets_}) {
      *offsets = clamp_offsets(offsets->advance_by(Interval<Duration>{-correction, -correction}));
    }
  }

  void finalize_last_shift() { max_refinement_ = {}; }

  [[nodiscard]] bool has_shifts(CounterTime counter) const { return counter < get_expiry(); }

  [[nodiscard]] Interval<Duration> get_offsets(CounterTime counter) const {
    return get_observed_offsets(counter).extend_to(
        Interval<Duration>{}.widen_by(get_restored_margin(counter)));
  }

 private:
  /// A shift is not observed while the server has no limits, so the observed ones can have any sum.
  [[nodiscard]] static Interval<Duration> clamp_offsets(const Interval<Duration>& offsets) {
    return {std::clamp(offsets.low, -kMaxShiftOffset, kMaxShiftOffset),
            std::clamp(offsets.high, -kMaxShiftOffset, kMaxShiftOffset)};
  }

  [[nodiscard]] Interval<Duration> get_observed_offsets(CounterTime counter) const {
    const Interval<Duration> offsets =
        counter < expiry_ ? offsets_.extend_to(previous_offsets_) : Interval<Duration>{};
    return clamp_offsets(
        offsets.extend_to(Duration{}).advance_by(get_unconfirmed_offsets(counter)));
  }

  [[nodiscard]] CounterTime get_expiry() const {
    return std::max({expiry_, restored_expiry_, unconfirmed_expiry_});
  }

  [[nodiscard]] Duration get_restored_margin(CounterTime counter) const {
    return counter < restored_expiry_ ? restored_margin_ : Duration{};
  }

  /// Both omit the current offset of zero, so that a correction moves only the earlier ones.
  Interval<Duration> offsets_;
  Interval<Duration> previous_offsets_;
  Duration max_refinement_{};
  Interval<Duration> unconfirmed_offsets_;
  CounterTime unconfirmed_expiry_;
  CounterTime period_end_;
  CounterTime expiry_;
  Duration restored_margin_{};
  CounterTime restored_expiry_;
};

}  // namespace curlew
