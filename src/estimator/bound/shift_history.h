#pragma once

#include <algorithm>

#include "estimator/bound/fault_model.h"
#include "estimator/bound/interval.h"

namespace curlew {

/// Where a server's timestamps were before their recent shifts, relative to where they are now.
/// A shift counts for one to two kLiarWindows, so that errors in its size do not add up.
class ShiftHistory {
 public:
  /// `min_width` is the lowest width of an exchange on the route that has shifted.
  void add_shift(Duration shift, Duration min_width, CounterTime counter) {
    min_width_ = has_shifts(counter) ? std::min(min_width_, min_width) : min_width;
    if (counter >= period_end_) {
      previous_offsets_ = has_shifts(counter) ? offsets_ : Interval<Duration>{};
      offsets_ = {};
      period_end_ = counter + kLiarWindow;
    }
    for (Interval<Duration>* offsets : {&offsets_, &previous_offsets_}) {
      *offsets = offsets->advance_by(Interval<Duration>{-shift, -shift}).extend_to(Duration{});
    }
    expiry_ = counter + kLiarWindow;
  }

  /// If the round trip falls below that of every shift, so much of each was a delay, not a lie.
  void add_width(Duration width) {
    if (const Duration decrease = min_width_ - width; decrease >= kMinRetractedShift) {
      for (Interval<Duration>* offsets : {&offsets_, &previous_offsets_}) {
        *offsets = offsets->widen_by(-decrease).extend_to(Duration{});
      }
    }
    min_width_ = std::min(min_width_, width);
  }

  [[nodiscard]] bool has_shifts(CounterTime counter) const { return counter < expiry_; }

  /// Requires has_shifts().
  [[nodiscard]] Interval<Duration> get_offsets() const {
    return offsets_.extend_to(previous_offsets_);
  }

 private:
  Interval<Duration> offsets_;
  Interval<Duration> previous_offsets_;
  Duration min_width_{};
  CounterTime period_end_;
  CounterTime expiry_;
};

}  // namespace curlew
