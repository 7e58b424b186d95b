#include "estimator/carried/carried_interval.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace curlew::point::carried {
namespace {

/// The local clock can lag behind a change of the oscillator's rate by about this time.
constexpr double kClockLagS = 5;
/// Unproved movement counts this much larger in the limits, which can understate it.
constexpr double kMovementMarginShare = 1.0 / 3;

}  // namespace

// The paths' limits are statistical, so the tightest of many would be too tight even if the
// operator tolerates no liar.
CarriedInterval::CarriedInterval(const VoteMap& votes, double max_curvature_ppm_per_s,
                                 double time_s)
    : votes_(votes.tolerate_liars(get_tolerated_liar_count(votes.get_vote_count()))),
      max_curvature_ppm_per_s_(max_curvature_ppm_per_s),
      paths_(votes.get_server_count()),
      time_s_(time_s) {}

void CarriedInterval::add_proof(double time_s, const OffsetLimits& limits_us) {
  const double age_s = std::abs(time_s - time_s_);
  const double interval_s = std::abs(time_s - std::exchange(proof_time_s_, time_s));
  const double growth_us = interval_s > 0
                               ? interval_s * (slope_error_ppm_ + constant_error_ppm_ +
                                               max_curvature_ppm_per_s_ * (age_s - interval_s / 2))
                               : 0;
  for (const std::size_t end : kDirections) {
    proofs_us_[end] = select_min(proofs_us_[end] + select_max(0.0, growth_us), limits_us[end]);
  }
}

void CarriedInterval::add_blocks(std::span<const PathHistory> histories,
                                 std::span<const MinDelays> min_delays, double time_s,
                                 double advance_us, UncertainValue slope_ppm,
                                 double max_slope_error_ppm) {
  std::shift_right(narrowings_.begin(), narrowings_.end(), 1);
  narrowings_.front().last_proof_time_s = select_max(time_s, proof_time_s_);
  add_proof(time_s, {kInfinity, kInfinity});
  const double elapsed_s = select_max(0.0, time_s - std::exchange(time_s_, time_s));
  const ClockStep step{time_s,    elapsed_s,           advance_us,
                       slope_ppm, max_slope_error_ppm, max_curvature_ppm_per_s_};
  std::array<SlopeErrors, kMaxServerCount> slope_errors;
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    if (!paths_[index].has_started()) {
      paths_[index] = {slope_ppm.value, slope_error_ppm_ + constant_error_ppm_};
    }
    slope_errors[index] =
        paths_[index].add_block(histories[index].get_open_block(), min_delays[index], step);
  }
  slope_error_ppm_ =
      votes_.find_honest_limit([&](std::size_t index) { return slope_errors[index].grown_ppm; });
  // A silent path shows no ramp, so the part of its grown error that was outvoted counts here.
  constant_error_ppm_ = votes_.find_honest_limit([&](std::size_t index) {
    const double outvoted_ppm = select_max(0.0, slope_errors[index].grown_ppm - slope_error_ppm_);
    return slope_errors[index].constant_ppm +
           (histories[index].get_open_block().is_empty() ? outvoted_ppm : 0);
  });
  // The clock may have been corrected by nothing, or by twice as much, at the time of a proof.
  for (const std::size_t end : kDirections) {
    vote_on_limit(histories, end,
                  proofs_us_[end] + 2 * select_max(0.0, -kDirectionSigns[end] * advance_us));
  }
  proofs_us_ = {kInfinity, kInfinity};
  // Limits that exclude each other have broken the assumption, and only new proofs replace them.
  if (limits_[kForward].voted_us + limits_[kReverse].voted_us < 0) {
    limits_ = {};
    paths_.assign(paths_.size(), {});
  }
}

void CarriedInterval::vote_on_limit(std::span<const PathHistory> histories, std::size_t end,
                                    double proof_us) {
  Limit& limit = limits_[end];
  const double carried_us = votes_.find_honest_limit(
      [&](std::size_t server_index) { return paths_[server_index].get_limit_us(end); });
  narrowings_.front().amounts_us[end] = proof_us < carried_us ? carried_us - proof_us : 0;
  narrowings_.front().previous_proofs_us[end] = limit.proved_us;
  limit.voted_us = select_min(proof_us, carried_us);
  const double shown_us = votes_.find_honest_limit([&](std::size_t server_index) {
    return histories[server_index].get_open_block().is_empty()
               ? kInfinity
               : paths_[server_index].get_shown_limit_us(end);
  });
  for (CarriedPath& path : paths_) {
    path.follow_vote(end, limit.voted_us,
                     shown_us == kInfinity ? -kInfinity : select_min(shown_us, limit.voted_us));
  }
  limit.proved_us = proof_us <= select_min(shown_us, limit.voted_us) ? proof_us : limit.proved_us;
}

void CarriedInterval::retract_proofs(double time_s, const OffsetLimits& margins_us) {
  const auto first_unaffected = std::ranges::find_if(
      narrowings_,
      [time_s](const Narrowing& narrowing) { return narrowing.last_proof_time_s < time_s; });
  const bool has_all_blocks = first_unaffected != narrowings_.end();
  for (const std::size_t end : kDirections) {
    double narrowed_us = has_all_blocks ? 0 : kInfinity;
    double previous_proof_us = kInfinity;
    for (const Narrowing& narrowing : std::span(narrowings_.begin(), first_unaffected)) {
      narrowed_us += narrowing.amounts_us[end];
      previous_proof_us = narrowing.previous_proofs_us[end];
    }
    OffsetLimits shifts_us{};
    shifts_us[end] = select_min(margins_us[end], narrowed_us);
    widen_limits(shifts_us);
    proofs_us_[end] += margins_us[end] - shifts_us[end];
    // The movement since that proof is unproved again.
    limits_[end].proved_us = select_min(limits_[end].proved_us, previous_proof_us);
  }
}

CarriedLimits CarriedInterval::get_limits(double time_s) const {
  const double age_s = std::abs(time_s - time_s_);
  const double grown_ppm = slope_error_ppm_ + max_curvature_ppm_per_s_ * (age_s + kClockLagS);
  // True time has moved this far if the slope's error has grown as fast as it can.
  const double drift_us = square(grown_ppm) / (2 * max_curvature_ppm_per_s_) +
                          constant_error_ppm_ * (age_s + kClockLagS);
  CarriedLimits limits{.slope_error_ppm = grown_ppm + constant_error_ppm_};
  for (const std::size_t end : kDirections) {
    const double limit_us = limits_[end].voted_us + drift_us;
    limits.limits_us[end] =
        limit_us + kMovementMarginShare * select_max(0.0, limit_us - limits_[end].proved_us);
    limits.ramp_slopes_ppm[end] = votes_.find_honest_limit(
        [&](std::size_t index) { return paths_[index].get_ramp_slope_ppm(end); });
  }
  return limits;
}

}  // namespace curlew::point::carried
