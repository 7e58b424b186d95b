#pragma once

namespace curlew::point {

/// The tunable constants of the estimate. `curlew-bench tune` searches them and `curlew-bench
/// ablate` turns mechanisms off; see journal/window-estimator.md. The product uses only the
/// defaults.
struct Parameters {
  /// Long enough for a busy path to show its lowest delay, and short against a thermal transient.
  double block_duration_s = 6.7;
  /// Servers and timestamps are no steadier than this, whatever the delays suggest.
  double min_noise_us = 0.76;

  // The oscillator. Curvature walks are in ppm/s per sqrt(s), and the slope's in ppm per sqrt(s).

  /// Air conditioning.
  double steady_curvature_walk = 2.7e-5;
  /// The tail of a thermal transient.
  double decay_curvature_walk = 0.00076;
  /// A change of load or of ambient temperature.
  double onset_curvature_walk = 0.019;
  /// The crystal's own noise.
  double slope_walk = 0.0018;
  /// How often a transient begins, passes its onset and ends.
  double onset_rate_per_s = 0.0036;
  double onset_end_rate_per_s = 0.023;
  double decay_end_rate_per_s = 0.0031;
  /// The thermal time constant of a change of load.
  double curvature_decay_s = 13;
  /// Temperatures return to their mean within hours, and the rate to the baseline.
  double slope_decay_s = 14400;

  // Advertised errors.

  /// Root dispersion grows between a server's updates although its error does not, so an increase
  /// counts only over this time.
  double server_error_rise_s = 1100;
  /// The error that even the best server advertises says little about which one to prefer.
  double common_error_share = 0.46;
  /// A server can move from one end of its error to the other without lying.
  double server_error_factor = 1.5;

  // Delay levels. Factors multiply a level's noise.

  /// Weight of one block in the jitter.
  double jitter_gain = 0.07;
  /// Weights of one block in the noise. It rises slowly, because a moving clock raises it too.
  double noise_rise_gain = 0.015;
  double noise_fall_gain = 0.11;
  /// The noise is at most this many times the latest spread, so it ends with the congestion.
  double max_noise_ratio = 1;
  /// A level is this far above the lowest delay of its window.
  double edge_depth_factor = 0.65;
  /// A fall of this size moves a level at once, because queues only add delay.
  double fall_factor = 1.7;
  /// A rise of this size moves a level once it has outlasted a typical queue.
  double rise_factor = 3.1;
  double rise_block_count = 22;

  // The local clock.

  /// A residual of this many standard errors has a quarter of the weight.
  double residual_scale = 2.6;
  /// The same for errors of the prediction. More follows a thermal onset better, and a filling
  /// queue too.
  double prediction_scale = 1.4;
  /// Paths share links and a host, so their mean is less precise than if they were independent.
  double correlation_factor = 1.4;
  /// Weight of the hypothesis that both directions are queued equally.
  double midpoint_weight = 0.37;
  /// A noisy direction is suspected of this share of a change of the round-trip time, counting at
  /// most `max_suspicion_factor` times its noise.
  double suspicion_share = 0.22;
  double max_suspicion_factor = 4.2;
  /// Half-width of a path's interval in the vote: a constant plus a factor of its noise.
  double vote_tolerance_us = 3;
  double vote_noise_factor = 3.5;
  /// Share of that tolerance beyond which a quorum corrects the prediction within one block.
  double correction_tolerance_share = 0.077;
  /// This share of such a correction counts as an error of the filter that built up over this time.
  double correction_error_share = 0.29;
  double error_build_up_s = 320;
  /// No path weighs more than this many times the best one that cannot be a liar.
  double max_weight_ratio = 1.2;
  /// An outvoted server whose error stays constant this long measures the rate again.
  double outvoted_timeout_s = 110;

  // The offset window.

  /// The local clock drifts from true time by this share of its phase variance in a second.
  double drift_per_s = 0.39;
  /// Share of a level's noise that counts as jitter.
  double noise_jitter_share = 0.85;
  /// A standing queue is up to this many times as long as its jitter.
  double queue_jitter_factor = 4.7;
  /// Error of dividing a queue between the directions by their jitter, as a share of the queue.
  double division_error_share = 0.21;
  /// Scales the drift that counts against older exchanges when they are blended with the latest.
  double age_error_factor = 1.6;
  /// The lowest jitters of two quiet directions differ by up to this ratio. A direction that has
  /// always exceeded it can hide a queue of `hidden_queue_factor` times the excess.
  double max_jitter_ratio = 3.5;
  double hidden_queue_factor = 11;
  /// This share of the distance from the lowest round trip to the third lowest counts as queueing.
  double unconfirmed_share = 0.74;
  /// This share of that distance and of a hidden queue counts as error.
  double doubtful_error_share = 0.24;

  // The vote on the offset.

  /// Errors of a path's offset: a constant, the share of the one-way delay by which routes are
  /// typically asymmetric, and a share of the drift since its exchanges.
  double min_offset_error_us = 1.8;
  double asymmetry_share = 0.074;
  double age_error_share = 0.29;
  /// Prior density of a liar's offset: low enough for four distant servers to outvote two near
  /// ones.
  double outlier_density_per_us = 1.5e-5;
  /// In choosing between groups of servers, no error counts as less than this multiple of the
  /// smallest one that cannot be a liar's.
  double min_error_factor = 1;
  /// An offset agrees with another within this many standard errors.
  double agreement_factor = 7.1;
  /// A server's accepted offsets are averaged over this time. The average has this weight beside
  /// its current offset, and so replaces it when the server starts to lie.
  double history_time_s = 340;
  double history_weight = 0.4;
};

inline constexpr Parameters kDefaultParameters;

}  // namespace curlew::point
