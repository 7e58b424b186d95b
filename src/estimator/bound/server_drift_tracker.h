#pragma once

#include <array>
#include <cstddef>
#include <optional>

#include "estimator/bound/drift_integrator.h"

namespace curlew {

/// Limits the drift of one server against the counter, from that server's exchanges alone. The
/// limits only decide what counts as a shift. Of `integrator`, each method reads only the
/// oscillator's envelope.
class ServerDriftTracker {
 public:
  /// One exchange.
  struct Sample {
    CounterTime counter;
    TimeInterval limits;
    /// The part of the width of `limits` that is assumed to stay in its direction.
    Duration constant_width{};
  };

  ServerDriftTracker() = default;
  /// `drift` holds at `counter`.
  ServerDriftTracker(CounterTime counter, const DriftInterval& drift)
      : counter_(counter), proved_drift_(drift), drift_(drift) {}

  /// Returns the limits at `counter`.
  [[nodiscard]] DriftInterval get_drift(CounterTime counter,
                                        const DriftIntegrator& integrator) const;

  /// Returns limits on the server's time from `start` to `end`, which is not earlier.
  [[nodiscard]] Interval<Duration> get_elapsed(CounterTime start, CounterTime end,
                                               const DriftIntegrator& integrator) const;

  void add_sample(const Sample& sample, const DriftIntegrator& integrator);

  /// Keeps the limits, but measures no slope from an earlier sample to a later one.
  void discard_samples() { sample_count_ = 0; }

  /// Discards the samples. `repeat_count` earlier shifts in a row had the same direction.
  void handle_shift(CounterTime counter, int repeat_count, const DriftIntegrator& integrator);

 private:
  static constexpr std::size_t kMaxSampleCount = 12;

  /// Narrows the limits by the slopes from the other samples to the newest one.
  void measure_drift(const DriftIntegrator& integrator);

  CounterTime counter_;
  /// At `counter_`, and unset before the first slope. They hold for an honest server on any route.
  std::optional<DriftInterval> proved_drift_;
  /// Inside `proved_drift_`. They hold while the route is constant between shifts.
  std::optional<DriftInterval> drift_;
  /// The value of `drift_` at the last shift.
  DriftInterval shift_drift_;
  CounterTime shift_counter_;
  /// The narrowest sample of each block of time, oldest first.
  std::array<Sample, kMaxSampleCount> samples_{};
  std::size_t sample_count_ = 0;
  CounterTime block_end_;
};

}  // namespace curlew
