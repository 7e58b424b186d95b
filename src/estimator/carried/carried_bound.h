#pragma once

#include "estimator/carried/carried_interval.h"
#include "estimator/carried/supported_limits.h"
#include "estimator/detour_bound.h"

namespace curlew::point::carried {

/// Serves an end of the carried interval where the proved one would cost the answer or, on a host
/// with declared delays, the 50 us bound.
class CarriedBound final : public DetourBound {
 public:
  /// The interval starts from the next proof.
  CarriedBound(const EstimatorSettings& settings, const ClockView& clock);

  void add_exchange(const Exchange& exchange) override { support_.add_exchange(exchange); }
  [[nodiscard]] Bound select_bound(const Estimate& estimate, const ClockView& clock) override;
  void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes,
                   const ClockView& clock) override;
  [[nodiscard]] std::optional<OffsetLimits> apply_correction(
      std::span<const std::optional<MinDelays>> min_delays, CounterTime now,
      const ClockView& clock) override;
  void retract_proofs(std::size_t server_index, CounterTime start, const OffsetLimits& margins_us,
                      const ClockView& clock) override;

  void handle_tracking_start(double time_s) override;
  void handle_tracking_end() override { support_.discard_limits(); }
  void handle_earlier_bound(double time_s, OffsetRange range) override;
  void handle_estimate(double time_s, OffsetRange range, double offset_us) override;
  void handle_fit(const ClockView& clock, const ClockFit& fit) override;
  void handle_stored_blocks(const ClockView& clock, double elapsed_s) override;
  [[nodiscard]] std::unique_ptr<ClockListener> clone_listener() const override;
  void save_state(ByteWriter& writer) const override;
  void restore_state(ByteView state, const RestoreContext& context,
                     const ClockView& clock) override;

  /// Returns the limits relative to the latest estimate, until select_bound() takes them.
  [[nodiscard]] CarriedLimits get_limits(const ClockView& clock) const;

 private:
  void select_servers(const StateIndexes& state_indexes, const ClockView& clock);

  VoteMap votes_;
  double max_curvature_ppm_per_s_;
  CarriedInterval interval_;
  SupportedLimits support_;
  CarriedLimits limits_;
};

}  // namespace curlew::point::carried
