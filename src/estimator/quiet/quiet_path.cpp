#include "estimator/quiet/quiet_path.h"

#include <functional>
#include <numeric>
#include <span>

namespace curlew::quiet {

namespace {

constexpr std::size_t kRunBlockCount = 4;
/// Blocks that are more than eight blocks apart are in no run.
constexpr double kMaxGapS = 68;
/// A run of adjacent blocks spans 24 s, and any other at least 32 s.
constexpr double kMaxAdjacentSpanS = 28;
/// These span about 2 minutes, and the best span for a slope is 77 s with the default settings.
constexpr std::size_t kMaxPositionCount = 12;

/// As shares of the margin: 50 and 150 us by default.
constexpr double kMaxResidualShare = 1.0 / 6;
constexpr double kMaxLagShare = 0.5;
/// A smaller step of a server leaves a direction quiet.
constexpr double kMinServerStepShare = 1.0 / 3;
/// A residual within 3.3 us of the threshold may count as quiet or not. That covers the default
/// envelope's curvature over adjacent blocks.
constexpr double kToleranceShare = 1.0 / 90;

/// Returns how far the blocks' estimated slopes can have moved a residual. Soon after a start, the
/// estimate can be that of a ramp, which changes a block's lowest delay. Returns 0 if each estimate
/// is within about 25 ppm of both limits; the assumption covers the remaining error.
double find_projection_error_us(std::span<const Block> run, const SlopeLimits& slopes) {
  constexpr double kKnownSlopeErrorPpm = 22;
  constexpr double kRunDurationS = 32;
  /// Half a block, times the largest sum of a residual's absolute weights.
  constexpr double kErrorUsPerPpm = 4 * 1.4;
  double error_ppm = 0;
  for (const Block& block : run) {
    error_ppm = std::max({error_ppm, slopes.limits_ppm[kForward] - block.slope_ppm,
                          slopes.limits_ppm[kReverse] + block.slope_ppm});
  }
  return error_ppm <= kKnownSlopeErrorPpm + slopes.max_curvature_ppm_per_s * kRunDurationS
             ? 0
             : kErrorUsPerPpm * error_ppm;
}

bool has_direction(std::uint8_t mask, std::size_t direction) {
  return ((mask >> direction) & 1U) != 0;
}

/// Returns the residual at `index` of the least-squares line through a value of each block of a
/// run. The fit is over the blocks' indexes. One over their times would absorb a step during a gap.
double compute_residual(std::span<const Block> run, std::size_t index, const auto& get_value) {
  constexpr std::array<double, kRunBlockCount> kCenteredIndexes{-1.5, -0.5, 0.5, 1.5};
  constexpr double kIndexSquareSum = 5;
  double residual = 0;
  for (std::size_t other = 0; other < kRunBlockCount; ++other) {
    residual += (get_value(run[index]) - get_value(run[other])) *
                (1.0 / kRunBlockCount +
                 kCenteredIndexes[index] * kCenteredIndexes[other] / kIndexSquareSum);
  }
  return residual;
}

struct ResidualRange {
  double min_us = 0;
  double max_us = 0;
};

/// Returns the range of the largest absolute residual of a direction's real delays, over all
/// offsets that `slopes` permit. The slope matters only if the blocks are unevenly spaced.
ResidualRange find_residual_range(std::span<const Block> run, std::size_t direction,
                                  const SlopeLimits& slopes) {
  const double projection_error_us = find_projection_error_us(run, slopes);
  ResidualRange range;
  for (std::size_t index = 0; index < kRunBlockCount; ++index) {
    // A parabola around the nearer inner block is the worst case of the curvature.
    const double vertex_s = run[std::clamp<std::size_t>(index, 1, 2)].time_s;
    const double max_slope_ppm = slopes.get_limit_ppm(direction, vertex_s);
    const double min_slope_ppm = -slopes.get_limit_ppm(1 - direction, vertex_s);
    const double residual_us = std::abs(compute_residual(run, index, [&](const Block& block) {
      return block.delays_us[direction] -
             std::midpoint(min_slope_ppm, max_slope_ppm) * (block.time_s - vertex_s);
    }));
    const double slope_error_us = (max_slope_ppm - min_slope_ppm) / 2 *
                                  compute_residual(run, index, std::mem_fn(&Block::time_s));
    const double curvature_error_us = compute_residual(run, index, [&](const Block& block) {
      return slopes.max_curvature_ppm_per_s * std::pow(block.time_s - vertex_s, 2) / 2;
    });
    const double error_us =
        std::abs(slope_error_us) + std::abs(curvature_error_us) + projection_error_us;
    range.min_us = std::max(range.min_us, residual_us - error_us);
    range.max_us = std::max(range.max_us, residual_us + error_us);
  }
  return range;
}

/// Whether the direction has changed by more than any drift that the slope's limits permit, so that
/// its real delay is known to ramp.
bool has_proved_ramp(std::span<const Block> run, std::size_t direction) {
  Pair max_drifts_us{};
  for (const Block& block : run.subspan(1)) {
    for (const std::size_t end : kDirections) {
      max_drifts_us[end] += block.holdovers_us[end];
    }
  }
  const double change_us = run.back().delays_us[direction] - run.front().delays_us[direction];
  return change_us > max_drifts_us[direction] || -change_us > max_drifts_us[1 - direction];
}

/// A server that steps back while its error falls by `error_fall_us` undoes a drift that the limits
/// have followed. This makes them follow the step too. One direction's lowest delay shows it a
/// block before the other's.
void mark_server_step(std::span<Block> blocks, double error_fall_us, double margin_us) {
  const double min_step_us = kMinServerStepShare * margin_us;
  if (blocks.size() < 3 || error_fall_us < min_step_us) [[likely]] {
    return;
  }
  Block& block = blocks.back();
  const auto get_change_us = [&](const Block& earlier, std::size_t direction) {
    return block.delays_us[direction] - earlier.delays_us[direction] -
           kDirectionSigns[direction] * block.slope_ppm * (block.time_s - earlier.time_s);
  };
  for (const std::size_t direction : kDirections) {
    const double rise_us = get_change_us(blocks.end()[-2], direction);
    if (rise_us > min_step_us && rise_us < error_fall_us + min_step_us &&
        -get_change_us(blocks.end()[-3], 1 - direction) > rise_us / 2) {
      block.possibly_quiet_mask |= static_cast<std::uint8_t>(1U << direction);
    }
  }
}

/// Marks the directions that are quiet in the last four `blocks`.
void mark_quiet_directions(std::span<Block> blocks, const SlopeLimits& slopes, double margin_us) {
  const auto has_gap = [](const Block& previous, const Block& block) {
    return block.time_s - previous.time_s > kMaxGapS;
  };
  if (blocks.size() < kRunBlockCount ||
      std::ranges::adjacent_find(blocks, has_gap) != blocks.end()) {
    return;
  }
  const bool are_adjacent = blocks.back().time_s - blocks.front().time_s <= kMaxAdjacentSpanS;
  // The offset is less certain over a longer run, so the assumption counts larger residuals there.
  const double max_residual_us = (are_adjacent ? 1 : 2) * kMaxResidualShare * margin_us;
  const double tolerance_us = kToleranceShare * margin_us;
  for (const std::size_t direction : kDirections) {
    const ResidualRange range = find_residual_range(blocks, direction, slopes);
    const bool is_quiet = range.max_us <= max_residual_us + tolerance_us;
    const auto bit = static_cast<std::uint8_t>(1U << direction);
    const bool is_ramp = has_proved_ramp(blocks, direction);
    for (Block& block : blocks.subspan(1)) {
      if (is_quiet || range.min_us <= max_residual_us - tolerance_us) {
        block.possibly_quiet_mask |= bit;
      }
      if (is_quiet && !is_ramp) {
        block.quiet_mask |= bit;
      }
    }
  }
}

}  // namespace

void TrackedEnd::add_block(const Block& previous, const Block& block, std::size_t end,
                           double max_lag_us) {
  Pair movements_us{-kNoLimit, -kNoLimit};
  for (const std::size_t direction : kDirections) {
    if (has_direction(block.possibly_quiet_mask, direction)) {
      const double change_us = block.delays_us[direction] - previous.delays_us[direction];
      movements_us[direction] = (direction == end ? change_us : -change_us) - lags_us[direction];
    }
  }
  const double movement_us = std::max(std::ranges::max(movements_us),
                                      block.quiet_mask != 0 ? -kNoLimit : block.holdovers_us[end]);
  limit_us += movement_us;
  for (const std::size_t direction : kDirections) {
    lags_us[direction] = has_direction(block.quiet_mask, direction)
                             ? std::min(movement_us - movements_us[direction], max_lag_us)
                             : 0;
  }
}

void TrackedEnd::add_proof(const Block& block, std::size_t end) {
  if (const double proof_us = block.proofs_us[end]; proof_us < limit_us) {
    *this = {.limit_us = proof_us, .own_excess_us = block.own_proofs_us[end] - proof_us};
  }
}

void QuietPath::Ends::add_block(const Block& previous, const Block& block, double margin_us) {
  for (auto* pair : {&current, &successor, &relative}) {
    for (const std::size_t end : kDirections) {
      (*pair)[end].add_block(previous, block, end, kMaxLagShare * margin_us);
    }
  }
}

void QuietPath::Ends::add_proofs(const Block& block) {
  for (const std::size_t end : kDirections) {
    current[end].add_proof(block, end);
    successor[end].add_proof(block, end);
  }
}

void QuietPath::add_block(Block block, const SlopeLimits& slopes, double error_fall_us,
                          double margin_us) {
  for (const std::size_t end : kDirections) {
    const double previous_time_s = blocks_.empty() ? block.time_s : blocks_.back().time_s;
    block.holdovers_us[end] = std::min(slopes.get_growth_us(end, previous_time_s, block.time_s),
                                       slopes_.get_growth_us(end, previous_time_s, block.time_s));
  }
  slopes_ = slopes;
  if (blocks_.size() == kRunBlockCount) {
    first_ends_.add_proofs(blocks_[0]);
    first_ends_.add_block(blocks_[0], blocks_[1], margin_us);
    blocks_.erase(blocks_.begin());
    if (positions_.size() == kMaxPositionCount) {
      positions_.erase(positions_.begin());
    }
    Position& position = positions_.emplace_back(Position{.time_s = blocks_[0].time_s});
    for (const std::size_t end : kDirections) {
      const TrackedEnd& relative = first_ends_.relative[end];
      position.values_us[end] = relative.limit_us - std::ranges::max(relative.lags_us);
    }
  }
  if (blocks_.empty()) {
    positions_.push_back({.time_s = block.time_s});
  }
  blocks_.push_back(block);
  mark_quiet_directions(blocks_, slopes, margin_us);
  mark_server_step(blocks_, error_fall_us, margin_us);
  replay_blocks(margin_us);
}

void QuietPath::replay_blocks(double margin_us) {
  last_ends_ = first_ends_;
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    if (index > 0) {
      last_ends_.add_block(blocks_[index - 1], blocks_[index], margin_us);
    }
    last_ends_.add_proofs(blocks_[index]);
  }
}

double QuietPath::get_limit_us(std::size_t end, double time_s, const SlopeLimits& slopes) const {
  if (blocks_.empty()) {
    return kNoLimit;
  }
  const double block_time_s = blocks_.back().time_s;
  return last_ends_.current[end].limit_us +
         std::min(slopes.get_growth_us(end, block_time_s, time_s),
                  slopes_.get_growth_us(end, block_time_s, time_s));
}

SlopeLimits QuietPath::measure_slopes(double allowance_us, double max_curvature_ppm_per_s) const {
  SlopeLimits slopes{.time_s = blocks_.empty() ? 0 : blocks_.back().time_s,
                     .max_curvature_ppm_per_s = max_curvature_ppm_per_s};
  for (const Position& position : positions_) {
    const double span_s = slopes.time_s - position.time_s;
    for (std::size_t end = 0; end < kDirections.size() && span_s > 0; ++end) {
      const double movement_us = last_ends_.relative[end].limit_us - position.values_us[end];
      slopes.limits_ppm[end] =
          std::min(slopes.limits_ppm[end],
                   (movement_us + allowance_us) / span_s + max_curvature_ppm_per_s * span_s / 2);
    }
  }
  return slopes;
}

void QuietPath::start_successor() { first_ends_.successor = {}; }

void QuietPath::promote_successor() { first_ends_.current = first_ends_.successor; }

void QuietPath::require_own_proofs(const Pair& margins_us) {
  for (const std::size_t end : kDirections) {
    for (TrackedEnd* tracked : {&first_ends_.current[end], &first_ends_.successor[end]}) {
      tracked->own_excess_us += margins_us[end];
      tracked->limit_us += std::max(tracked->own_excess_us, 0.0);
      tracked->own_excess_us = std::min(tracked->own_excess_us, 0.0);
    }
    for (Block& block : blocks_) {
      block.own_proofs_us[end] += margins_us[end];
      block.proofs_us[end] = std::max(block.proofs_us[end], block.own_proofs_us[end]);
    }
  }
}

void QuietPath::discard_proofs(double time_s) {
  if (!blocks_.empty() && time_s < blocks_.front().time_s) {
    first_ends_.current = first_ends_.successor = {};
  }
  for (Block& block : blocks_) {
    if (block.time_s >= time_s) {
      block.proofs_us = kUnlimited;
    }
  }
}

bool QuietPath::is_valid() const {
  return blocks_.size() <= kRunBlockCount && positions_.size() <= kMaxPositionCount;
}

}  // namespace curlew::quiet
