#include <array>

#include "bench/tuning/tuning.h"

namespace curlew {

using point::Parameters;

std::span<const NamedParameter> list_parameters() {
  static constexpr auto kParameters = std::to_array<NamedParameter>({
      {"block_duration_s", &Parameters::block_duration_s},
      {"min_noise_us", &Parameters::min_noise_us},
      {"outlier_factor", &Parameters::outlier_factor},
      {"error_share", &Parameters::error_share},
      {"steady_curvature_walk", &Parameters::steady_curvature_walk},
      {"decay_curvature_walk", &Parameters::decay_curvature_walk},
      {"onset_curvature_walk", &Parameters::onset_curvature_walk},
      {"transient_rate_per_s", &Parameters::transient_rate_per_s},
      {"onset_end_rate_per_s", &Parameters::onset_end_rate_per_s},
      {"curvature_decay_s", &Parameters::curvature_decay_s},
      {"slope_decay_s", &Parameters::slope_decay_s},
      {"noise_gain", &Parameters::noise_gain},
      {"noise_rise_gain", &Parameters::noise_rise_gain},
      {"max_spread_ratio", &Parameters::max_spread_ratio},
      {"spread_share", &Parameters::spread_share},
      {"rise_block_count", &Parameters::rise_block_count},
      {"residual_scale", &Parameters::residual_scale},
      {"server_error_rise_s", &Parameters::server_error_rise_s},
      {"queue_weight", &Parameters::queue_weight},
      {"min_queue_ratio", &Parameters::min_queue_ratio},
      {"fall_weight", &Parameters::fall_weight},
      {"midpoint_weight", &Parameters::midpoint_weight},
      {"lasting_midpoint_weight", &Parameters::lasting_midpoint_weight},
      {"correction_tolerance_share", &Parameters::correction_tolerance_share},
      {"level_memory_s", &Parameters::level_memory_s},
      {"outvoted_timeout_s", &Parameters::outvoted_timeout_s},
      {"drift_per_s", &Parameters::drift_per_s},
      {"age_error_factor", &Parameters::age_error_factor},
      {"hidden_queue_factor", &Parameters::hidden_queue_factor},
      {"asymmetry_share", &Parameters::asymmetry_share},
      {"outlier_density_per_us", &Parameters::outlier_density_per_us},
      {"agreement_factor", &Parameters::agreement_factor},
      {"history_drift_us", &Parameters::history_drift_us},
      {"history_weight", &Parameters::history_weight},
  });
  static_assert(kParameters.size() * sizeof(double) == sizeof(Parameters));
  return kParameters;
}

std::span<const Ablation> list_ablations() {
  constexpr double kUnlimited = 1e9;
  static constexpr auto kAblations = std::to_array<Ablation>({
      {"return to the baseline", &Parameters::slope_decay_s, kUnlimited},
      {"short window in a transient", &Parameters::onset_curvature_walk, 0},
      {"equal queues", &Parameters::midpoint_weight, 0},
      {"cancellation of opposite moves", &Parameters::level_memory_s, 0},
      {"correction by a quorum", &Parameters::correction_tolerance_share, kUnlimited},
      {"return of an outvoted server", &Parameters::outvoted_timeout_s, kUnlimited},
      {"slow rise of a level", &Parameters::rise_block_count, kUnlimited},
      {"older exchanges", &Parameters::age_error_factor, kUnlimited},
      {"division of the latest queueing", &Parameters::age_error_factor, 0},
      {"hidden queues", &Parameters::hidden_queue_factor, 0},
      {"spread of the lowest delays", &Parameters::spread_share, 0},
      {"long history of offsets", &Parameters::history_drift_us, 1},
      {"accepted offsets", &Parameters::history_weight, 0},
  });
  return kAblations;
}

}  // namespace curlew
