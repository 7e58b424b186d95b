#include "estimator/bound/compensated_path.h"

#include <algorithm>
#include <utility>

#include "estimator/bound/parameters.h"
#include "estimator/bound/saved_state.h"

namespace curlew {

CompensatedPath::CompensatedPath(const Exchange& first, const DriftIntegrator& integrator)
    : origin_(integrator.normalize_exchange(first).high),
      last_counter_(first.counter_send),
      integral_width_ns_(
          to_nanoseconds(integrator.get_integral(first.counter_receive).get_width())) {
  const Interval<DelaySample> samples = make_samples(first, integrator.normalize_exchange(first));
  forward_ = DelayFloor(samples.high);
  reverse_ = DelayFloor(samples.low);
}

Interval<DelaySample> CompensatedPath::make_samples(const Exchange& exchange,
                                                    const TimeInterval& normalized) const {
  const double error_ns = to_nanoseconds(get_max_honest_error(exchange));
  return {{to_nanoseconds(origin_ - normalized.low), error_ns,
           to_nanoseconds(exchange.min_delays.reverse), exchange.counter_send},
          {to_nanoseconds(normalized.high - origin_), error_ns,
           to_nanoseconds(exchange.min_delays.forward), exchange.counter_send}};
}

void CompensatedPath::add_exchange(const Exchange& exchange, const TimeInterval& normalized,
                                   const RouteChange& change, const DriftIntegrator& integrator,
                                   const TimeInterval& normalized_bound) {
  const EdgeNoise noise = get_noise(integrator);
  const Interval<DelaySample> samples = make_samples(exchange, normalized);
  const double width_ns =
      to_nanoseconds(integrator.get_integral(exchange.counter_receive).get_width());
  const double widening_ns = width_ns - std::exchange(integral_width_ns_, width_ns);
  recent_exchanges_[exchange_count_++ % recent_exchanges_.size()] = {
      {samples.low.timestamp_ns, samples.high.timestamp_ns},
      samples.low.timestamp_ns + samples.high.timestamp_ns + width_ns,
      samples.high.root_distance_ns};
  if (!drift_.has_quiet_direction() && forward_.get_usable_floor_ns() > 0 &&
      reverse_.get_usable_floor_ns() > 0) {
    forward_.discard_floor();
    reverse_.discard_floor();
  }
  update_edges(samples, widening_ns, noise);

  const double forward_bound_ns = to_nanoseconds(normalized_bound.high - origin_);
  const double reverse_bound_ns = to_nanoseconds(origin_ - normalized_bound.low);
  if (change.forward || change.reverse) {
    const NewRoute forward_route = measure_route(change.forward, samples, &Interval<double>::high);
    const NewRoute reverse_route = measure_route(change.reverse, samples, &Interval<double>::low);
    const EdgeChange forward = forward_.start_route(forward_route, forward_bound_ns, noise);
    const EdgeChange reverse = reverse_.start_route(reverse_route, reverse_bound_ns, noise);
    if (forward.floor_gain_ns + reverse.floor_gain_ns > 0) {
      drift_.handle_detour();
    }
    settle_routes(forward, reverse, noise);
  }

  // A rise beyond the noise counts at once, and any rise that lasts for two blocks.
  for (DelayFloor* floor : {&forward_, &reverse_}) {
    const double step_share = floor->is_confirmed() ? 1 : bound::kUnconfirmedPeakPerStep;
    floor->raise_peak(get_likely_round_trip_ns() - step_share * noise.step_ns);
  }
  block_min_round_trip_ns_ = std::min(block_min_round_trip_ns_, get_likely_round_trip_ns());
  if (drift_.add_exchange(exchange, integrator)) {
    // During a ramp, the previous block's minimum is up to three blocks old.
    const double rise_ns = block_min_round_trip_ns_ - previous_block_min_round_trip_ns_;
    const double ramp_ns =
        std::max(std::min({rise_ns, block_rises_ns_[0], block_rises_ns_[1]}), 0.0);
    block_rises_ns_ = {rise_ns, block_rises_ns_[0]};
    raise_peaks(std::min(previous_block_min_round_trip_ns_, block_min_round_trip_ns_) +
                3 * ramp_ns);
    forward_.decay_steps();
    reverse_.decay_steps();
    previous_block_min_round_trip_ns_ = std::exchange(block_min_round_trip_ns_, kNoRoundTrip);
  }

  // The other paths' limits have grown for up to one poll interval.
  forward_.compare_with_bound(forward_bound_ns - widening_ns / 2);
  reverse_.compare_with_bound(reverse_bound_ns - widening_ns / 2);
  if (last_counter_ >= next_proof_counter_) {
    next_proof_counter_ = last_counter_ + bound::kProofInterval;
    forward_.discard_unproved_floor();
    reverse_.discard_unproved_floor();
  }
}

void CompensatedPath::adopt_floors(const Interval<double>& max_floors_ns,
                                   const DriftIntegrator& integrator,
                                   const TimeInterval& normalized_bound) {
  const EdgeNoise noise = get_noise(integrator);
  const EdgeChange forward = forward_.adopt_floor(
      max_floors_ns.high, to_nanoseconds(normalized_bound.high - origin_), noise);
  const EdgeChange reverse = reverse_.adopt_floor(
      max_floors_ns.low, to_nanoseconds(origin_ - normalized_bound.low), noise);
  settle_routes(forward, reverse, noise);
}

NewRoute CompensatedPath::measure_route(const std::optional<RouteStep>& step,
                                        const Interval<DelaySample>& latest,
                                        double Interval<double>::*direction) const {
  if (!step) {
    return {};
  }
  const bool is_forward = direction == &Interval<double>::high;
  NewRoute route{.lowest = is_forward ? latest.high : latest.low,
                 .size_ns = to_nanoseconds(step->size)};
  route.lowest.counter = std::min(step->start, route.lowest.counter);
  double min_round_trip_ns = kNoRoundTrip;
  double max_base_ns = -kNoRoundTrip;
  const std::size_t count = std::min(
      {std::max<std::size_t>(step->exchange_count, 1), exchange_count_, recent_exchanges_.size()});
  for (std::size_t age = 1; age <= count; ++age) {
    const RecentExchange& recent =
        recent_exchanges_[(exchange_count_ - age) % recent_exchanges_.size()];
    if (recent.timestamps_ns.*direction < route.lowest.timestamp_ns) {
      route.lowest.timestamp_ns = recent.timestamps_ns.*direction;
      route.lowest.root_distance_ns = recent.root_distance_ns;
    }
    min_round_trip_ns = std::min(min_round_trip_ns, recent.round_trip_ns);
    max_base_ns = std::max(max_base_ns, recent.timestamps_ns.*direction - recent.round_trip_ns);
  }
  // An exchange's queueing is at most its round trip minus that of the new route.
  const double rise_ns =
      route.lowest.timestamp_ns - (is_forward ? forward_ : reverse_).get_edge().timestamp_ns;
  const double opposite_widening_ns = (is_forward ? reverse_ : forward_).get_edge_widening_ns();
  const double round_trip_ns =
      std::min(min_round_trip_ns, get_round_trip_ns() + rise_ns - opposite_widening_ns);
  route.recovered_ns = std::max(max_base_ns + round_trip_ns - route.lowest.timestamp_ns, 0.0);
  return route;
}

void CompensatedPath::settle_routes(const EdgeChange& forward, const EdgeChange& reverse,
                                    const EdgeNoise& noise) {
  if (forward.is_hit || reverse.is_hit) {
    raise_peaks(get_likely_round_trip_ns());
    settle_exposures(forward, reverse, noise);
  }
}

void CompensatedPath::update_edges(const Interval<DelaySample>& samples, double widening_ns,
                                   const EdgeNoise& noise) {
  const double elapsed_seconds =
      to_seconds(samples.high.counter - std::exchange(last_counter_, samples.high.counter));
  const double gap_seconds = bound::kGapPollCount * std::max(poll_interval_seconds_, 1.0);
  poll_interval_seconds_ +=
      (std::min(elapsed_seconds, gap_seconds) - poll_interval_seconds_) * bound::kAveragingGain;
  if (elapsed_seconds > gap_seconds) {
    forward_.handle_gap(get_round_trip_ns());
    reverse_.handle_gap(get_round_trip_ns());
  }
  const EdgeChange forward = forward_.add_sample(samples.high, widening_ns, noise);
  const EdgeChange reverse = reverse_.add_sample(samples.low, widening_ns, noise);
  if (forward.is_step_down || reverse.is_step_down) {
    drift_.handle_step();
  }
  settle_exposures(forward, reverse, noise);
  update_standing_queue(elapsed_seconds);
}

void CompensatedPath::settle_exposures(const EdgeChange& forward, const EdgeChange& reverse,
                                       const EdgeNoise& noise) {
  if (forward_.get_floor_ns() + reverse_.get_floor_ns() == 0) {
    return;
  }
  const double round_trip_ns = get_round_trip_ns();
  forward_.settle_exposure(forward, reverse, round_trip_ns, noise);
  reverse_.settle_exposure(reverse, forward, round_trip_ns, noise);
}

void CompensatedPath::raise_peaks(double round_trip_ns) {
  forward_.raise_peak(round_trip_ns);
  reverse_.raise_peak(round_trip_ns);
}

void CompensatedPath::update_standing_queue(double elapsed_seconds) {
  const double floors_ns = forward_.get_floor_ns() + reverse_.get_floor_ns();
  const double residual_ns = get_round_trip_ns() - floors_ns;
  base_round_trip_ns_ = std::min(base_round_trip_ns_, residual_ns);
  if (floors_ns == 0) {
    base_round_trip_ns_ = kNoRoundTrip;
  }
  const bool is_queued = residual_ns - base_round_trip_ns_ > bound::kStandingQueueNs;
  queued_seconds_ = std::clamp(queued_seconds_ + (is_queued ? elapsed_seconds : -elapsed_seconds),
                               0.0, 2 * bound::kStandingQueueSeconds);
}

EdgeNoise CompensatedPath::get_noise(const DriftIntegrator& integrator) const {
  const double depth_ns = drift_.get_outlier_depth_ns();
  const double jitter_ns = std::max(forward_.get_jitter_ns(), reverse_.get_jitter_ns());
  const double step_ns = bound::kMinStepNs + std::max(bound::kStepPerOutlierDepth * depth_ns,
                                                      bound::kStepPerJitter * jitter_ns);
  const double holdover_ns = bound::kSwingHoldoverSeconds * integrator.get_drift().get_width();
  const double swing_ns =
      step_ns + holdover_ns +
      bound::kSwingPerOutlierDepth * std::max(depth_ns - bound::kSharpOutlierDepthNs, 0.0);
  const double two_way_ns = drift_.get_two_way_noise_ns();
  const double queueing_ns =
      std::max(bound::kMarginPerOutlierDepth * drift_.get_current_outlier_depth_ns(),
               bound::kMarginPerTwoWayNoise * two_way_ns);
  return {.step_ns = step_ns,
          .swing_ns = std::min(swing_ns, bound::kMaxSwingNs),
          .detour_ns = std::max(bound::kMinDetourNs,
                                bound::kDetourPerSwing * std::min(swing_ns, bound::kMaxSwingNs)),
          .margin_ns =
              std::max({std::min(queueing_ns, bound::kMaxNoiseMarginNs), two_way_ns,
                        std::min(bound::kMarginPerJitter * jitter_ns, bound::kMaxJitterMarginNs)}),
          .two_way_ns = drift_.has_quiet_direction() ? 0 : two_way_ns,
          .is_measured = is_restored_ || drift_.get_block_count() >= bound::kMinFloorBlockCount,
          .has_standing_queue = queued_seconds_ > bound::kStandingQueueSeconds};
}

void CompensatedPath::save_state(ByteWriter& writer, const DriftIntegrator& integrator) const {
  // The restored integrals are zero, so the origin and the reverse edge take up the present ones.
  const double width_ns = to_nanoseconds(integrator.get_integral().get_width());
  write_time_limit(writer, std::clamp(origin_ + integrator.get_integral().high, kSupportedTimes.low,
                                      kSupportedTimes.high));
  write_counter_field(writer, last_counter_);
  forward_.save_state(writer, 0);
  reverse_.save_state(writer, width_ns);
  write_delay_ns(writer, drift_.get_current_outlier_depth_ns());
  write_delay_ns(writer, poll_interval_seconds_ * 1e9);
}

CompensatedPath CompensatedPath::restore_state(ByteReader& reader,
                                               const DriftIntegrator& integrator) {
  CompensatedPath path;
  path.is_restored_ = true;
  path.origin_ = read_time_limit(reader);
  path.last_counter_ = read_counter_field(reader);
  path.forward_ = DelayFloor::restore_state(reader);
  path.reverse_ = DelayFloor::restore_state(reader);
  path.drift_.set_outlier_depth_ns(read_delay_ns(reader));
  path.poll_interval_seconds_ = read_delay_ns(reader) * 1e-9;
  path.next_proof_counter_ = integrator.get_counter() + bound::kProofInterval;
  return path;
}

}  // namespace curlew
