#include "estimator/bound/delay_floor.h"

#include <cmath>
#include <utility>

#include "estimator/bound/fault_model.h"
#include "estimator/bound/parameters.h"
#include "estimator/bound/saved_state.h"

namespace curlew {

EdgeChange DelayFloor::add_sample(const DelaySample& sample, double widening_ns,
                                  const EdgeNoise& noise) {
  if (sample.get_causal_limit_ns() <= fastest_.get_causal_limit_ns() ||
      sample.counter - fastest_.counter >= kLiarWindow) {
    fastest_ = sample;
  }
  last_counter_ = sample.counter;
  edge_widening_ns_ += widening_ns;
  const double drop_ns = edge_.timestamp_ns - sample.timestamp_ns;
  if (drop_ns < 0 && sample.counter - edge_.counter <= kLimitReplacementAge) {
    drain_.add_miss();
    return {};
  }
  // Since the last hit, the delay has changed by between -drop_ns and max_rise_ns.
  const double max_rise_ns = std::exchange(edge_widening_ns_, 0) - drop_ns;
  const double likely_rise_ns = (max_rise_ns - drop_ns) / 2;
  EdgeChange change{.is_hit = true, .may_be_ramp = drop_ns < 0, .drop_ns = std::max(drop_ns, 0.0)};
  edge_ = sample;
  jitter_ns_ +=
      (std::min(std::abs(likely_rise_ns), noise.step_ns) - jitter_ns_) * bound::kAveragingGain;
  exposure_ns_ += change.drop_ns;
  if (floor_ns_ > 0) {
    drain_.add_hit(drop_ns, max_rise_ns + drop_ns, noise.step_ns);
  }
  change.hidden_step_ns = std::min(-likely_rise_ns, widening_ns);
  if (likely_rise_ns > noise.step_ns) {
    change.rise_ns = offset_steps_down(max_rise_ns);
  } else if (likely_rise_ns < -noise.step_ns) {
    change.is_step_down = true;
    stepped_exposure_ns_ += drop_ns;
  }
  if (-max_rise_ns >= bound::kMinDetourNs) {
    change.ended_detour_ns = std::min(-likely_rise_ns, std::max(detour_ns_, floor_ns_));
    detour_ns_ = std::max(detour_ns_ - change.ended_detour_ns, 0.0);
  }
  return change;
}

EdgeChange DelayFloor::start_route(const NewRoute& route, double bound_ns, const EdgeNoise& noise) {
  const double rise_ns = route.lowest.timestamp_ns - edge_.timestamp_ns;
  const double step_ns = std::min(rise_ns, route.size_ns);
  if (step_ns <= std::min(noise.step_ns, bound::kMinDetourNs)) {
    return {};
  }
  // An honest server can step this far, which would pass for delay.
  const double server_step_ns = edge_.root_distance_ns + route.lowest.root_distance_ns;
  const double recovered_ns =
      std::max(std::min(route.recovered_ns - noise.step_ns, edge_widening_ns_ / 2), 0.0);
  edge_ = route.lowest;
  drain_ = {};
  EdgeChange change{.is_hit = true,
                    .may_be_ramp = step_ns > noise.step_ns && step_ns < 2 * noise.detour_ns &&
                                   noise.swing_ns < bound::kMaxSwingNs,
                    .rise_ns = offset_steps_down(rise_ns + std::exchange(edge_widening_ns_, 0))};
  const double gain_ns =
      std::min(std::min(rise_ns, get_limit_ns() - bound_ns) + recovered_ns, route.size_ns);
  if (noise.is_measured && step_ns >= noise.detour_ns && gain_ns > 0) {
    change.floor_gain_ns = gain_ns;
    raise_floor(gain_ns, server_step_ns);
  }
  return change;
}

EdgeChange DelayFloor::adopt_floor(double max_floor_ns, double bound_ns, const EdgeNoise& noise) {
  // What the edge has moved since its last hit is not delay.
  const double gain_ns = std::min(max_floor_ns, get_limit_ns() - edge_widening_ns_ - bound_ns);
  if (floor_ns_ > 0 || gain_ns < noise.detour_ns) {
    return {};
  }
  raise_floor(gain_ns, 2 * edge_.root_distance_ns);
  return {.is_hit = true, .floor_gain_ns = gain_ns};
}

void DelayFloor::settle_exposure(const EdgeChange& own, const EdgeChange& opposite,
                                 double round_trip_ns, const EdgeNoise& noise) {
  // A step down here and a step up there: the round trip recovers, but the delay has moved.
  opposite_rise_ns_ = std::max(
      opposite_rise_ns_ + opposite.rise_ns - (opposite.is_step_down ? opposite.drop_ns : 0), 0.0);
  const double moved_ns = std::min(stepped_exposure_ns_, opposite_rise_ns_);
  opposite_rise_ns_ -= moved_ns;
  stepped_exposure_ns_ -= moved_ns;
  charge_exposure(moved_ns);

  // The end of an opposite detour explains its part of the fall, but clears no earlier exposure.
  peak_ns_ =
      std::clamp(round_trip_ns + exposure_ns_, peak_ns_ - opposite.ended_detour_ns, peak_ns_);
  trough_ns_ -= opposite.ended_detour_ns;
  if (opposite.may_be_ramp || opposite.rise_ns >= bound::kLargeStepNs ||
      (opposite.floor_gain_ns > 0 && noise.swing_ns > bound::kSharpSwingNs &&
       noise.swing_ns < bound::kMaxSwingNs)) {
    // The opposite delay rose some samples ago, before this one may have fallen.
    peak_ns_ = std::max(peak_ns_, round_trip_ns + exposure_ns_);
  }
  // Only a hit shows that the opposite delay has not grown unseen and hidden a fall of this one.
  if (opposite.is_hit) {
    exposure_ns_ = std::min(exposure_ns_, peak_ns_ - round_trip_ns);
  }
  exposure_ns_ = std::max(exposure_ns_, std::min(peak_ns_ - round_trip_ns, own.drop_ns - moved_ns));
  if (drain_.is_draining()) {
    exposure_ns_ = std::max(exposure_ns_, drain_.get_fall_ns());
    const double fall_ns = drain_.is_steady() ? drain_.get_likely_fall_ns() : 0;
    charge_exposure(fall_ns);
    peak_ns_ -= fall_ns;
    trough_ns_ -= fall_ns;
  }

  const bool is_charged_in_full = own.ended_detour_ns > 0 ||
                                  (own.is_step_down && !is_confirmed()) ||
                                  (own.is_hit && noise.has_standing_queue);
  if (is_charged_in_full) {
    exposure_ns_ = std::max(exposure_ns_, own.drop_ns - moved_ns);
  }
  const bool ends_gap = own.is_hit && std::exchange(is_in_gap_, false);
  if (exposure_ns_ > (ends_gap || is_charged_in_full ? 0 : noise.swing_ns)) {
    charge_exposure(exposure_ns_);
    peak_ns_ = trough_ns_ = round_trip_ns;
  } else if (own.floor_gain_ns > 0) {
    // The margin already covers the queueing in the samples that measured the floor.
    trough_ns_ = std::min(peak_ns_, round_trip_ns) - noise.margin_ns;
  } else if (round_trip_ns < trough_ns_) {
    // The swing goes on.
    const double fall_ns = std::clamp(exposure_ns_, 0.0, trough_ns_ - round_trip_ns);
    charge_exposure(fall_ns);
    peak_ns_ -= fall_ns;
    trough_ns_ = round_trip_ns;
  }
  // What outlasts the latest detour is queueing, which would otherwise add up over many flaps.
  if (own.ended_detour_ns > 0 &&
      (!is_confirmed() || floor_ns_ < confirmed_floor_ns_ + noise.detour_ns)) {
    floor_ns_ = std::min(floor_ns_, confirmed_floor_ns_);
  }
  if (floor_ns_ - std::max(exposure_ns_, 0.0) > round_trip_ns + 2 * edge_.root_distance_ns ||
      edge_.root_distance_ns > bound::kMaxFloorRootDistanceNs) {
    floor_ns_ = 0;
  }
  if (noise.two_way_ns > 0 && floor_ns_ < bound::kMinNoisyFloorNs) {
    floor_ns_ = 0;
  }
  update_confirmation(noise);
  stepped_exposure_ns_ = std::clamp(exposure_ns_, 0.0, stepped_exposure_ns_);
  margin_ns_ = std::max({margin_ns_, noise.margin_ns, own.hidden_step_ns, drain_.get_margin_ns(),
                         std::min(exposure_ns_, std::max(own.drop_ns, peak_ns_ - round_trip_ns))});
}

void DelayFloor::update_confirmation(const EdgeNoise& noise) {
  is_gain_withheld_ =
      !is_confirmed() && (noise.two_way_ns > 0 || noise.swing_ns >= bound::kMaxSwingNs);
  if (is_gain_withheld_ && noise.two_way_ns > 0 &&
      floor_ns_ - confirmed_floor_ns_ < bound::kFloorPerTwoWayNoise * noise.two_way_ns) {
    confirmation_counter_ = last_counter_ + bound::kConfirmationTime;
  }
}

void DelayFloor::raise_peak(double round_trip_ns) {
  if (round_trip_ns > peak_ns_) {
    exposure_ns_ = std::max(exposure_ns_, std::min(exposure_ns_ + round_trip_ns - peak_ns_, 0.0));
    peak_ns_ = round_trip_ns;
  }
}

void DelayFloor::handle_gap(double round_trip_ns) {
  raise_peak(round_trip_ns + std::max(exposure_ns_, 0.0));
  trough_ns_ = round_trip_ns;
  is_in_gap_ = floor_ns_ > 0;
}

void DelayFloor::raise_floor(double gain_ns, double server_step_ns) {
  if (floor_ns_ == 0) {
    margin_ns_ = exposure_ns_ = stepped_exposure_ns_ = opposite_rise_ns_ = peak_ns_ = 0;
    drain_ = {};
  }
  if (is_confirmed()) {
    confirmed_floor_ns_ = floor_ns_;
  }
  confirmation_counter_ = last_counter_ + bound::kConfirmationTime;
  floor_ns_ += gain_ns;
  detour_ns_ += gain_ns;
  peak_ns_ += gain_ns;
  margin_ns_ = std::max(margin_ns_, server_step_ns);
}

void DelayFloor::lower_floor(double amount_ns) {
  floor_ns_ =
      floor_ns_ - amount_ns < std::max(bound::kMinFloorNs, margin_ns_) ? 0 : floor_ns_ - amount_ns;
}

void DelayFloor::charge_exposure(double amount_ns) {
  lower_floor(amount_ns);
  exposure_ns_ -= amount_ns;
  drain_.subtract_fall(amount_ns);
}

double DelayFloor::offset_steps_down(double rise_ns) {
  const double offset_ns = std::min(rise_ns, stepped_exposure_ns_);
  stepped_exposure_ns_ -= offset_ns;
  return rise_ns - offset_ns;
}

void DelayFloor::discard_unproved_floor() {
  const double unproved_ns = std::exchange(min_unproved_ns_, kNotCompared) -
                             std::exchange(min_root_distance_ns_, kNotCompared);
  lower_floor(std::max(unproved_ns - bound::kProofToleranceNs, 0.0));
}

void DelayFloor::save_state(ByteWriter& writer, double shift_ns) const {
  write_counter_field(writer, edge_.counter);
  write_offset_ns(writer, edge_.timestamp_ns + shift_ns);
  for (const double delay_ns :
       {edge_.root_distance_ns, edge_.declared_delay_ns, edge_widening_ns_, get_eligible_floor_ns(),
        std::max(margin_ns_, drain_.get_withheld_ns()), exposure_ns_, stepped_exposure_ns_,
        peak_ns_, trough_ns_, jitter_ns_}) {
    write_delay_ns(writer, delay_ns);
  }
}

DelayFloor DelayFloor::restore_state(ByteReader& reader) {
  const CounterTime counter = read_counter_field(reader);
  DelayFloor floor({.timestamp_ns = read_offset_ns(reader),
                    .root_distance_ns = read_delay_ns(reader),
                    .declared_delay_ns = read_delay_ns(reader),
                    .counter = counter});
  for (double* delay_ns :
       {&floor.edge_widening_ns_, &floor.floor_ns_, &floor.margin_ns_, &floor.exposure_ns_,
        &floor.stepped_exposure_ns_, &floor.peak_ns_, &floor.trough_ns_, &floor.jitter_ns_}) {
    *delay_ns = read_delay_ns(reader);
  }
  return floor;
}

}  // namespace curlew
