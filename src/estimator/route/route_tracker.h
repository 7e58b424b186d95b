#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <optional>

#include "estimator/exchange.h"

namespace curlew {

/// A step of the lower edge of one direction's delay.
struct RouteStep {
  /// counter_send of the first exchange that is known to have taken the new route.
  CounterTime start;
  /// Exchanges from that one to the latest, inclusive; at most StepDetector::kMaxRunLength.
  std::size_t exchange_count = 0;
  /// Approximate, and positive if the new route is longer. A server's step looks the same.
  Duration size{};
};

struct RouteChange {
  std::optional<RouteStep> forward;
  std::optional<RouteStep> reverse;
};

/// Finds steps in the lower edge of a series of one-way delays.
class StepDetector {
 public:
  static constexpr std::size_t kMaxRunLength = 32;

  /// `change_us` is the delay minus the previous one, and `drift_us` limits the part of it that an
  /// error of the rate explains.
  [[nodiscard]] std::optional<RouteStep> add_delay(CounterTime counter, double change_us,
                                                   double drift_us);

 private:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  void extend_edge(double delay_us);
  [[nodiscard]] std::optional<RouteStep> evaluate_run(double edge_us, double threshold_us);
  [[nodiscard]] RouteStep start_route(CounterTime start, std::size_t exchange_count,
                                      double old_edge_us, double new_edge_us);

  /// All delays have one arbitrary origin.
  double delay_us_ = 0;
  /// The edge is the lowest delay of the current block and the previous one.
  double block_min_us_ = kUnknown;
  double previous_block_min_us_ = kUnknown;
  std::size_t block_size_ = 0;
  /// Mean change of the minimum from one block to the next.
  double edge_variation_us_ = 0;
  /// The latest consecutive delays that are well above the edge.
  std::size_t run_length_ = 0;
  std::array<CounterTime, kMaxRunLength> run_counters_{};
  std::array<float, kMaxRunLength> run_excesses_us_{};
};

/// Splits one path's exchanges into routes. It reads counter intervals and a rate, and never an
/// estimate of the time. Detection is statistical: a step can be late, missed or false.
class RouteTracker {
 public:
  /// `rate` is the counter's likely rate, and `rate_error` its uncertainty.
  [[nodiscard]] RouteChange add_exchange(const Exchange& exchange, Rate rate, Rate rate_error);

 private:
  std::optional<Exchange> previous_;
  StepDetector forward_;
  StepDetector reverse_;
};

}  // namespace curlew
