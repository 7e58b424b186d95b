#include "estimator/point/carried_interval.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace curlew::point {
namespace {

/// The local clock can lag behind a change of the oscillator's rate by about this time.
constexpr double kClockLagS = 4;
/// The strict limits count all unproved movement this much larger.
constexpr double kStrictMarginShare = 0.3;
/// A limit that returns inward by more than this may be following alternating ramps.
constexpr double kMaxStrictReturnUs = 8;

}  // namespace

// The paths' limits are statistical, so the tightest of many would be too tight even if the
// operator tolerates no liar.
CarriedInterval::CarriedInterval(const VoteMap& votes, double max_curvature_ppm_per_s,
                                 double time_s, double slope_error_ppm)
    : votes_(votes.tolerate_liars(get_tolerated_liar_count(votes.get_vote_count()))),
      max_curvature_ppm_per_s_(max_curvature_ppm_per_s),
      paths_(votes.get_server_count()),
      time_s_(time_s),
      slope_error_ppm_(slope_error_ppm) {}

void CarriedInterval::add_proof(double time_s, const OffsetLimits& limits_us) {
  const double age_s = std::abs(time_s - time_s_);
  const double interval_s = std::abs(time_s - std::exchange(proof_time_s_, time_s));
  const double growth_us =
      interval_s > 0
          ? interval_s * (slope_error_ppm_ + max_curvature_ppm_per_s_ * (age_s - interval_s / 2))
          : 0;
  for (const std::size_t index : kDirections) {
    ends_[index].proof_us =
        select_min(ends_[index].proof_us + select_max(0.0, growth_us), limits_us[index]);
  }
}

void CarriedInterval::add_blocks(std::span<const PathHistory> histories, double time_s,
                                 double advance_us, UncertainValue slope_ppm,
                                 double max_slope_error_ppm) {
  add_proof(time_s, {kInfinity, kInfinity});
  const double elapsed_s = select_max(0.0, time_s - std::exchange(time_s_, time_s));
  const ClockStep step{time_s,    elapsed_s,           advance_us,
                       slope_ppm, max_slope_error_ppm, max_curvature_ppm_per_s_ * elapsed_s};
  std::array<double, kMaxServerCount> slope_errors_ppm;
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    if (!paths_[index].has_started()) {
      paths_[index] = {
          {ends_[kForward].limit_us, ends_[kReverse].limit_us}, slope_ppm.value, slope_error_ppm_};
    }
    slope_errors_ppm[index] = paths_[index].add_block(histories[index].get_open_block(), step);
  }
  slope_error_ppm_ =
      votes_.find_honest_limit([&](std::size_t index) { return slope_errors_ppm[index]; });

  OffsetLimits proofs_us;
  for (const std::size_t index : kDirections) {
    proofs_us[index] =
        std::exchange(ends_[index].proof_us, kInfinity) - kDirectionSigns[index] * advance_us;
    vote_on_end(histories, index, proofs_us[index]);
  }
  // Limits that exclude each other have broken the assumption, and only new proofs replace them.
  if (ends_[kForward].limit_us + ends_[kReverse].limit_us < 0) {
    ends_ = {};
    paths_.assign(paths_.size(), {});
  }
}

void CarriedInterval::vote_on_end(std::span<const PathHistory> histories, std::size_t index,
                                  double proof_us) {
  End& end = ends_[index];
  const auto vote_on_limit = [&] {
    return votes_.find_honest_limit(
        [&](std::size_t server_index) { return paths_[server_index].get_limit_us(index); });
  };
  const double limit_us = select_min(proof_us, vote_on_limit());
  double shown_us = votes_.find_honest_limit([&](std::size_t server_index) {
    return histories[server_index].get_open_block().is_empty()
               ? kInfinity
               : paths_[server_index].get_shown_limit_us(index);
  });
  shown_us = select_min(shown_us == kInfinity ? end.shown_us : shown_us, limit_us);
  for (CarriedPath& path : paths_) {
    path.follow_majority(index, shown_us);
    path.narrow_limit(index, limit_us);
  }
  end.limit_us = select_min(proof_us, vote_on_limit());
  end.proved_us = proof_us <= shown_us ? proof_us : end.proved_us;
  const double peak_us = clamp_number(end.peak_us, end.limit_us, end.limit_us + kMaxStrictReturnUs);
  end.revoked_us = clamp_number(end.revoked_us + select_max(0.0, end.peak_us - peak_us), 0,
                                proof_us - end.limit_us);
  end.peak_us = peak_us;
  end.shown_us = shown_us;
}

CarriedLimits CarriedInterval::get_limits(double time_s) const {
  const double age_s = std::abs(time_s - time_s_) + kClockLagS;
  CarriedLimits limits{.slope_error_ppm = slope_error_ppm_ + max_curvature_ppm_per_s_ * age_s};
  for (const std::size_t index : kDirections) {
    // A proof that has moved inward since the last block may show true time moving away from it.
    const End& opposite = ends_[1 - index];
    limits.limits_us[index] =
        ends_[index].limit_us + age_s * (slope_error_ppm_ + limits.slope_error_ppm) / 2;
    limits.strict_limits_us[index] =
        limits.limits_us[index] + ends_[index].revoked_us +
        kStrictMarginShare * std::max(0.0, limits.limits_us[index] - ends_[index].proved_us) +
        select_max(0.0, opposite.shown_us - opposite.proof_us);
  }
  return limits;
}

}  // namespace curlew::point
