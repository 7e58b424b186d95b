#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <vector>

#include "common/min_max.h"
#include "estimator/point/sample.h"

namespace curlew::point {

/// The lowest-delay exchanges of one path in a period.
struct Block {
  /// The start of the period. It ends where the next block starts.
  double start_s = 0;
  /// The exchange with the lowest round trip: its time, and its midpoint minus the counter.
  double time_s = 0;
  double phase_us = 0;
  /// The variance of the local clock's drift, summed from its start to that time.
  double drift_variance_us2 = 0;
  float round_trip_us = static_cast<float>(kInfinity);
  /// The lowest one-way delays within seconds of that exchange, measured with the local clock.
  std::array<double, 2> delays_us{kInfinity, kInfinity};
  std::array<float, 2> jitters_us{};

  [[nodiscard]] bool is_empty() const { return round_trip_us == kInfinity; }

  /// Returns true time minus the local clock, if the two delays are equal.
  [[nodiscard]] double get_offset_us() const {
    return (delays_us[kForward] - delays_us[kReverse]) / 2;
  }

  void add_sample(const Sample& sample) {
    const auto [forward_us, reverse_us] = sample.delays_us;
    start_s = is_empty() ? sample.time_s : start_s;
    delays_us = {select_min(delays_us[kForward], forward_us),
                 select_min(delays_us[kReverse], reverse_us)};
    if (forward_us + reverse_us < round_trip_us) {
      round_trip_us = static_cast<float>(forward_us + reverse_us);
      time_s = sample.time_s;
      phase_us = sample.phase_us + (forward_us - reverse_us) / 2;
    }
  }

  /// Applies an advance of the local clock.
  void shift_delays(double advance_us) {
    delays_us[kForward] -= advance_us;
    delays_us[kReverse] += advance_us;
  }
};

void visit_fields(MaybeConst<Block> auto& block, auto& visitor) {
  visitor(block.start_s, block.time_s, block.phase_us, block.drift_variance_us2,
          block.round_trip_us, block.delays_us[kForward], block.delays_us[kReverse],
          block.jitters_us[kForward], block.jitters_us[kReverse]);
}

/// One path's blocks back to 24 hours. Their periods grow with their age, so there are about 25.
class ExchangeStore {
 public:
  static constexpr std::size_t kMaxBlockCount = 64;
  /// The lowest round trips of one route agree within this.
  static constexpr double kRouteToleranceUs = 8;

  /// `block` is not empty, and later than the stored ones.
  void add_block(const Block& block);

  /// Returns the lowest round trip of the exchanges since `start_s`.
  [[nodiscard]] double find_min_round_trip_us(double start_s = -kInfinity) const;

  /// Removes the blocks well below `round_trip_us`, if `is_refuted` or if the path had that round
  /// trip before them.
  void discard_shortcut(double round_trip_us, bool is_refuted);

  /// Returns the blocks, oldest first.
  [[nodiscard]] std::span<const Block> get_blocks() const { return blocks_; }

  friend void visit_fields(MaybeConst<ExchangeStore> auto& store, auto& visitor) {
    visitor(store.blocks_);
  }

 private:
  std::vector<Block> blocks_;
};

}  // namespace curlew::point
