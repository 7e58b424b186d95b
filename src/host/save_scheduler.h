#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <utility>

#include "common/units.h"

namespace curlew {

/// Decides when to save the calibration, and when a save in progress counts as stalled.
class SaveScheduler {
 public:
  static constexpr Duration kSaveInterval = std::chrono::seconds{10};

  /// `seed` sets the phase, so that hosts that start together do not write together.
  SaveScheduler(std::uint64_t seed, CounterTime now)
      : deadline_(now + kMinSaveSpacing +
                  Duration{seed * kPhaseMultiplier % (kSaveInterval - kMinSaveSpacing).count()}),
        last_start_(now) {}

  /// Returns when the next save is due. A save that is still in progress then has stalled.
  [[nodiscard]] CounterTime get_deadline() const { return deadline_; }
  [[nodiscard]] bool is_saving() const { return is_saving_; }
  /// Whether the latest save to start was due only to request_immediate_save().
  [[nodiscard]] bool is_extra_save() const { return is_extra_save_; }

  /// Starts a new interval at `now`, which may have any value.
  void restart_interval(CounterTime now) {
    last_start_ = now;
    deadline_ = now + kSaveInterval;
  }

  void record_save_start(CounterTime now) {
    restart_interval(now);
    is_saving_ = true;
    is_extra_save_ = std::exchange(is_next_save_extra_, false);
    next_interval_ = std::exchange(interval_after_next_save_, kSaveInterval);
  }

  void record_save_end() {
    is_saving_ = false;
    deadline_ = std::min(deadline_, last_start_ + next_interval_);
  }

  /// Makes the next save due as soon as the spacing and the save in progress permit.
  void request_early_save() {
    next_interval_ = std::min(next_interval_, kMinSaveSpacing);
    if (!is_saving_) {
      deadline_ = std::min(deadline_, last_start_ + kMinSaveSpacing);
    }
  }

  /// Makes an extra save due at once, or after the one in progress. The phase stays as it is.
  void request_immediate_save(CounterTime now) {
    if (is_saving_) {
      next_interval_ = Duration::zero();
    } else if (deadline_ > now) {
      interval_after_next_save_ = std::max(deadline_ - now, kMinSaveSpacing);
      deadline_ = now;
      is_next_save_extra_ = true;
    }
  }

 private:
  /// Limits the disk load of a flapping route.
  static constexpr Duration kMinSaveSpacing = std::chrono::seconds{1};
  /// The golden section of the range of phases, in nanoseconds: consecutive seeds spread evenly.
  static constexpr std::uint64_t kPhaseMultiplier = 5'562'305'899;

  CounterTime deadline_;
  CounterTime last_start_;
  /// From the start of the save in progress to the next one.
  Duration next_interval_ = kSaveInterval;
  Duration interval_after_next_save_ = kSaveInterval;
  bool is_saving_ = false;
  bool is_extra_save_ = false;
  bool is_next_save_extra_ = false;
};

}  // namespace curlew
