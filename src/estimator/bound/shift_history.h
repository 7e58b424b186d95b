#pragma once

#include "estimator/bound/fault_model.h"
#include "estimator/bound/interval.h"

namespace curlew {

/// Where a server's timestamps were before their recent shifts, relative to where they are now.
/// A shift counts for one to two kLiarWindows, so that errors in its size do not add up.
class ShiftHistory {
 public:
  void add_shift(Duration shift, CounterTime counter) {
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

  /// The lowest round trip fell by `decrease`. That much of each shift was a delay, not a lie.
  void remove_delay(Duration decrease) {
    for (Interval<Duration>* offsets : {&offsets_, &previous_offsets_}) {
      *offsets = offsets->widen_by(-decrease).extend_to(Duration{});
    }
  }

  [[nodiscard]] bool has_shifts(CounterTime counter) const { return counter < expiry_; }

  /// Requires has_shifts().
  [[nodiscard]] Interval<Duration> get_offsets() const {
    return offsets_.extend_to(previous_offsets_);
  }

 private:
  Interval<Duration> offsets_;
  Interval<Duration> previous_offsets_;
  CounterTime period_end_;
  CounterTime expiry_;
};

}  // namespace curlew
