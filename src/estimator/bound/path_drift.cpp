#include "estimator/bound/path_drift.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <utility>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

constexpr DriftInterval kUnlimitedDrift{-std::numeric_limits<double>::infinity(),
                                        std::numeric_limits<double>::infinity()};

/// Returns the index of the value that `rank` values precede in sorted order. Counting has no
/// data-dependent branch, which makes it faster than std::nth_element at these sizes.
std::size_t find_index_of_rank(std::span<const float> values, std::size_t rank) {
  if (rank == 0) {
    return std::ranges::min_element(values) - values.begin();
  }
  for (std::size_t index = 0; index < values.size(); ++index) {
    unsigned lower_count = 0;
    unsigned not_higher_count = 0;
    for (const float value : values) {
      lower_count += value < values[index] ? 1 : 0;
      not_higher_count += value <= values[index] ? 1 : 0;
    }
    if (lower_count <= rank && rank < not_higher_count) {
      return index;
    }
  }
  return 0;
}

/// Adds value number `count`, counted from 1, to the moving mean `noise_ns`.
void add_to_noise(double value_ns, std::size_t count, double& noise_ns) {
  if (count > bound::kNoiseBlockCount) {
    value_ns = std::min(value_ns, bound::kMaxNoiseRatio * noise_ns + bound::kMinStepNs);
  }
  noise_ns += (value_ns - noise_ns) / static_cast<double>(std::min(count, bound::kNoiseBlockCount));
}

}  // namespace

bool PathDrift::add_exchange(const Exchange& exchange, const DriftIntegrator& integrator) {
  const Interval<Duration> offsets{
      exchange.server_transmit.time_since_epoch() - exchange.counter_receive.time_since_epoch(),
      exchange.server_receive.time_since_epoch() - exchange.counter_send.time_since_epoch()};
  if (sample_count_ == 0 && block_count_ == 0) {
    origin_counter_ = exchange.counter_send;
    origin_offset_ = offsets.high;
  }
  const double seconds = to_seconds(exchange.counter_send - origin_counter_);
  if (sample_count_ == 0) {
    block_drift_ = (integrator.get_drift().low + integrator.get_drift().high) / 2;
  }
  // Both offsets refer to the time of the request.
  const Interval<double> offsets_ns{
      to_nanoseconds(offsets.low - origin_offset_) -
          block_drift_ * to_seconds(exchange.counter_receive - exchange.counter_send),
      to_nanoseconds(offsets.high - origin_offset_)};
  if (sample_count_ == 0) {
    block_start_seconds_ = seconds;
    block_start_offsets_ns_ = offsets_ns;
    block_root_distance_ns_ = 0;
  }
  const double block_seconds = seconds - block_start_seconds_;
  const double trend_ns = block_drift_ * block_seconds;
  sample_seconds_[sample_count_] = static_cast<float>(block_seconds);
  forward_delays_ns_[sample_count_] =
      static_cast<float>(offsets_ns.high - block_start_offsets_ns_.high - trend_ns);
  reverse_delays_ns_[sample_count_] =
      static_cast<float>(block_start_offsets_ns_.low + trend_ns - offsets_ns.low);
  block_root_distance_ns_ =
      std::max(block_root_distance_ns_, to_nanoseconds(get_max_honest_error(exchange)));
  ++sample_count_;
  if (sample_count_ < bound::kMaxBlockSize &&
      seconds - previous_block_end_seconds_ < (sample_count_ < bound::kMinBlockSize
                                                   ? bound::kMaxBlockSeconds
                                                   : bound::kMinBlockSeconds)) {
    return false;
  }

  previous_block_end_seconds_ = seconds;
  ++block_count_;
  steady_block_count_ = std::exchange(has_stepped_, false) ? 0 : steady_block_count_ + 1;
  const Quantile minimum = get_quantile(0);
  const Quantile median = get_quantile(sample_count_ / 2);
  const DriftInterval drift = extend_series(minima_, minimum, integrator)
                                  .intersect_with(extend_series(medians_, median, integrator));
  if (drift != kUnlimitedDrift && !drift.is_empty()) {
    drift_ = drift;
    drift_counter_ = exchange.counter_send;
  }
  update_outlier_depth();
  sample_count_ = 0;
  return true;
}

PathDrift::Quantile PathDrift::get_quantile(std::size_t rank) const {
  const std::size_t forward =
      find_index_of_rank(std::span(forward_delays_ns_).first(sample_count_), rank);
  const std::size_t reverse =
      find_index_of_rank(std::span(reverse_delays_ns_).first(sample_count_), rank);
  const Interval<double> offsets_ns = block_start_offsets_ns_.advance_by(
      Interval<double>{-reverse_delays_ns_[reverse], forward_delays_ns_[forward]});
  const auto get_point = [this](double block_seconds, double offset_ns) {
    return Point{block_start_seconds_ + block_seconds, offset_ns + block_drift_ * block_seconds};
  };
  return {get_point(sample_seconds_[forward], offsets_ns.high),
          get_point(sample_seconds_[reverse], offsets_ns.low), offsets_ns.get_width(),
          block_root_distance_ns_};
}

DriftInterval PathDrift::extend_series(Series& series, const Quantile& latest,
                                       const DriftIntegrator& integrator) const {
  series.blocks[(block_count_ - 1) % series.blocks.size()] = latest;
  update_noise(series);
  if (block_count_ < bound::kNoiseBlockCount) {
    return kUnlimitedDrift;
  }
  const double now_seconds = block_start_seconds_ + sample_seconds_[sample_count_ - 1];
  // Returns an upper limit on the drift, times `sign`.
  const auto get_limit = [&](const Point& start, const Point& end, double sign, double error_ns) {
    const double span = end.seconds - start.seconds;
    return span <= 0 ? kUnlimitedDrift.high
                     : (sign * (end.offset_ns - start.offset_ns) + error_ns) / span +
                           integrator.get_max_drift_change(span / 2 + now_seconds - end.seconds);
  };
  DriftInterval drift = kUnlimitedDrift;
  Interval<double> forward_changes_ns{kUnlimitedDrift.high, kUnlimitedDrift.low};
  Interval<double> reverse_changes_ns = forward_changes_ns;
  Interval<double> round_trips_ns{latest.round_trip_ns, latest.round_trip_ns};
  for (std::size_t age = 1; age < std::min(steady_block_count_, series.blocks.size()); ++age) {
    const Quantile& block = get_block(series, age);
    round_trips_ns = round_trips_ns.extend_to(block.round_trip_ns);
    forward_changes_ns =
        forward_changes_ns.extend_to(get_change_ns(series, &Quantile::forward, age - 1));
    reverse_changes_ns =
        reverse_changes_ns.extend_to(get_change_ns(series, &Quantile::reverse, age - 1));
    if (age < bound::kMinSlopeBlockCount ||
        latest.forward.seconds - block.forward.seconds < bound::kMinSlopeSeconds) {
      continue;
    }
    // Delay that moves between directions at once bends both series, in at most two blocks.
    const double change_ns =
        round_trips_ns.get_width() +
        2 * std::min(forward_changes_ns.get_width(), reverse_changes_ns.get_width());
    const double server_error_ns =
        std::max(bound::kMinSlopeErrorNs, block.root_distance_ns + latest.root_distance_ns);
    // `fall_ns` is the direction's least fall from one block to the next.
    const auto get_error_ns = [&](double fall_ns, double noise_ns, double opposite_noise_ns) {
      return server_error_ns + bound::kSlopeErrorPerTwoWayNoise * get_two_way_noise_ns() +
             std::max(change_ns, noise_ns) +
             std::clamp(fall_ns * static_cast<double>(age), 0.0,
                        bound::kHiddenFallPerOppositeNoise * opposite_noise_ns);
    };
    if (has_quiet_direction()) {
      const double forward_noise_ns =
          std::max(series.forward_noise_ns, forward_changes_ns.get_width());
      const double reverse_noise_ns =
          std::max(series.reverse_noise_ns, reverse_changes_ns.get_width());
      drift = drift.intersect_with(
          {-get_limit(block.reverse, latest.reverse, -1,
                      get_error_ns(reverse_changes_ns.low, reverse_noise_ns, forward_noise_ns)),
           get_limit(block.forward, latest.forward, 1,
                     get_error_ns(-forward_changes_ns.high, forward_noise_ns, reverse_noise_ns))});
    }
    // Causality alone: on a short path, one fast packet is worth more than the host's wider bound.
    if (&series == &minima_) {
      drift = drift.intersect_with({-get_limit(block.forward, latest.reverse, -1, server_error_ns),
                                    get_limit(block.reverse, latest.forward, 1, server_error_ns)});
    }
  }
  return drift;
}

double PathDrift::get_change_ns(const Series& series, Point Quantile::*direction,
                                std::size_t age) const {
  const Point& start = get_block(series, age + 1).*direction;
  const Point& end = get_block(series, age).*direction;
  return end.offset_ns - start.offset_ns - block_drift_ * (end.seconds - start.seconds);
}

void PathDrift::update_noise(Series& series) const {
  if (block_count_ < first_noise_block_) {
    return;
  }
  const auto add_block = [&](Point Quantile::*direction, double& noise_ns) {
    add_to_noise(
        std::abs(get_change_ns(series, direction, 0) - get_change_ns(series, direction, 1)),
        block_count_ - 2, noise_ns);
  };
  add_block(&Quantile::forward, series.forward_noise_ns);
  add_block(&Quantile::reverse, series.reverse_noise_ns);
}

double PathDrift::get_two_way_noise_ns() const {
  const double noise_ns = std::min(minima_.forward_noise_ns, minima_.reverse_noise_ns);
  return std::max(noise_ns - bound::kSharpOutlierDepthNs, 0.0);
}

void PathDrift::update_outlier_depth() {
  if (block_count_ < 3) {
    return;
  }
  const auto get_depth_ns = [this](Point Quantile::*direction, double sign) {
    const auto get_delay_ns = [&](std::size_t age) {
      const Point& point = get_block(minima_, age).*direction;
      return sign * (point.offset_ns - block_drift_ * point.seconds);
    };
    return std::min(get_delay_ns(0), get_delay_ns(2)) - get_delay_ns(1);
  };
  outlier_depth_ns_ =
      std::max({outlier_depth_ns_ * bound::kOutlierDecay, get_depth_ns(&Quantile::forward, 1),
                get_depth_ns(&Quantile::reverse, -1)});
}

std::optional<DriftInterval> PathDrift::get_drift(const DriftIntegrator& integrator) const {
  if (!drift_) {
    return std::nullopt;
  }
  return drift_->widen_by(integrator.get_max_drift_change(
      std::abs(to_seconds(integrator.get_counter() - drift_counter_))));
}

}  // namespace curlew
