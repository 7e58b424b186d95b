#pragma once

#include <optional>
#include <vector>

#include "common/field_codec.h"
#include "estimator/quiet/offset_limits.h"

namespace curlew::quiet {

/// One path's exchanges of one block, projected to the block's middle.
struct Block {
  double time_s = 0;
  /// The estimated slope, which the projection uses.
  double slope_ppm = 0;
  /// The lowest apparent delay of each direction: the real one plus or minus the offset.
  Pair delays_us{};
  /// From the proved bound, which holds even if this server lies.
  Pair proofs_us = kUnlimited;
  /// From this server alone. They hold even if the proved bound rested on a wrong setting.
  Pair own_proofs_us = kUnlimited;
  /// How far the slope's limits let each end move since the previous block.
  Pair holdovers_us = kUnlimited;
  /// Bit i is set if direction i was quiet since the previous block at every possible offset, and
  /// is not known to ramp.
  std::uint8_t quiet_mask = 0;
  /// Likewise, if it was quiet at any possible offset, or shows a step of the server.
  std::uint8_t possibly_quiet_mask = 0;
};

/// One end of a path's interval. Its limit is the largest sum of apparent movements over all
/// sequences of possibly quiet directions, counted from the proof that makes it lowest. Holdover is
/// one more choice in a step in which no direction is certainly quiet.
struct TrackedEnd {
  double limit_us = kNoLimit;
  /// How far inside the limit the sequences are that end in each direction.
  Pair lags_us{};
  /// How much wider the server's own proof was than the one that the limit rests on.
  double own_excess_us = 0;

  void add_block(const Block& previous, const Block& block, std::size_t end, double max_lag_us);
  void add_proof(const Block& block, std::size_t end);
};

/// The limits that one path gives under the assumption of docs/reference/detours.md.
class QuietPath {
 public:
  /// `block` is later than the previous one. Its last three fields are unset. `slopes` are the
  /// current limits. The server's largest error is `error_fall_us` below that of the previous
  /// block.
  void add_block(Block block, const SlopeLimits& slopes, double error_fall_us, double margin_us);

  /// Returns the limit at `time_s`, without the margin and the server's error.
  [[nodiscard]] double get_limit_us(std::size_t end, double time_s,
                                    const SlopeLimits& slopes) const;
  /// Returns the limits on the slope if no period's real movement exceeds `allowance_us`.
  [[nodiscard]] SlopeLimits measure_slopes(double allowance_us,
                                           double max_curvature_ppm_per_s) const;

  /// Starts a second pair of limits from the next proofs.
  void start_successor();
  /// Replaces the limits with that pair, which rests on no older proof.
  void promote_successor();

  /// Makes the limits rest on the server's own proofs too, and widens those by `margins_us`.
  void require_own_proofs(const Pair& margins_us);
  /// Discards the proofs of the blocks from `time_s` on, and every limit that may rest on them.
  void discard_proofs(double time_s);

  /// Brings the limits up to date. Call it after a restore and after the two methods above.
  void replay_blocks(double margin_us);
  [[nodiscard]] bool is_valid() const;

  friend void visit_tagged_fields(MaybeConst<QuietPath> auto& path, auto&& visitor) {
    visitor(1, path.blocks_);
    visitor(2, path.first_ends_);
    visitor(3, path.positions_);
    visitor(4, path.slopes_);
  }

 private:
  struct Ends {
    std::array<TrackedEnd, 2> current;
    std::array<TrackedEnd, 2> successor;
    /// These get no proofs, so their change limits the offset's.
    std::array<TrackedEnd, 2> relative{{{.limit_us = 0}, {.limit_us = 0}}};

    void add_block(const Block& previous, const Block& block, double margin_us);
    void add_proofs(const Block& block);

    friend void visit_fields(MaybeConst<Ends> auto& ends, auto& visitor) {
      for (auto* pair : {&ends.current, &ends.successor, &ends.relative}) {
        for (auto& end : *pair) {
          visitor(end.limit_us, end.lags_us[kForward], end.lags_us[kReverse], end.own_excess_us);
        }
      }
    }
  };

  /// The lowest value of any sequence in Ends::relative.
  struct Position {
    double time_s = 0;
    Pair values_us{};

    friend void visit_fields(MaybeConst<Position> auto& position, auto& visitor) {
      visitor(position.time_s, position.values_us[kForward], position.values_us[kReverse]);
    }
  };

  /// The last four. A later block can still show that a direction was quiet between them.
  std::vector<Block> blocks_;
  /// At the first of them, before its proofs.
  Ends first_ends_;
  Ends last_ends_;
  /// Of earlier blocks, oldest first.
  std::vector<Position> positions_;
  /// As of the last block.
  SlopeLimits slopes_;
};

void visit_fields(MaybeConst<Block> auto& block, auto& visitor) {
  visitor(block.time_s, block.slope_ppm, block.quiet_mask, block.possibly_quiet_mask);
  for (const std::size_t index : kDirections) {
    visitor(block.delays_us[index], block.proofs_us[index], block.own_proofs_us[index],
            block.holdovers_us[index]);
  }
}

void visit_fields(MaybeConst<SlopeLimits> auto& slopes, auto& visitor) {
  visitor(slopes.time_s, slopes.limits_ppm[kForward], slopes.limits_ppm[kReverse],
          slopes.max_curvature_ppm_per_s);
}

}  // namespace curlew::quiet
