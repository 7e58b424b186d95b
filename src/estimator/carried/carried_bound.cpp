#include "estimator/carried/carried_bound.h"

#include <algorithm>
#include <utility>

#include "estimator/carried/served_bound.h"
#include "estimator/point/saved_numbers.h"

namespace curlew::point::carried {
namespace {

/// Beyond this correction, the estimate is unsupported too, and a new one is better.
constexpr double kMaxCorrectionUs = 500;

struct Version3Format : SavedEstimateFormat {};

double get_max_curvature_ppm_per_s(const EstimatorSettings& settings) {
  return 1e-3 * settings.envelope.rate_change_limit_ppb_per_s;
}

}  // namespace

template <>
inline constexpr bool kDecodesVersion3<FieldDecoder<Version3Format>> = true;

CarriedBound::CarriedBound(const EstimatorSettings& settings, const ClockView& clock)
    : votes_(settings),
      max_curvature_ppm_per_s_(get_max_curvature_ppm_per_s(settings)),
      interval_(votes_, max_curvature_ppm_per_s_, clock.time_s),
      support_(clock) {}

CarriedLimits CarriedBound::get_limits(const ClockView& clock) const {
  return {limits_.limits_us, limits_.slope_error_ppm + clock.rate_lag_ppm, limits_.ramp_slopes_ppm};
}

Bound CarriedBound::select_bound(const Estimate& estimate, const ClockView& clock) {
  const CarriedLimits limits = get_limits(clock);
  // An estimate from an acquisition has none.
  limits_ = {};
  const bool is_declared =
      std::ranges::any_of(clock.min_delays, [](MinDelays delays) { return delays != MinDelays{}; });
  return select_served_bound(estimate, limits, is_declared);
}

void CarriedBound::reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes,
                               const ClockView& clock) {
  votes_ = VoteMap(settings);
  max_curvature_ppm_per_s_ = get_max_curvature_ppm_per_s(settings);
  interval_.set_assumptions(votes_, max_curvature_ppm_per_s_);
  select_servers(state_indexes, clock);
}

void CarriedBound::select_servers(const StateIndexes& state_indexes, const ClockView& clock) {
  const std::size_t server_count = votes_.get_server_count();
  support_.select_servers(state_indexes, server_count);
  interval_.get_paths() = select_states(interval_.get_paths(), state_indexes, server_count);
  if (!votes_.has_saved_quorum(state_indexes)) {
    handle_tracking_start(clock.time_s);
  }
}

std::optional<OffsetLimits> CarriedBound::apply_correction(
    std::span<const std::optional<MinDelays>> min_delays, CounterTime now, const ClockView& clock) {
  const OffsetLimits margins_us = support_.apply_correction(min_delays, now, clock, votes_);
  if (!(margins_us[kForward] <= kMaxCorrectionUs && margins_us[kReverse] <= kMaxCorrectionUs)) {
    return std::nullopt;
  }
  interval_.widen_limits(margins_us);
  return margins_us;
}

void CarriedBound::retract_proofs(std::size_t /*server_index*/, CounterTime start,
                                  const OffsetLimits& margins_us, const ClockView& clock) {
  if (clock.origin != nullptr) {
    interval_.retract_proofs(clock.origin->get_time_s(start), margins_us);
  }
}

void CarriedBound::handle_tracking_start(double time_s) {
  interval_ = CarriedInterval(votes_, max_curvature_ppm_per_s_, time_s);
}

void CarriedBound::handle_earlier_bound(double time_s, OffsetRange range) {
  interval_.add_proof(time_s, {range.max_us, -range.min_us});
}

void CarriedBound::handle_estimate(double time_s, OffsetRange range, double offset_us) {
  interval_.add_proof(time_s, {range.max_us, -range.min_us});
  limits_ = interval_.get_limits(time_s);
  for (const std::size_t end : kDirections) {
    limits_.limits_us[end] -= kDirectionSigns[end] * offset_us;
  }
}

void CarriedBound::handle_fit(const ClockView& clock, const ClockFit& fit) {
  interval_.add_blocks(clock.histories, clock.min_delays, fit.time_s, fit.advance_us, fit.slope_ppm,
                       fit.max_slope_error_ppm);
}

void CarriedBound::handle_stored_blocks(const ClockView& clock, double elapsed_s) {
  support_.update_limits(clock, votes_, elapsed_s);
}

std::unique_ptr<ClockListener> CarriedBound::clone_listener() const {
  return std::make_unique<CarriedBound>(*this);
}

void CarriedBound::save_state(ByteWriter& writer) const {
  FieldEncoder<SavedEstimateFormat>{writer}(interval_, support_);
}

void CarriedBound::restore_state(ByteView state, const RestoreContext& context,
                                 const ClockView& clock) {
  ByteReader reader(state);
  interval_.get_paths().clear();
  if (context.format_version == 3) {
    FieldDecoder<Version3Format>{reader}(interval_);
    support_ = SupportedLimits(clock);
  } else {
    support_ = {};
    FieldDecoder<SavedEstimateFormat>{reader}(interval_, support_);
  }
  if (reader.has_failed()) {
    handle_tracking_start(clock.time_s);
    support_ = SupportedLimits(clock);
    return;
  }
  select_servers(context.saved_server_indexes, clock);
  if (clock.origin == nullptr) {
    support_.discard_limits();
  }
}

}  // namespace curlew::point::carried
