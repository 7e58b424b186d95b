#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "estimator/estimator.h"
#include "estimator/point/baseline.h"
#include "estimator/point/clock_listener.h"
#include "estimator/point/local_clock.h"
#include "estimator/point/offset_vote.h"
#include "estimator/point/server_errors.h"

namespace curlew::point {

/// Estimates the most likely time and rate, as docs/reference/estimate.md describes. The members
/// mirror those of Estimator.
class PointEstimator {
 public:
  /// `parameters` must outlive the estimator.
  explicit PointEstimator(const EstimatorSettings& settings,
                          const Parameters& parameters = kDefaultParameters);

  void add_exchange(const Exchange& exchange);

  /// Returns the estimate at `bound.counter`, clamped into `bound`.
  [[nodiscard]] Estimate update_estimate(const Bound& bound);

  /// Acquires the offset again from new exchanges. The rates and the stored exchanges are kept.
  void discard_offset();

  /// Also permits a jump of the rate, because the counter may have a new frequency.
  void handle_counter_discontinuity();

  void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes);

  /// The bounds that it has got so far may have been too narrow by `margins_us`.
  void widen_bounds(const OffsetLimits& margins_us);

  /// `listener` may be null. It must outlive its use by this estimator and by each copy.
  void set_listener(ClockListener* listener) { listener_ = listener; }

  [[nodiscard]] ClockView get_clock_view() const;

  void save_state(ByteWriter& writer) const;

  /// The estimator must be discarded if `reader` has failed afterwards.
  void restore_state(ByteReader& reader, const RestoreContext& context);
  /// As Estimator::restore_rate().
  [[nodiscard]] bool restore_rate(Rate rate);

  /// Adds the rates, and the verdicts of the vote on the offset, to the bound's `diagnostics`.
  void extend_diagnostics(EstimatorDiagnostics& diagnostics) const;

  /// A known liar votes on the offset only with what was accepted from it before.
  void set_known_liar(std::size_t server_index, bool is_known_liar) {
    offsets_[server_index].is_known_liar = is_known_liar;
  }

  /// Returns how far the result of the last update_estimate() can move in each direction before it
  /// passes the offset of every honest server. The range includes zero.
  [[nodiscard]] OffsetRange get_supported_corrections() const { return supported_corrections_; }

  [[nodiscard]] const BlockSummary& get_path_summary(std::size_t server_index) const {
    return histories_[server_index].get_summary();
  }

 private:
  /// Error of a saved slope, with which the local clock resumes.
  static constexpr double kSavedSlopeErrorPpm = 0.05;
  /// After a gap of this time and of three blocks, acquisition is safer than correcting the
  /// extrapolation. It uses no older exchanges, unless slow polls make it need them.
  static constexpr double kMaxGapS = 120;
  /// One detour can tilt a shorter baseline by more than the local rate departs from a long one.
  static constexpr double kMinLongTermSpanS = 1800;

  struct ServedRate {
    CounterTime counter;
    Rate rate;
  };

  struct FirstExchange {
    Exchange exchange;
    /// The last bound before the next exchange.
    std::optional<Bound> bound;
  };

  /// Moves the saved members that have an element for each server.
  void select_paths(const StateIndexes& state_indexes);
  void save_first_exchanges(ByteWriter& writer) const;
  void restore_first_exchanges(ByteReader& reader, const RestoreContext& context);
  void add_first_exchange(const Exchange& exchange);
  void track_exchange(const Exchange& exchange);
  void close_block();
  void review_history();
  /// Whether at most f votes have moved the local clock, and the open blocks of a quorum of the
  /// others show that it is wrong.
  [[nodiscard]] bool has_followed_minority() const;
  /// Starts an acquisition from the long-term rate.
  void restart_clock();
  [[nodiscard]] UncertainValue find_offset(std::span<const PathHistory> histories,
                                           std::span<PathOffset> offsets, OffsetRange range,
                                           double drift_variance_us2, double elapsed_s);
  [[nodiscard]] Estimate track_estimate(const Bound& bound);
  [[nodiscard]] Trajectory get_served_trajectory() const;
  [[nodiscard]] Estimate acquire_estimate(const Bound& bound);
  /// Returns the extrapolated local clock minus the middle of `bound`, if `is_holdover_valid_`. The
  /// error is the largest drift that the new `slope_ppm` makes plausible.
  [[nodiscard]] UncertainValue predict_phase_us(const Bound& bound, UncertainValue slope_ppm) const;
  [[nodiscard]] double get_downtime_s(UnixTime time) const;
  [[nodiscard]] UncertainValue get_prior_slope(double downtime_s) const;
  [[nodiscard]] double get_long_term_slope_ppm() const;
  void start_tracking(const Origin& origin, const Trajectory& trajectory, double slope_error_ppm);
  void set_rate(UncertainValue slope_ppm);

  const Parameters* parameters_;
  VoteMap votes_;
  ClockListener* listener_ = nullptr;
  ServerErrors server_errors_;
  std::vector<MinDelays> min_delays_;
  Rate rate_;
  Rate rate_error_;
  /// Added to the local clock's slope in the served rate.
  double slope_correction_ppm_ = 0;
  /// Unset until the rate of this run of the counter has settled.
  std::optional<ServedRate> served_rate_;

  /// The exchanges since the start, until there are enough for tracking.
  std::deque<FirstExchange> first_exchanges_;
  /// The latest fit of them, and how many have been added since.
  Estimate acquired_estimate_;
  std::size_t unfitted_count_ = 0;
  bool is_tracking_ = false;
  /// Whether `clock_` is of this boot, and nothing has contradicted it in this process.
  bool is_holdover_valid_ = false;
  /// The origin of `clock_`. It is unset until the first acquisition ends, and stale during others.
  std::optional<Origin> origin_;
  LocalClock clock_;
  /// That of `clock_` after the last block of this run in which more than f votes replied.
  std::optional<Trajectory> quorum_trajectory_;
  /// The variance of the local clock's drift from true time, summed since its start.
  double drift_variance_us2_ = 0;

  double block_start_s_ = 0;
  double block_end_s_ = 0;
  double block_interval_s_ = 0;
  std::vector<PathHistory> histories_;
  /// The exchanges that the bound excludes. They serve only the local clock, because a server with
  /// a constant error still measures the rate.
  std::vector<PathHistory> excluded_histories_;
  /// A buffer of close_block(), which is too large for the allocator's fast path.
  std::vector<RecentBlock> closed_blocks_;

  std::optional<Baseline> baseline_;
  /// The counter has run without interruption since this time.
  double run_start_s_ = 0;
  double next_review_time_s_ = 0;

  std::vector<PathOffset> offsets_;
  /// True time minus the local clock.
  double offset_us_ = 0;
  /// The limits of that offset by the latest bound, and the time of that bound.
  OffsetRange range_;
  /// The limits of the clock's slope by that bound.
  double min_slope_ppm_ = -kInfinity;
  double max_slope_ppm_ = kInfinity;
  double rate_lag_ppm_ = 0;
  OffsetRange supported_corrections_{0, 0};
  double range_time_s_ = 0;
};

}  // namespace curlew::point
