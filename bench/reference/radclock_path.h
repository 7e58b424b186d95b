#pragma once

#include <optional>
#include <span>
#include <vector>

#include "bench/reference/linear_clock.h"

namespace curlew::reference {

/// RADclock's rate and offset algorithms for one server.
class RadclockPath {
 public:
  void add_sample(const Sample& sample);

  /// Unset before the first sample.
  [[nodiscard]] const std::optional<Solution>& get_solution() const { return solution_; }

  /// The server with the lowest penalty is preferred. Infinite before the first sample.
  [[nodiscard]] double compute_penalty_ns(CounterTime now) const;

  /// During warm-up, sanity checks are off.
  [[nodiscard]] bool is_warming_up() const;

 private:
  /// The drift between two samples, with the error that their queueing allows.
  struct DriftEstimate {
    double drift = 0;
    double error = kMaxDrift;
  };

  void process_sample(const Sample& sample);
  void update_min_round_trip();
  void update_warm_up_drift();
  void update_baseline_drift();
  void update_local_drift();
  void update_offset();

  [[nodiscard]] Duration get_run_time() const { return history_.back().counter - start_counter_; }
  [[nodiscard]] double get_point_error_ns(const Sample& sample) const;
  /// Returns the samples whose age, relative to the newest, is from `min_age` to `max_age`.
  [[nodiscard]] std::span<const Sample> get_window(Duration min_age, Duration max_age) const;
  [[nodiscard]] DriftEstimate estimate_drift(const Sample& first, const Sample& last) const;

  /// The lowest-delay sample since the last processed one.
  std::optional<Sample> pending_sample_;
  CounterTime next_update_counter_;
  CounterTime start_counter_;
  /// In strictly increasing counter order.
  std::vector<Sample> history_;
  double min_round_trip_ns_ = 0;
  double last_shift_ns_ = 0;
  CounterTime last_shift_counter_;
  /// The older of the two samples that give the baseline rate.
  Sample start_sample_;
  /// RADclock's phat and plocal.
  DriftEstimate baseline_;
  std::optional<double> local_drift_;
  std::optional<Solution> solution_;
};

}  // namespace curlew::reference
