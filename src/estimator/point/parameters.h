#pragma once

namespace curlew::point {

/// The tunable constants of the estimate. `curlew-bench tune` searches them and `curlew-bench
/// ablate` turns mechanisms off; see journal/window-estimator.md. The product uses only the
/// defaults.
struct Parameters {
  /// Long enough for a busy path to show its lowest delay, and short against a thermal transient.
  double block_duration_s = 6.7;
  /// Servers and timestamps are no steadier than this, whatever the delays suggest.
  double min_noise_us = 0.7;
  /// A deviation of this many times the noise is a real change.
  double outlier_factor = 4.9;
  /// The standard error of a quantity of which only a limit is known, as a share of that limit.
  double error_share = 0.34;

  // The oscillator. Curvature walks are in ppm/s per sqrt(s).

  /// Air conditioning.
  double steady_curvature_walk = 4.2e-5;
  /// The tail of a thermal transient.
  double decay_curvature_walk = 0.0007;
  /// A change of load or of ambient temperature.
  double onset_curvature_walk = 0.017;
  /// How often a transient begins or ends, and how often it passes its onset.
  double transient_rate_per_s = 0.0024;
  double onset_end_rate_per_s = 0.03;
  /// The thermal time constant of a change of load.
  double curvature_decay_s = 15;
  /// Temperatures return to their mean within hours, and the rate to the baseline.
  double slope_decay_s = 14000;

  /// Root dispersion grows between a server's updates although its error does not, so an increase
  /// counts only over this time. A much longer one lets a real holdover into the history.
  double server_error_rise_s = 120;

  // Delay levels.

  /// Weight of one block in the jitter and in a falling noise.
  double noise_gain = 0.065;
  /// The noise rises slowly, because a moving clock raises it too.
  double noise_rise_gain = 0.03;
  /// A queue is up to this many times as long as the spread of its lowest delays.
  double max_spread_ratio = 3.4;
  /// The lowest of a series is this share of the spread of the three lowest from the usual lowest.
  double spread_share = 0.65;
  /// A rise moves a level after this many blocks, which outlast a typical queue.
  double rise_block_count = 8;

  // The local clock.

  /// A delay within this many times the noise of its level is near it.
  double residual_scale = 1.8;
  /// The density of an unqueued delay is 1 at its level. That of a queue is `queue_weight` divided
  /// by the sum of its length, in units of the noise, and `min_queue_ratio`.
  double queue_weight = 1.3;
  double min_queue_ratio = 3;
  /// The same weight for a delay below its level, which is a shorter route or a lie.
  double fall_weight = 0.005;
  /// The same weight for equal queues in both directions, and its increase if they have lasted.
  double midpoint_weight = 0.15;
  double lasting_midpoint_weight = 3;
  /// Share of a path's tolerance beyond which a quorum corrects the prediction within one block.
  double correction_tolerance_share = 0.044;
  /// Opposite moves of a path's two levels cancel if they are about this close in time.
  double level_memory_s = 300;
  /// An outvoted server whose error stays constant this long measures the rate again.
  double outvoted_timeout_s = 120;

  // The offset.

  /// The local clock drifts from true time by this share of its phase variance in a second.
  double drift_per_s = 0.41;
  /// Scales the drift that counts against older exchanges when they are blended with the latest.
  double age_error_factor = 1.4;
  /// A direction that has always had far more jitter than the other can hide a queue of this many
  /// times the excess.
  double hidden_queue_factor = 8.3;
  /// The share of the one-way delay by which routes are typically asymmetric.
  double asymmetry_share = 0.06;
  /// Prior density of a liar's offset: low enough for four distant servers to outvote two near
  /// ones.
  double outlier_density_per_us = 2e-5;
  /// An offset agrees with another within this many standard errors.
  double agreement_factor = 4.9;
  /// A server's accepted offsets are averaged until the local clock may have drifted this far. The
  /// average has this weight beside its current offset, and so replaces it when the server lies.
  double history_drift_us = 42;
  double history_weight = 0.28;

  [[nodiscard]] constexpr double get_min_offset_error_us() const {
    return residual_scale * min_noise_us;
  }
};

inline constexpr Parameters kDefaultParameters;

}  // namespace curlew::point
