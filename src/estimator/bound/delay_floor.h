#pragma once

#include <algorithm>
#include <limits>

#include "common/byte_stream.h"
#include "estimator/bound/drain_detector.h"
#include "estimator/bound/fault_model.h"
#include "estimator/bound/parameters.h"

namespace curlew {

/// One direction of one exchange. Values are normalized (see DriftIntegrator), and negated for the
/// reverse direction, so that in both directions more delay gives a higher and looser limit.
struct DelaySample {
  /// The server's timestamp: true time plus the one-way delay plus the server's error.
  double timestamp_ns = 0;
  double root_distance_ns = 0;
  double declared_delay_ns = 0;
  CounterTime counter;

  [[nodiscard]] double get_causal_limit_ns() const {
    return timestamp_ns + root_distance_ns - declared_delay_ns;
  }
};

/// The first samples of one direction after a step that the route tracker reported.
struct NewRoute {
  DelaySample lowest;
  /// The tracker's estimate of the step. It can only lower the floor.
  double size_ns = 0;
  /// How far an earlier sample, less its queueing, is above `lowest`. The difference is growth of
  /// the integrals, which the floor need not lose.
  double recovered_ns = 0;
};

/// What one sample or one route change did to an edge.
struct EdgeChange {
  bool is_hit = false;
  /// The edge moved up by more than the noise and less than two detours, as it does along a fast
  /// ramp, or it was replaced for its age.
  bool may_be_ramp = false;
  bool is_step_down = false;
  /// The delay has fallen by at most this much since the previous hit.
  double drop_ns = 0;
  /// Part of the drop that may have moved to the other direction since the last sample, without a
  /// change of the round trip. It assumes a drift in the middle of its limits.
  double hidden_step_ns = 0;
  /// Part of a detour that has certainly left the path.
  double ended_detour_ns = 0;
  /// Upper limit on a rise of the delay that exceeds the noise and undoes no step down.
  double rise_ns = 0;
  double floor_gain_ns = 0;
};

/// Changes of one path's edges that are too small to tell from their noise.
struct EdgeNoise {
  /// For a step of one edge.
  double step_ns = 0;
  /// For a slow swing of the round trip.
  double swing_ns = 0;
  /// For a step up that gives a floor.
  double detour_ns = 0;
  /// Least margin of a floor.
  double margin_ns = 0;
  /// PathDrift::get_two_way_noise_ns() if neither direction is quiet, and otherwise 0.
  double two_way_ns = 0;
  /// Whether the path has enough history for these values.
  bool is_measured = false;
  /// Whether a standing queue can hide a drain, so that no fall of an edge counts as noise.
  bool has_standing_queue = false;
};

/// The floor of one direction of one path: delay that a detour added, and that has not left since.
///
/// The *edge* is the sample with the lowest normalized timestamp, and a *hit* is a sample that
/// replaces it. Normalizing assumes the least favourable drift, so when a hit is d below the edge,
/// the delay has fallen by at most d. Each such drop is *exposure*: it is subtracted from the floor
/// until the round trip shows that it was drift. docs/reference/bound.md has the argument.
class DelayFloor {
 public:
  DelayFloor() = default;
  explicit DelayFloor(const DelaySample& first) : edge_(first), fastest_(first) {}

  /// `widening_ns` is the growth of the integrals' width since the previous sample.
  [[nodiscard]] EdgeChange add_sample(const DelaySample& sample, double widening_ns,
                                      const EdgeNoise& noise);

  /// Moves the edge up to the lowest sample of a longer route. A detour adds its size to the floor,
  /// but no more than `bound_ns`, this side of the host's bound, proves.
  [[nodiscard]] EdgeChange start_route(const NewRoute& route, double bound_ns,
                                       const EdgeNoise& noise);

  /// Gives a direction whose earlier route is unknown the floor that `bound_ns` proves, up to
  /// `max_floor_ns`.
  [[nodiscard]] EdgeChange adopt_floor(double max_floor_ns, double bound_ns,
                                       const EdgeNoise& noise);

  /// Decides what becomes of the exposure. Call after both edges have taken a sample or a route.
  void settle_exposure(const EdgeChange& own, const EdgeChange& opposite, double round_trip_ns,
                       const EdgeNoise& noise);

  /// Records that the edges have stayed at least `round_trip_ns` apart for a while.
  void raise_peak(double round_trip_ns);

  /// Whether the latest gain of the floor has lasted for kConfirmationTime.
  [[nodiscard]] bool is_confirmed() const { return last_counter_ >= confirmation_counter_; }

  void discard_floor() { floor_ns_ = 0; }

  /// Call after raise_peak() for each block.
  void decay_steps() { opposite_rise_ns_ *= bound::kStepDecay; }

  /// Makes all that the edge falls after a gap in the replies leave the floor. `round_trip_ns` is
  /// the distance between the edges at the end of the gap.
  void handle_gap(double round_trip_ns);

  /// Records how far get_limit_ns() is inside `bound_ns`, this side of the host's bound.
  void compare_with_bound(double bound_ns) {
    min_unproved_ns_ = std::min(
        min_unproved_ns_, bound_ns - edge_.get_causal_limit_ns() + subtract_margin(floor_ns_) +
                              edge_widening_ns_ / 2 + edge_.root_distance_ns);
    min_root_distance_ns_ = std::min(min_root_distance_ns_, edge_.root_distance_ns);
  }

  /// Removes the part of the floor that no comparison since the previous call has proved.
  void discard_unproved_floor();

  [[nodiscard]] const DelaySample& get_edge() const { return edge_; }
  [[nodiscard]] double get_edge_widening_ns() const { return edge_widening_ns_; }
  [[nodiscard]] double get_jitter_ns() const { return jitter_ns_; }
  [[nodiscard]] double get_floor_ns() const { return floor_ns_; }
  [[nodiscard]] double get_usable_floor_ns() const {
    return subtract_margin(get_eligible_floor_ns());
  }

  /// Returns the limit on true time that the edge and the floor give.
  [[nodiscard]] double get_limit_ns() const {
    return edge_.get_causal_limit_ns() - get_usable_floor_ns();
  }

  /// Returns get_limit_ns(), or the causal limit of a recent sample if that is tighter.
  [[nodiscard]] double get_best_limit_ns(CounterTime now) const {
    return now - fastest_.counter < kLiarWindow
               ? std::min(get_limit_ns(), fastest_.get_causal_limit_ns())
               : get_limit_ns();
  }

  /// `shift_ns` converts timestamps to the normalization of the restored integrator.
  void save_state(ByteWriter& writer, double shift_ns) const;
  [[nodiscard]] static DelayFloor restore_state(ByteReader& reader);

 private:
  static constexpr double kNotCompared = std::numeric_limits<double>::infinity();

  [[nodiscard]] double get_eligible_floor_ns() const {
    return is_gain_withheld_ ? std::min(floor_ns_, confirmed_floor_ns_) : floor_ns_;
  }
  [[nodiscard]] double subtract_margin(double floor_ns) const {
    return std::max(floor_ns - std::max({margin_ns_, exposure_ns_, drain_.get_withheld_ns()}), 0.0);
  }
  void update_confirmation(const EdgeNoise& noise);
  void raise_floor(double gain_ns, double server_step_ns);
  void lower_floor(double amount_ns);
  void charge_exposure(double amount_ns);
  [[nodiscard]] double offset_steps_down(double rise_ns);

  DelaySample edge_;
  /// The recent sample with the best causal limit, which a new route does not replace.
  DelaySample fastest_;
  /// Growth of the integrals' width since the last hit.
  double edge_widening_ns_ = 0;
  double jitter_ns_ = 0;
  double floor_ns_ = 0;
  /// Steps up that gave a floor, less large steps down. Unlike the floor, it is never discarded.
  double detour_ns_ = 0;
  /// The floor without what it gained in the kConfirmationTime before `confirmation_counter_`.
  double confirmed_floor_ns_ = 0;
  CounterTime confirmation_counter_;
  CounterTime last_counter_;
  /// Largest fall of the delay that was taken for noise.
  double margin_ns_ = 0;
  /// Negative while the edges are further apart than the peak.
  double exposure_ns_ = 0;
  /// Part of the exposure that came in steps.
  double stepped_exposure_ns_ = 0;
  DrainDetector drain_;
  /// Recent steps up of the opposite direction.
  double opposite_rise_ns_ = 0;
  /// Longest and shortest round trip since a swing or a detour.
  double peak_ns_ = 0;
  double trough_ns_ = 0;
  /// Only the confirmed floor counts, because the path is too noisy to tell a new one from a queue.
  bool is_gain_withheld_ = false;
  bool is_in_gap_ = false;
  double min_unproved_ns_ = kNotCompared;
  /// The limit is tightest at this root distance, so the proof must hold there.
  double min_root_distance_ns_ = kNotCompared;
};

}  // namespace curlew
