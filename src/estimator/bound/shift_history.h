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
  Duration min_width{};
  CounterTime expiry;
};

/// Where a server's timestamps were before their recent shifts, relative to where they are now.
/// A shift counts for one to two kLiarWindows, so that errors in its size do not add up.
class ShiftHistory {
 public:
  ShiftHistory() = default;
  explicit ShiftHistory(const SavedShifts& saved)
      : min_width_(saved.min_width),
        restored_margin_(saved.margin),
        restored_expiry_(saved.expiry) {}

  [[nodiscard]] SavedShifts save_shifts(CounterTime counter) const {
    return {std::max(get_observed_offsets(counter).get_width(), get_restored_margin(counter)),
            min_width_, get_expiry()};
  }

  /// `min_width` is the lowest width since the direction that the shift shortens last gained delay.
  /// `wait` is how far the width of the exchange that showed the shift exceeds the route's floor.
  void add_shift(Duration shift, Duration wait, Duration min_width, CounterTime counter) {
    min_width_ =
        counter < std::max(expiry_, restored_expiry_) ? std::min(min_width_, min_width) : min_width;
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

  /// Removes a margin that was a one-way detour's change of direction, once that detour ends: the
  /// width and the opposite limit then move by the whole margin. A partial match may be a lie.
  /// `tightening` is how far each limit of the exchange has moved inward.
  void add_width(Duration width, const Interval<Duration>& tightening) {
    if (const Duration decrease = min_width_ - width; decrease >= kMinRetractedShift) {
      const auto is_detour = [decrease](Duration value) {
        const Duration tolerance = kMinRetractedShift + decrease / 8;
        return decrease - tolerance < value && value < decrease + tolerance;
      };
      for (Interval<Duration>* offsets : {&offsets_, &previous_offsets_}) {
        if (is_detour(tightening.high) && is_detour(-offsets->low)) {
          *offsets = {{}, std::max(offsets->high, Duration{})};
          finalize_last_shift();
        }
        if (is_detour(tightening.low) && is_detour(offsets->high)) {
          *offsets = {std::min(offsets->low, Duration{}), {}};
          finalize_last_shift();
        }
      }
      if (is_detour(restored_margin_) &&
          (is_detour(tightening.low) || is_detour(tightening.high))) {
        restored_margin_ = {};
      }
    }
    min_width_ = std::min(min_width_, width);
  }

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
  Duration min_width_{};
  CounterTime period_end_;
  CounterTime expiry_;
  Duration restored_margin_{};
  CounterTime restored_expiry_;
};

}  // namespace curlew
