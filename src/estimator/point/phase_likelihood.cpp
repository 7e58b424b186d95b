#include "estimator/point/phase_likelihood.h"

#include <algorithm>
#include <cmath>

#include "estimator/point/consensus.h"

namespace curlew::point {
namespace {

/// The corrections at which the likelihood is evaluated, in ascending order.
using Corrections = std::vector<double>;
/// One element for each correction.
using Weights = std::vector<double>;

/// The grid is dense near zero, and also around each unqueued delay that it would not resolve.
Corrections select_corrections_us(std::span<const PathExcesses> paths, double phase_error_us) {
  constexpr int kHalfCount = 10;
  constexpr double kLinearStep = 0.3;
  constexpr double kCubicStep = 0.008;
  Corrections corrections_us;
  corrections_us.reserve(2 * kHalfCount + 1 + 6 * paths.size());
  for (int index = -kHalfCount; index <= kHalfCount; ++index) {
    corrections_us.push_back(phase_error_us * index * (kLinearStep + kCubicStep * index * index));
  }
  const double max_correction_us = corrections_us.back();
  for (const PathExcesses& path : paths) {
    for (const std::size_t direction : kDirections) {
      const double correction_us = kDirectionSigns[direction] * path.excesses_us[direction];
      const double noise_us = path.noises_us[direction];
      if (std::abs(correction_us) < max_correction_us &&
          noise_us < kLinearStep * (phase_error_us + std::abs(correction_us))) {
        corrections_us.insert(corrections_us.end(),
                              {correction_us - noise_us, correction_us, correction_us + noise_us});
      }
    }
  }
  std::ranges::sort(corrections_us);
  return corrections_us;
}

/// Multiplies `weights` by the likelihood of `path`, with `server_error_us` added to its noise.
// The condition is that of CURLEW_SIMD_CLONES, whose header is in a higher layer.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && \
    !defined(__SANITIZE_ADDRESS__)
[[gnu::target_clones("avx2", "default")]]
#endif
void multiply_likelihood(
    const PathExcesses& path, double server_error_us, const Corrections& corrections_us,
    const Parameters& parameters, Weights& weights) {
  const auto [forward_us, reverse_us] = path.excesses_us;
  // A shorter round trip is a fall of either delay, so it must not pull the clock between them.
  constexpr double kFallNoiseRatio = 4;
  const double fall_us = select_max(0.0, -forward_us - reverse_us - 2 * path.get_min_noise_us());
  const auto get_precision = [&](std::size_t direction) {
    return 1 / std::sqrt(square(path.noises_us[direction]) + square(server_error_us) +
                         square(kFallNoiseRatio * fall_us));
  };
  // Student's t with 5 degrees of freedom has the cube of this as its density.
  const auto get_closeness = [](double score) { return 5 / (5 + square(score)); };
  // A queue has no typical length, so its density falls with the inverse of the excess.
  const auto get_density =
      [max_queue_weight = parameters.queue_weight, fall_weight = parameters.fall_weight,
       min_queue_ratio = parameters.min_queue_ratio, get_closeness](double score) {
        const double closeness = get_closeness(score);
        // A comparison would keep the compiler from vectorizing. At zero, the other factor is zero.
        const double queue_weight = max_queue_weight * (0.5 + std::copysign(0.5, score));
        return closeness * square(closeness) +
               (queue_weight * (1 - closeness) + fall_weight) / (std::abs(score) + min_queue_ratio);
      };
  const double forward_precision = get_precision(kForward);
  const double reverse_precision = get_precision(kReverse);
  const double midpoint_precision = select_min(forward_precision, reverse_precision);
  const double queueing_score = select_max(0.0, forward_us + reverse_us) * midpoint_precision;
  const double midpoint_weight = (parameters.midpoint_weight + parameters.lasting_midpoint_weight *
                                                                   square(path.equal_queue_share)) *
                                 (1 - get_closeness(queueing_score)) /
                                 (queueing_score + parameters.min_queue_ratio);
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const double correction_us = corrections_us[index];
    const double closeness =
        get_closeness(((forward_us - reverse_us) / 2 - correction_us) * midpoint_precision);
    // Paths share queues and successive blocks do too, so each path counts half.
    weights[index] *= std::sqrt(get_density((forward_us - correction_us) * forward_precision) *
                                    get_density((reverse_us + correction_us) * reverse_precision) +
                                midpoint_weight * closeness * square(closeness));
  }
}

/// Scales `weights` to a mean of one under a prior with `phase_error_us`, and returns the mean
/// correction that they then give.
double normalize_weights(const Corrections& corrections_us, double phase_error_us,
                         Weights& weights) {
  double weight_sum = std::numeric_limits<double>::min();
  double correction_sum_us = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const double weight =
        weights[index] * get_phase_density(corrections_us[index], square(phase_error_us));
    weight_sum += weight;
    correction_sum_us += weight * corrections_us[index];
  }
  for (double& weight : weights) {
    weight /= weight_sum;
  }
  return correction_sum_us / weight_sum;
}

/// A liar chooses its advertised error. Returns how far the result must move toward the correction
/// `unweighted_us`, which ignores those errors, for a quorum to support it.
double find_unweighted_share(std::span<const PathExcesses> paths, double unweighted_us,
                             const VoteMap& votes) {
  std::array<UncertainValue, kMaxServerCount> corrections_us;
  double weight_sum = 0;
  double correction_sum_us = 0;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (const PathExcesses& path = paths[index]; path.is_known()) {
      const auto [forward_us, reverse_us] = path.excesses_us;
      corrections_us[index] = {
          std::abs(forward_us) < std::abs(reverse_us) ? forward_us : -reverse_us,
          path.get_min_noise_us() + path.server_error_us};
      weight_sum += 1 / square(corrections_us[index].error);
      correction_sum_us += corrections_us[index].value / square(corrections_us[index].error);
    }
  }
  const double weighted_us = correction_sum_us / weight_sum;
  const double limited_us = limit_weighted_value(weighted_us, unweighted_us, corrections_us, votes);
  return clamp_number((limited_us - weighted_us) / (unweighted_us - weighted_us), 0, 1);
}

}  // namespace

std::vector<PhaseWeight> compute_phase_likelihood(std::span<const PathExcesses> paths,
                                                  double phase_error_us, const VoteMap& votes,
                                                  const Parameters& parameters) {
  const Corrections corrections_us = select_corrections_us(paths, phase_error_us);
  Weights widths_us(corrections_us.size());
  for (std::size_t index = 1; index < widths_us.size(); ++index) {
    const double half_step_us = (corrections_us[index] - corrections_us[index - 1]) / 2;
    widths_us[index - 1] += half_step_us;
    widths_us[index] += half_step_us;
  }
  const auto combine_paths = [&](bool uses_server_errors) {
    const auto get_server_error_us = [&](std::size_t index) {
      return uses_server_errors ? paths[index].server_error_us : 0;
    };
    const auto get_error_us = [&](std::size_t index) {
      return paths[index].get_min_noise_us() + get_server_error_us(index);
    };
    Weights weights = widths_us;
    for (std::size_t index = 0; index < paths.size(); ++index) {
      if (paths[index].is_known() && votes.is_best_of_group(index, get_error_us)) {
        multiply_likelihood(paths[index], get_server_error_us(index), corrections_us, parameters,
                            weights);
      }
    }
    return weights;
  };
  Weights weights = combine_paths(true);
  normalize_weights(corrections_us, phase_error_us, weights);
  if (std::ranges::any_of(paths, [](const PathExcesses& path) {
        return path.server_error_us > path.get_min_noise_us() / 2;
      })) {
    Weights unweighted = combine_paths(false);
    const double share = find_unweighted_share(
        paths, normalize_weights(corrections_us, phase_error_us, unweighted), votes);
    for (std::size_t index = 0; index < weights.size(); ++index) {
      weights[index] += share * (unweighted[index] - weights[index]);
    }
  }
  std::vector<PhaseWeight> likelihood(weights.size());
  for (std::size_t index = 0; index < weights.size(); ++index) {
    likelihood[index] = {corrections_us[index], weights[index]};
  }
  return likelihood;
}

}  // namespace curlew::point
