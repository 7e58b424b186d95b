#pragma once

#include <memory>
#include <span>

#include "estimator/estimator.h"
#include "estimator/point/clock_origin.h"
#include "estimator/point/path_history.h"

namespace curlew::point {

/// A view of the local clock and of the exchanges that it was fitted to. It is valid until the next
/// change of the PointEstimator.
struct ClockView {
  /// Null unless the clock is tracking.
  const Origin* origin = nullptr;
  /// Of the clock's last fit.
  double time_s = 0;
  /// True time minus the local clock.
  double offset_us = 0;
  /// The variance of the clock's drift from true time, summed since its start.
  double drift_variance_us2 = 0;
  /// How far the latest estimate's rate was from the clock's.
  double rate_lag_ppm = 0;
  std::span<const PathHistory> histories;
  std::span<const MinDelays> min_delays;
};

/// The fit of the local clock to the open blocks, which end at `time_s`.
struct ClockFit {
  double time_s = 0;
  double advance_us = 0;
  UncertainValue slope_ppm;
  /// By the proved bound.
  double max_slope_error_ppm = 0;
};

/// Keeps state that is relative to the local clock, and is therefore saved together with it.
class ClockListener {
 public:
  virtual ~ClockListener() = default;

  /// A new clock starts at `time_s`. Nothing that is relative to the previous one holds.
  virtual void handle_tracking_start(double time_s) = 0;
  virtual void handle_tracking_end() = 0;

  /// A bound from before the start of the tracking limits the offset at `time_s` to `range`.
  virtual void handle_earlier_bound(double time_s, OffsetRange range) = 0;
  /// The same for the bound of a new estimate, which has `offset_us`.
  virtual void handle_estimate(double time_s, OffsetRange range, double offset_us) = 0;

  /// The histories' open blocks include the advance of `fit`.
  virtual void handle_fit(const ClockView& clock, const ClockFit& fit) = 0;
  /// Those blocks, which took `elapsed_s`, are now in the histories' stores.
  virtual void handle_stored_blocks(const ClockView& clock, double elapsed_s) = 0;

  [[nodiscard]] virtual std::unique_ptr<ClockListener> clone_listener() const = 0;
  virtual void save_state(ByteWriter& writer) const = 0;
  /// `state` is empty if no listener saved any. A malformed one must have the same effect.
  virtual void restore_state(ByteView state, const RestoreContext& context,
                             const ClockView& clock) = 0;
};

}  // namespace curlew::point
