#include "estimator/point/delay_level.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "common/min_max.h"

namespace curlew::point {
namespace {

/// The spread of the three lowest blocks needs this many.
constexpr std::size_t kSettlingBlockCount = 3;
/// After a step, a spread of this many times the noise is that of a queue, which has no level.
constexpr double kMaxSettledSpreadRatio = 15;

}  // namespace

void DelayLevel::open_block(const DelayStatistics& delays, const Parameters& parameters) {
  if (delays.has_stepped) {
    start_settling();
  }
  block_min_us_ = delays.min_us;
  block_time_s_ = delays.min_time_s;
  if (delays.group_count > 0) {
    const double max_spread_us =
        has_level_ ? parameters.max_spread_ratio * (jitter_us_ + parameters.min_noise_us)
                   : kInfinity;
    jitter_group_count_ += delays.group_count;
    const double gain =
        delays.group_count * select_max(parameters.noise_gain, 1 / jitter_group_count_);
    jitter_us_ +=
        select_min(gain, 1.0) *
        (select_min(delays.spread_sum_us / delays.group_count, max_spread_us) - jitter_us_);
  }
}

double DelayLevel::update_edge(const Parameters& parameters) {
  window_us_[block_count_++ % kWindowBlockCount] = std::exchange(block_min_us_, kInfinity);
  const std::size_t size = select_min(block_count_, kWindowBlockCount);
  LowestValues lowest;
  for (const double delay_us : std::span(window_us_).first(size)) {
    lowest.add_value(delay_us);
  }
  // The lowest of fewer blocks are further apart.
  const double filled_share = static_cast<double>(size) / kWindowBlockCount;
  const double spread_us = (lowest.third - lowest.first) * filled_share;
  if (size >= kSettlingBlockCount && !has_level_) {
    noise_us_ = lowest.third - lowest.first;
  } else if (size >= kSettlingBlockCount) {
    const double max_spread_us =
        parameters.max_spread_ratio * (noise_us_ + parameters.min_noise_us);
    noise_us_ += (spread_us > noise_us_ ? parameters.noise_rise_gain : parameters.noise_gain) *
                 (select_min(spread_us, max_spread_us) - noise_us_);
  }
  if (size == kWindowBlockCount) {
    const double max_noise_us = spread_us + parameters.min_noise_us;
    noise_us_ = select_min(noise_us_, max_noise_us);
    jitter_us_ = select_min(jitter_us_, parameters.max_spread_ratio * max_noise_us);
  }
  edge_us_ = lowest.first;
  return lowest.third - lowest.first;
}

void DelayLevel::move_level(double shift_us, const Parameters& parameters) {
  has_level_ = true;
  level_us_ += shift_us;
  level_variance_us2_ = square(noise_us_ + parameters.min_noise_us);
  raised_block_count_ = 0;
}

void DelayLevel::close_block(double round_trip_excess_us, const Parameters& parameters) {
  const double block_excess_us = get_block_excess_us();
  const double spread_us = update_edge(parameters);
  const double noise_us = noise_us_ + parameters.min_noise_us;
  if (!has_level_ || is_settling_) {
    if (block_count_ >= kSettlingBlockCount && spread_us < kMaxSettledSpreadRatio * noise_us) {
      is_settling_ = false;
      if (!has_level_ || std::abs(get_edge_excess_us()) > parameters.residual_scale * noise_us) {
        adopt_edge(parameters);
      }
    }
    return;
  }
  const double fall_us = select_max(block_excess_us, round_trip_excess_us);
  const double rise_us = select_min(get_edge_excess_us(), round_trip_excess_us);
  raised_block_count_ =
      rise_us > parameters.outlier_factor * noise_us ? raised_block_count_ + 1 : 0;
  if (fall_us < -parameters.residual_scale * noise_us) {
    move_level(fall_us, parameters);
  } else if (static_cast<double>(raised_block_count_) > parameters.rise_block_count) {
    move_level(rise_us, parameters);
  } else {
    // The gain falls to zero, or the levels and the clock would drift away together.
    const double closeness =
        1 / square(1 + square(block_excess_us / (parameters.residual_scale * noise_us)));
    const double gain = closeness * level_variance_us2_ / (level_variance_us2_ + square(noise_us));
    level_us_ += gain * block_excess_us;
    level_variance_us2_ *= 1 - gain;
  }
}

}  // namespace curlew::point
