#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "estimator/bound/drift_integrator.h"
#include "estimator/bound/parameters.h"

namespace curlew {

/// Summarizes one path's exchanges in blocks, for limits on the drift and for the noise of its
/// edges.
///
/// A server's timestamps move with true time plus the one-way delay. By the path assumption,
/// neither delay changes by more than the round trip does, so their slopes limit the drift. Unlike
/// the causal limits, these do not grow with the length of the path.
class PathDrift {
 public:
  /// Returns true if `exchange` completes a block.
  bool add_exchange(const Exchange& exchange, const DriftIntegrator& integrator);

  /// Keeps slopes from spanning the current block.
  void handle_step() { has_stepped_ = true; }

  /// Keeps the step to a detour, which bends the series in up to three blocks, out of the noise.
  void handle_detour() { first_noise_block_ = block_count_ + 4; }

  /// Returns limits on the drift at the integrator's counter value, once there are any.
  [[nodiscard]] std::optional<DriftInterval> get_drift(const DriftIntegrator& integrator) const;

  /// Returns how far the minimum of a recent block was below that of both adjacent blocks. Steps
  /// and ramps of the delay add nothing to it.
  [[nodiscard]] double get_outlier_depth_ns() const { return outlier_depth_ns_; }
  void set_outlier_depth_ns(double depth_ns) { outlier_depth_ns_ = depth_ns; }

  /// Returns the outlier depth without congestion that has ended, which the last minute's block
  /// minima no longer show.
  [[nodiscard]] double get_current_outlier_depth_ns() const {
    if (block_count_ < bound::kNoiseBlockCount) {
      return outlier_depth_ns_;
    }
    return std::min(outlier_depth_ns_,
                    2 * std::max(minima_.forward_noise_ns, minima_.reverse_noise_ns));
  }

  /// Returns how much delay the queues can move between directions at a constant round trip. That
  /// takes a queue in each direction, so the quieter one limits it.
  [[nodiscard]] double get_two_way_noise_ns() const;

  [[nodiscard]] bool has_quiet_direction() const {
    return get_two_way_noise_ns() <= bound::kMaxQuietNoiseNs;
  }

  [[nodiscard]] std::size_t get_block_count() const { return block_count_; }

 private:
  /// A server timestamp minus the counter, relative to those of the route's first exchange.
  struct Point {
    double seconds = 0;
    double offset_ns = 0;
  };

  /// The same quantile of both directions' delays in one block.
  struct Quantile {
    Point forward;
    Point reverse;
    double round_trip_ns = 0;
    double root_distance_ns = 0;
  };

  /// One quantile of the latest blocks.
  struct Series {
    /// A ring buffer, indexed by block number.
    std::array<Quantile, bound::kMaxSlopeBlockCount + 1> blocks;
    /// Mean absolute second difference of each direction's offsets.
    double forward_noise_ns = 0;
    double reverse_noise_ns = 0;
  };

  [[nodiscard]] const Quantile& get_block(const Series& series, std::size_t age) const {
    return series.blocks[(block_count_ - 1 - age) % series.blocks.size()];
  }

  [[nodiscard]] Quantile get_quantile(std::size_t rank) const;
  [[nodiscard]] DriftInterval extend_series(Series& series, const Quantile& latest,
                                            const DriftIntegrator& integrator) const;
  /// Returns the change of the offset from the block of `age` + 1 to the next, less the likely
  /// drift.
  [[nodiscard]] double get_change_ns(const Series& series, Point Quantile::*direction,
                                     std::size_t age) const;
  void update_noise(Series& series) const;
  void update_outlier_depth();

  CounterTime origin_counter_;
  Duration origin_offset_{};
  std::size_t sample_count_ = 0;
  std::size_t block_count_ = 0;
  /// Number of whole blocks since the last step.
  std::size_t steady_block_count_ = 0;
  std::size_t first_noise_block_ = 3;
  bool has_stepped_ = false;
  double previous_block_end_seconds_ = 0;
  double block_start_seconds_ = 0;
  double block_root_distance_ns_ = 0;
  /// Removed from the samples of the current block, so that they rank by delay.
  double block_drift_ = 0;
  Interval<double> block_start_offsets_ns_;
  double outlier_depth_ns_ = 0;
  std::optional<DriftInterval> drift_;
  CounterTime drift_counter_;
  /// The current block, relative to its first sample.
  std::array<float, bound::kMaxBlockSize> sample_seconds_{};
  std::array<float, bound::kMaxBlockSize> forward_delays_ns_{};
  std::array<float, bound::kMaxBlockSize> reverse_delays_ns_{};
  /// The minimum is steady on an idle path, and the median in a queue that TCP keeps full.
  Series minima_;
  Series medians_;
};

}  // namespace curlew
