#include "estimator/quiet/quiet_path.h"

#include <span>

namespace curlew::quiet {

namespace {

constexpr std::size_t kRunBlockCount = 4;
/// Blocks that are more than eight blocks apart are in no run.
constexpr double kMaxGapS = 68;
/// These span about 2 minutes, and the best span for a slope is 77 s with the default settings.
constexpr std::size_t kMaxPositionCount = 12;

/// As shares of the margin: 50 and 150 us by default.
constexpr double kMaxResidualShare = 1.0 / 6;
constexpr double kMaxLagShare = 0.5;

/// A block's lowest delay is defined only at the true slope. Soon after a start, the estimated one
/// can be that of a ramp, which makes the ramp's direction look quiet and the other one noisy.
bool is_slope_known(const SlopeLimits& slopes) {
  constexpr double kMaxErrorPpm = 22;
  constexpr double kRunDurationS = 32;
  return (slopes.limits_ppm[kForward] + slopes.limits_ppm[kReverse]) / 2 <=
         kMaxErrorPpm + slopes.max_curvature_ppm_per_s * kRunDurationS;
}

bool has_quiet_direction(const Block& block, std::size_t direction) {
  return ((block.quiet_mask >> direction) & 1U) != 0;
}

}  // namespace

void TrackedEnd::add_block(const Block& previous, const Block& block, std::size_t end,
                           double max_lag_us) {
  Pair movements_us{-kNoLimit, -kNoLimit};
  for (const std::size_t direction : kDirections) {
    if (has_quiet_direction(block, direction)) {
      const double change_us = block.delays_us[direction] - previous.delays_us[direction];
      movements_us[direction] = (direction == end ? change_us : -change_us) - lags_us[direction];
    }
  }
  const double movement_us =
      block.quiet_mask != 0 ? std::ranges::max(movements_us) : block.holdovers_us[end];
  limit_us += movement_us;
  for (const std::size_t direction : kDirections) {
    lags_us[direction] = has_quiet_direction(block, direction)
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

bool QuietPath::is_quiet(std::size_t direction, double slope_ppm, double margin_us) const {
  if (blocks_.size() < kRunBlockCount) {
    return false;
  }
  // The fit is over the blocks' indexes. One over their times would absorb a step during a gap.
  constexpr std::array<double, kRunBlockCount> kCenteredIndexes{-1.5, -0.5, 0.5, 1.5};
  constexpr double kIndexSquareSum = 5;
  std::array<double, kRunBlockCount> delays_us{};
  double mean_us = 0;
  double trend_us = 0;
  for (std::size_t index = 1; index < kRunBlockCount; ++index) {
    if (blocks_[index].time_s - blocks_[index - 1].time_s > kMaxGapS) {
      return false;
    }
    delays_us[index] =
        blocks_[index].delays_us[direction] - blocks_[0].delays_us[direction] -
        kDirectionSigns[direction] * slope_ppm * (blocks_[index].time_s - blocks_[0].time_s);
    mean_us += delays_us[index] / kRunBlockCount;
    trend_us += delays_us[index] * kCenteredIndexes[index] / kIndexSquareSum;
  }
  for (std::size_t index = 0; index < kRunBlockCount; ++index) {
    if (std::abs(delays_us[index] - mean_us - trend_us * kCenteredIndexes[index]) >
        kMaxResidualShare * margin_us) {
      return false;
    }
  }
  return true;
}

void QuietPath::add_block(Block block, double slope_ppm, const SlopeLimits& slopes,
                          double margin_us) {
  block.quiet_mask = 0;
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
  std::uint8_t quiet_mask = 0;
  for (const std::size_t direction : kDirections) {
    if (is_slope_known(slopes) && is_quiet(direction, slope_ppm, margin_us)) {
      quiet_mask |= static_cast<std::uint8_t>(1U << direction);
    }
  }
  for (Block& covered : std::span(blocks_).subspan(1)) {
    covered.quiet_mask |= quiet_mask;
  }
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
