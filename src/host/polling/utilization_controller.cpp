#include "host/polling/utilization_controller.h"

#include <algorithm>
#include <cmath>

namespace curlew {
namespace {

/// The spread of the server's waits at the target load and a rate of 1: this many service times, or
/// this share of the match tolerance. A smaller spread disappears in the network's jitter, and
/// widens no bound.
constexpr double kTargetSpreadServiceTimes = 0.38;
constexpr double kMinTargetSpread = 0.5;
/// The target spread grows with the time between requests, to this power.
constexpr double kFairnessExponent = 0.3;
/// Outlasts the descent from a load of 1 to the target. Without any forward match, it is spent
/// after 30 to 100 exchanges.
constexpr double kMinMatchCredit = 8;
/// The credit grows at the target load as fast as a queue in the network spends it. This much lasts
/// for 500 to 1,000 exchanges.
constexpr double kMaxMatchCredit = 100;
/// The rate that a queue in the network leaves, as a share of the highest since the last halving.
constexpr double kMinRateShare = 0.25;
/// Of one match in a moving average.
constexpr double kMatchWeight = 1.0 / 16;

/// Returns the number of forward matches that `match` stands for at the target load.
double compute_expected_count(double rate, const DelayMatch& match) {
  if (!match.is_reverse_matched) {
    return 0;
  }
  const double spread =
      std::max(kTargetSpreadServiceTimes * match.relative_service_time, kMinTargetSpread) *
      std::pow(std::min(rate, 1.0), -kFairnessExponent);
  return 1 / std::sqrt(1 + spread * spread);
}

}  // namespace

void UtilizationController::record_match(double rate, const DelayMatch& match) {
  const double surplus = (match.is_forward_matched ? 1 : 0) - compute_expected_count(rate, match);
  mean_match_surplus_ += kMatchWeight * (surplus - mean_match_surplus_);
}

void UtilizationController::activate(double rate, double min_rate) {
  min_rate_ = std::max(rate / 2, min_rate);
  match_credit_ = std::max(match_credit_, kMinMatchCredit);
}

double UtilizationController::update_rate(double rate, const DelayMatch& match, double weight) {
  const double match_count = match.is_forward_matched ? 1 : 0;
  const double expected_count = compute_expected_count(rate, match);
  match_credit_ = std::min(match_credit_ + match_count - expected_count / 2, kMaxMatchCredit);
  min_rate_ = std::max(min_rate_, kMinRateShare * rate);
  return std::max(rate * (1 + kGain * weight * (match_count - expected_count)), min_rate_);
}

}  // namespace curlew
