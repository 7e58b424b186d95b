#include <array>

#include "bench/tuning/tuning.h"

namespace curlew {

using point::Parameters;

std::span<const NamedParameter> list_parameters() {
  static constexpr auto kParameters = std::to_array<NamedParameter>({
      {"block_duration_s", &Parameters::block_duration_s},
      {"min_noise_us", &Parameters::min_noise_us},
      {"steady_curvature_walk", &Parameters::steady_curvature_walk},
      {"decay_curvature_walk", &Parameters::decay_curvature_walk},
      {"onset_curvature_walk", &Parameters::onset_curvature_walk},
      {"slope_walk", &Parameters::slope_walk},
      {"onset_rate_per_s", &Parameters::onset_rate_per_s},
      {"onset_end_rate_per_s", &Parameters::onset_end_rate_per_s},
      {"decay_end_rate_per_s", &Parameters::decay_end_rate_per_s},
      {"curvature_decay_s", &Parameters::curvature_decay_s},
      {"slope_decay_s", &Parameters::slope_decay_s},
      {"server_error_rise_s", &Parameters::server_error_rise_s},
      {"common_error_share", &Parameters::common_error_share},
      {"server_error_factor", &Parameters::server_error_factor},
      {"jitter_gain", &Parameters::jitter_gain},
      {"noise_rise_gain", &Parameters::noise_rise_gain},
      {"noise_fall_gain", &Parameters::noise_fall_gain},
      {"max_noise_ratio", &Parameters::max_noise_ratio},
      {"edge_depth_factor", &Parameters::edge_depth_factor},
      {"fall_factor", &Parameters::fall_factor},
      {"rise_factor", &Parameters::rise_factor},
      {"rise_block_count", &Parameters::rise_block_count},
      {"residual_scale", &Parameters::residual_scale},
      {"prediction_scale", &Parameters::prediction_scale},
      {"correlation_factor", &Parameters::correlation_factor},
      {"midpoint_weight", &Parameters::midpoint_weight},
      {"suspicion_share", &Parameters::suspicion_share},
      {"max_suspicion_factor", &Parameters::max_suspicion_factor},
      {"vote_tolerance_us", &Parameters::vote_tolerance_us},
      {"vote_noise_factor", &Parameters::vote_noise_factor},
      {"correction_tolerance_share", &Parameters::correction_tolerance_share},
      {"correction_error_share", &Parameters::correction_error_share},
      {"error_build_up_s", &Parameters::error_build_up_s},
      {"max_weight_ratio", &Parameters::max_weight_ratio},
      {"outvoted_timeout_s", &Parameters::outvoted_timeout_s},
      {"drift_per_s", &Parameters::drift_per_s},
      {"noise_jitter_share", &Parameters::noise_jitter_share},
      {"queue_jitter_factor", &Parameters::queue_jitter_factor},
      {"division_error_share", &Parameters::division_error_share},
      {"age_error_factor", &Parameters::age_error_factor},
      {"max_jitter_ratio", &Parameters::max_jitter_ratio},
      {"hidden_queue_factor", &Parameters::hidden_queue_factor},
      {"unconfirmed_share", &Parameters::unconfirmed_share},
      {"doubtful_error_share", &Parameters::doubtful_error_share},
      {"min_offset_error_us", &Parameters::min_offset_error_us},
      {"asymmetry_share", &Parameters::asymmetry_share},
      {"age_error_share", &Parameters::age_error_share},
      {"outlier_density_per_us", &Parameters::outlier_density_per_us},
      {"min_error_factor", &Parameters::min_error_factor},
      {"agreement_factor", &Parameters::agreement_factor},
      {"history_time_s", &Parameters::history_time_s},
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
      {"suspicion of the noisy direction", &Parameters::suspicion_share, 0},
      {"limit on a path's weight", &Parameters::max_weight_ratio, kUnlimited},
      {"correction by a quorum", &Parameters::correction_tolerance_share, kUnlimited},
      {"both interval votes", &Parameters::vote_tolerance_us, kUnlimited},
      {"return of an outvoted server", &Parameters::outvoted_timeout_s, kUnlimited},
      {"slow rise of a level", &Parameters::rise_block_count, kUnlimited},
      {"limit on the noise", &Parameters::max_noise_ratio, kUnlimited},
      {"older exchanges", &Parameters::age_error_factor, kUnlimited},
      {"division of the latest queueing", &Parameters::age_error_factor, 0},
      {"hidden queues", &Parameters::hidden_queue_factor, 0},
      {"unconfirmed round trips", &Parameters::unconfirmed_share, 0},
      {"limit on a server's precision", &Parameters::min_error_factor, 0},
      {"accepted offsets", &Parameters::history_weight, 0},
  });
  return kAblations;
}

}  // namespace curlew
