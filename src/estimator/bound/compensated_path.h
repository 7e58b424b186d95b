#pragma once

#include <array>
#include <limits>
#include <optional>

#include "estimator/bound/delay_floor.h"
#include "estimator/bound/drift_integrator.h"
#include "estimator/bound/fault_model.h"
#include "estimator/bound/path_drift.h"
#include "estimator/route/route_tracker.h"

namespace curlew {

/// The delay floors of both directions of one server's path, and the limits on time and drift that
/// follow from the path assumption. Every call takes the same integrator.
class CompensatedPath {
 public:
  /// Starts without floors.
  CompensatedPath(const Exchange& first, const DriftIntegrator& integrator);

  /// `normalized` is the integrator's normalize_exchange(), and `normalized_bound` the host's
  /// bound.
  void add_exchange(const Exchange& exchange, const TimeInterval& normalized,
                    const RouteChange& change, const DriftIntegrator& integrator,
                    const TimeInterval& normalized_bound);

  /// Whether the last exchange completed the path's first block, which has found its edges.
  [[nodiscard]] bool has_just_settled() const { return exchange_count_ == bound::kMinBlockSize; }

  /// Gives a path that started during a detour the floors that `normalized_bound` proves, up to
  /// `max_floors_ns`.
  void adopt_floors(const Interval<double>& max_floors_ns, const DriftIntegrator& integrator,
                    const TimeInterval& normalized_bound);

  /// Returns the reverse floor as `low` and the forward floor as `high`.
  [[nodiscard]] Interval<double> get_floors_ns() const {
    return {reverse_.get_floor_ns(), forward_.get_floor_ns()};
  }

  /// Whether an edge is too old to vote at `now`.
  [[nodiscard]] bool is_silent(CounterTime now) const {
    return now - std::min(forward_.get_edge().counter, reverse_.get_edge().counter) >= kLiarWindow;
  }

  /// Returns the limits on true time at `now`, where the integrals are `integral`.
  [[nodiscard]] TimeInterval get_interval(CounterTime now,
                                          const Interval<Duration>& integral) const {
    return TimeInterval{origin_ - round_to_duration(reverse_.get_best_limit_ns(now)),
                        origin_ + round_to_duration(forward_.get_best_limit_ns(now))}
        .advance_by(integral);
  }

  [[nodiscard]] std::optional<DriftInterval> get_drift(const DriftIntegrator& integrator) const {
    return drift_.get_drift(integrator);
  }

  [[nodiscard]] bool has_usable_floor() const {
    return forward_.get_usable_floor_ns() + reverse_.get_usable_floor_ns() > 0;
  }

  /// Returns the sum of the one-way delays of the edges.
  [[nodiscard]] double get_round_trip_ns() const {
    return forward_.get_edge().timestamp_ns + reverse_.get_edge().timestamp_ns + integral_width_ns_;
  }

  void save_state(ByteWriter& writer, const DriftIntegrator& integrator) const;

  /// `integrator` is newly constructed at the counter value of the save.
  [[nodiscard]] static CompensatedPath restore_state(ByteReader& reader,
                                                     const DriftIntegrator& integrator);

 private:
  static constexpr double kNoRoundTrip = std::numeric_limits<double>::infinity();

  struct RecentExchange {
    /// As in make_samples().
    Interval<double> timestamps_ns;
    double round_trip_ns = 0;
    double root_distance_ns = 0;
  };

  CompensatedPath() = default;

  /// Returns the reverse direction's sample as `low`, and the forward direction's as `high`.
  [[nodiscard]] Interval<DelaySample> make_samples(const Exchange& exchange,
                                                   const TimeInterval& normalized) const;
  void update_edges(const Interval<DelaySample>& samples, double widening_ns,
                    const EdgeNoise& noise);
  void settle_exposures(const EdgeChange& forward, const EdgeChange& reverse,
                        const EdgeNoise& noise);
  [[nodiscard]] NewRoute measure_route(const std::optional<RouteStep>& step,
                                       const Interval<DelaySample>& latest,
                                       double Interval<double>::*direction) const;
  void settle_routes(const EdgeChange& forward, const EdgeChange& reverse, const EdgeNoise& noise);
  void update_standing_queue(double elapsed_seconds);
  void raise_peaks(double round_trip_ns);
  [[nodiscard]] EdgeNoise get_noise(const DriftIntegrator& integrator) const;

  /// Returns the distance between the edges if the drift is in the middle of its limits.
  [[nodiscard]] double get_likely_round_trip_ns() const {
    return get_round_trip_ns() -
           (forward_.get_edge_widening_ns() + reverse_.get_edge_widening_ns()) / 2;
  }

  /// The normalized time to which samples are relative.
  UnixTime origin_;
  std::size_t exchange_count_ = 0;
  CounterTime last_counter_;
  CounterTime next_proof_counter_;
  /// Width of the integrals at the last exchange.
  double integral_width_ns_ = 0;
  double poll_interval_seconds_ = 1;
  /// Minimum of the round trip less the floors, since the path has had a floor.
  double base_round_trip_ns_ = kNoRoundTrip;
  /// Time with a standing queue, less the time without one.
  double queued_seconds_ = 0;
  bool is_restored_ = false;
  double block_min_round_trip_ns_ = kNoRoundTrip;
  double previous_block_min_round_trip_ns_ = kNoRoundTrip;
  /// Changes of the block minimum, newest first.
  std::array<double, 2> block_rises_ns_{};
  DelayFloor forward_;
  DelayFloor reverse_;
  PathDrift drift_;
  /// A ring buffer.
  std::array<RecentExchange, StepDetector::kMaxRunLength> recent_exchanges_;
};

}  // namespace curlew
