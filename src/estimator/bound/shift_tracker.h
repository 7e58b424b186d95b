#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "estimator/bound/exchange_log.h"
#include "estimator/bound/fault_model.h"
#include "estimator/bound/round_trip_history.h"
#include "estimator/bound/server_drift_tracker.h"

namespace curlew {

/// What remains of a ShiftTracker after a gap in which the server may have shifted unobserved.
struct SavedShifts {
  /// The server may be at either end of its earlier offsets, so this applies in both directions.
  Duration margin{};
  CounterTime expiry;
  /// The latest ones, oldest first, so that the next shift counts at once.
  std::vector<Duration> round_trips;
  /// The tracked interval and the server's drift limits, which show a shift during the gap.
  std::optional<BoundSnapshot> tracked;
};

/// Returns whether true time is proved to be outside an interval, which is a claim about a counter
/// value. The proof rests on no declaration.
using ExclusionTest = std::function<bool(const TimeInterval&, CounterTime)>;

/// Measures how far one server's timestamps have shifted, so that liars who take turns are not
/// counted together. See journal/shift-margins.md and journal/own-exchange-margins.md.
///
/// Invariant: the tracked interval, which is the intersection of the server's limits, is never
/// narrower than the path's round trip, less a tolerance. An honest server on a constant route
/// keeps that by itself. Otherwise the new limit moves the opposite one, and that movement is a
/// shift. With its margin, the server's vote includes each offset of the last kLiarWindow at which
/// it may have been honest. An honest server's margin depends only on its own exchanges.
class ShiftTracker {
 public:
  ShiftTracker() = default;
  explicit ShiftTracker(const SavedShifts& saved);

  [[nodiscard]] SavedShifts save_shifts(const DriftIntegrator& integrator) const;

  /// Returns whether `exchange` shows a shift. That depends only on the envelope of `integrator`,
  /// which is the bound's.
  bool add_exchange(const Exchange& exchange, Duration poll_interval,
                    const DriftIntegrator& integrator, const ExclusionTest& is_excluded);

  /// Call when the vote has dropped the server's earlier limits.
  void handle_reset() { ends_.low.retraction = ends_.high.retraction = {}; }

  /// Call when the next exchange may differ from the earlier ones by a leap second. That is no
  /// shift.
  void permit_time_scale_step();

  /// Returns that of the last exchange.
  [[nodiscard]] CounterTime get_counter() const { return counter_; }

  [[nodiscard]] bool has_margin(CounterTime counter) const { return counter < expiry_; }

  /// Returns how far the server's limits must move outward in the vote.
  [[nodiscard]] Interval<Duration> get_margin(CounterTime counter) const;

 private:
  struct End {
    /// Includes any delay that the direction may have gained while no exchange set this end.
    [[nodiscard]] Duration get_direct_width() const;
    /// An exchange has moved this end inward by `movement`, and true time is within `max_width`.
    /// Neither width includes the server's error.
    void set_limit(Duration movement, Duration path_width, Duration max_width);

    /// Of the interval's width, from the drift limits, since an exchange last set this end.
    Duration growth{};
    /// True time is within this distance of the end, and twice the server's error: the path's
    /// width, without any detour that only the opposite direction has taken.
    Duration direct_width = kMaxShiftOffset;
    /// How far the end is outside the server's tightest limit in the vote.
    Duration retraction{};
    /// How far the last exchange's limit was outside the end.
    Duration slack{};
  };

  struct ShiftSeries {
    int count = 0;
    Duration sum{};
    /// An exchange without a shift ends the series from then on.
    CounterTime expiry;
  };

  /// Earlier offsets of the server, relative to the current one.
  struct OffsetRange {
    Interval<Duration> offsets;
    CounterTime start;
    CounterTime expiry;
  };

  /// Returns by how much an interval of `width` must widen to restore the invariant. An
  /// honest server keeps `min_width`, and the opposite limit has moved outward by `aging`.
  [[nodiscard]] Duration measure_shift(Duration width, Duration expected_width, Duration min_width,
                                       Duration aging) const;
  /// Starts again from `measured` if the limits are unset or older than kLiarWindow.
  void advance_limits(CounterTime counter, const TimeInterval& measured,
                      const DriftIntegrator& integrator);
  /// The exchange with the limits `measured` has moved the server by `shift` from `previous`.
  void apply_shift(Duration shift, const TimeInterval& previous, const TimeInterval& measured,
                   Duration path_width, const ExclusionTest& is_excluded);
  /// An exchange has moved the low end inward by `movements.low`, and the high end by
  /// `movements.high`, beyond their aging. `shift` is zero if it shows none.
  void complete_shift(Duration shift, const Interval<Duration>& movements);
  /// Moves the earlier offsets relative to the current one, which has changed by `shifts`.
  void move_ranges(const Interval<Duration>& shifts);
  /// `shift` is zero if the exchange behind `sample` shows none.
  void update_drift(const ServerDriftTracker::Sample& sample, Duration shift,
                    const DriftIntegrator& integrator);
  [[nodiscard]] Duration get_symmetric_margin(CounterTime counter) const {
    return counter < restored_expiry_ ? restored_margin_ : Duration{};
  }
  [[nodiscard]] Interval<Duration> get_offsets(CounterTime counter) const;

  /// At `counter_`, and without declared delays.
  std::optional<TimeInterval> limits_;
  CounterTime counter_;
  Interval<End> ends_;
  ServerDriftTracker drift_;
  /// Of the latest shifts that all had one direction.
  ShiftSeries consecutive_shifts_;
  bool may_step_ = false;
  bool was_shift_forward_ = false;
  /// The shifts in that direction before the last one, with or without exchanges in between.
  int repeated_shift_count_ = 0;
  /// By how much the last shifts exceed the movement of the limit that showed them.
  Duration shift_surplus_{};
  /// The count of added round trips up to which that movement belongs to the shift.
  std::size_t shift_end_count_ = 0;
  RoundTripHistory round_trips_;
  /// Each takes offsets for one kLiarWindow, so that errors in the sizes of shifts do not add up.
  OffsetRange current_range_;
  OffsetRange previous_range_;
  /// For offsets whose direction is unknown.
  Duration restored_margin_{};
  CounterTime restored_expiry_;
  CounterTime expiry_;
};

}  // namespace curlew
