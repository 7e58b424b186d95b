#pragma once

#include <optional>
#include <span>

#include "estimator/estimator.h"
#include "estimator/point/clock_listener.h"

namespace curlew {

/// A bound that rests on an assumption about the paths, and so can stay narrow behind a detour or a
/// standing queue. It only reads the proved bound and the estimate. An estimator has one only with
/// EstimatorSettings::route_floors.
class DetourBound : public point::ClockListener {
 public:
  virtual void add_exchange(const Exchange& exchange) = 0;

  /// Returns the bound to serve with the latest `estimate`, whose bound is the proved one.
  [[nodiscard]] virtual Bound select_bound(const Estimate& estimate,
                                           const point::ClockView& clock) = 0;

  /// No proved bound remains, or the counter was interrupted, so no earlier proof holds.
  virtual void handle_lost_bound() {}

  /// As Estimator::reconfigure(). `clock` already has the new servers.
  virtual void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes,
                           const point::ClockView& clock) = 0;

  /// Allows for earlier proofs that corrected settings no longer support. `min_delays` has the
  /// declaration of each server whose earlier exchanges still count. Returns by how much each end
  /// may have been too narrow, or std::nullopt if the estimate is unsupported too.
  [[nodiscard]] virtual std::optional<point::OffsetLimits> apply_correction(
      std::span<const std::optional<MinDelays>> min_delays, CounterTime now,
      const point::ClockView& clock) = 0;

  /// Allows for errors of `margins_us` in the proofs from `start` on, which one server's exchanges
  /// caused.
  virtual void retract_proofs(std::size_t server_index, CounterTime start,
                              const point::OffsetLimits& margins_us,
                              const point::ClockView& clock) = 0;

  /// A bound that is not relative to the local clock ignores its events.
  void handle_tracking_start(double /*time_s*/) override {}
  void handle_tracking_end() override {}
  void handle_earlier_bound(double /*time_s*/, point::OffsetRange /*range*/) override {}
  void handle_estimate(double /*time_s*/, point::OffsetRange /*range*/,
                       double /*offset_us*/) override {}
  void handle_fit(const point::ClockView& /*clock*/, const point::ClockFit& /*fit*/) override {}
  void handle_stored_blocks(const point::ClockView& /*clock*/, double /*elapsed_s*/) override {}
};

}  // namespace curlew
