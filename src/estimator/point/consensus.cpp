#include "estimator/point/consensus.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace curlew::point {

void Consensus::add_voter(UncertainValue primary, UncertainValue alternative,
                          double alternative_weight) {
  add_option(primary, 1, !alternative.is_known());
  add_option(alternative, alternative_weight, true);
}

void Consensus::add_votes(std::span<const UncertainValue> values, const VoteMap& votes) {
  for (std::size_t index = 0; index < votes.get_server_count(); ++index) {
    if (votes.is_best_of_group(index, [&](std::size_t other) { return values[other].error; })) {
      add_voter(values[index]);
    }
  }
}

void Consensus::add_option(UncertainValue value, double weight, bool is_last_of_voter) {
  if (value.is_known()) {
    const double inverse_error = 1 / value.error;
    options_[option_count_++] = {value.value, inverse_error,
                                 weight * select_min(inverse_error, max_inverse_error_),
                                 is_last_of_voter};
  }
}

Lanes Consensus::compute_likelihoods(Lanes candidates) const {
  const Lanes outlier_density{outlier_density_, outlier_density_};
  Lanes likelihood{1, 1};
  Lanes density = outlier_density;
  for (const Option& option : std::span(options_).first(option_count_)) {
    density += option.get_density(option.get_closeness(candidates));
    if (option.is_last_of_voter) {
      likelihood *= density;
      density = outlier_density;
    }
  }
  return likelihood;
}

UncertainValue Consensus::average_near(double candidate) const {
  double weight_sum = std::numeric_limits<double>::min();
  double residual_sum = 0;
  double voter_density = 0;
  double voter_weight = 0;
  double voter_residual = 0;
  for (const Option& option : std::span(options_).first(option_count_)) {
    const double closeness = option.get_closeness(candidate);
    const double density = option.get_density(closeness);
    const double weight = square(option.inverse_error) * closeness * density;
    voter_density += density;
    voter_weight += weight;
    voter_residual += weight * (option.value - candidate);
    if (option.is_last_of_voter) {
      const double scale = 1 / (std::exchange(voter_density, 0) + outlier_density_);
      weight_sum += scale * std::exchange(voter_weight, 0);
      residual_sum += scale * std::exchange(voter_residual, 0);
    }
  }
  return {candidate + residual_sum / weight_sum, 1 / std::sqrt(weight_sum)};
}

UncertainValue Consensus::find_value(double min_value, double max_value) const {
  if (option_count_ == 0) {
    return {};
  }
  // Pairs of a likelihood and its candidate.
  std::array<std::pair<double, double>, std::tuple_size_v<decltype(options_)> + 1> candidates;
  for (std::size_t index = 0; index < option_count_; index += 2) {
    const Lanes values{
        std::clamp(options_[index].value, min_value, max_value),
        std::clamp(options_[std::min(index + 1, option_count_ - 1)].value, min_value, max_value)};
    const Lanes likelihoods = compute_likelihoods(values);
    candidates[index] = {likelihoods[0], values[0]};
    candidates[index + 1] = {likelihoods[1], values[1]};
  }
  const auto [best_likelihood, best] = std::ranges::max(std::span(candidates).first(option_count_));
  const UncertainValue mean = average_near(best);
  // Honest voters cannot decide between precise groups that are this near, so the result lies
  // between them instead of alternating.
  std::pair rival{0.0, mean.value};
  for (const auto& candidate : std::span(candidates).first(option_count_)) {
    if (const double distance = std::abs(candidate.second - mean.value);
        distance > kRivalErrorCount * mean.error &&
        distance * max_inverse_error_ < kRivalErrorCount) {
      rival = std::max(rival, candidate);
    }
  }
  const double share = rival.first > 0 ? rival.first / (rival.first + best_likelihood) : 0;
  return {std::clamp(mean.value + share * (rival.second - mean.value), min_value, max_value),
          mean.error};
}

double limit_weighted_value(double weighted, double unweighted,
                            std::span<const UncertainValue> values, const VoteMap& votes) {
  if (weighted == unweighted) {
    return weighted;
  }
  const double sign = weighted < unweighted ? 1 : -1;
  const double limit = votes.find_honest_limit([&](std::size_t index) {
    return values[index].is_known() ? sign * values[index].value : kInfinity;
  });
  return sign * clamp_number(limit, sign * weighted, sign * unweighted);
}

}  // namespace curlew::point
