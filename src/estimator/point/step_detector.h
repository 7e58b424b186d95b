#pragma once

#include <array>
#include <cstddef>

#include "estimator/point/sample.h"

namespace curlew::point {

/// Finds steps of the lowest delay in a series of one-way delays. Detection is statistical: a step
/// can be late, missed or false, and a step of the server's time looks the same.
class StepDetector {
 public:
  StepDetector() = default;
  /// Continues a series whose lowest delays were about `min_us`, with a spread of `variation_us`.
  StepDetector(double min_us, double variation_us) : variation_us_(variation_us) {
    start_route(min_us);
  }

  /// Returns whether `delay_us` completes the evidence for a step. `drift_us` limits the part of
  /// its change that an error of the clock's rate explains.
  [[nodiscard]] bool add_delay(double delay_us, double drift_us);

  /// Applies a correction of the clock to the earlier delays.
  void shift_delays(double shift_us) {
    group_min_us_ += shift_us;
    previous_group_min_us_ += shift_us;
  }

 private:
  static constexpr std::size_t kMaxRunLength = 32;

  void extend_minimum(double delay_us);
  [[nodiscard]] bool evaluate_run(double min_us, double threshold_us);
  void start_route(double min_us);

  /// The route's minimum is the lowest delay of the current group of delays and the previous one.
  double group_min_us_ = kInfinity;
  double previous_group_min_us_ = kInfinity;
  std::size_t group_size_ = 0;
  /// Mean change of the minimum from one group to the next.
  double variation_us_ = 0;
  /// The latest consecutive delays that are well above the minimum.
  std::size_t run_length_ = 0;
  std::array<float, kMaxRunLength> run_excesses_us_{};
};

}  // namespace curlew::point
