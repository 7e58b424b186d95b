#pragma once

#include <chrono>
#include <complex>
#include <cstddef>
#include <optional>
#include <vector>

#include "bench/sim/crystal_noise.h"
#include "bench/sim/event_timeline.h"
#include "bench/sim/random.h"
#include "bench/sim/scenario.h"
#include "common/prefetch.h"

namespace curlew::sim {

/// One host's crystal. The model's frequency is evaluated at whole seconds and interpolated
/// linearly, and the phase is the exact integral of the result. Queries may come in any order, at
/// times from the last discard_history() on; their order does not affect the results.
class Oscillator {
 public:
  Oscillator(const Scenario& scenario, std::size_t host_index);

  /// Returns the nominal nanoseconds counted since scenario time 0.
  Duration get_phase(ScenarioTime time) {
    const Segment& segment = get_segment(time);
    return time + round_to_duration(segment.get_phase_error_ns(time));
  }

  /// As get_phase(), for a time that is not after that of an earlier query. Thread-safe.
  [[nodiscard]] Duration get_history_phase(ScenarioTime time) const {
    const Segment& segment = segments_[(time - start_time_) / kSegmentLength];
    return time + round_to_duration(segment.get_phase_error_ns(time));
  }

  /// Returns the instantaneous frequency error.
  Rate get_rate(ScenarioTime time) { return {get_segment(time).get_frequency_error(time) * 1e9}; }

  /// Returns a time, not before `now`, at which the phase is `phase` or at most 3 ns past it; or
  /// `now` if the phase is further past it.
  ScenarioTime find_time(Duration phase, ScenarioTime now);

  /// Frees the memory for times before `time`.
  void discard_history(ScenarioTime time);

  [[gnu::always_inline]] void prefetch_history() const { prefetch_range(segments_); }

 private:
  static constexpr Duration kSegmentLength = std::chrono::seconds{1};

  struct Segment {
    ScenarioTime start;
    double phase_error_ns;
    /// Dimensionless.
    double frequency_error;
    double frequency_slope_per_ns;
    double end_phase_error_ns;

    [[nodiscard]] double get_frequency_error(ScenarioTime time) const {
      return frequency_error + frequency_slope_per_ns * to_nanoseconds(time - start);
    }
    [[nodiscard]] double get_phase_error_ns(ScenarioTime time) const {
      const double elapsed = to_nanoseconds(time - start);
      return phase_error_ns + elapsed * (frequency_error + 0.5 * frequency_slope_per_ns * elapsed);
    }
  };

  /// A sine that advances by one complex multiplication per segment.
  struct Cycle {
    std::complex<double> celsius;
    std::complex<double> rotation;
  };

  /// The result is valid until the next call.
  const Segment& get_segment(ScenarioTime time) {
    if (static_cast<std::uint64_t>((time - cached_segment_.start).count()) >=
        kSegmentLength.count()) {
      cached_segment_ = find_segment(time);
    }
    return cached_segment_;
  }

  const Segment& find_segment(ScenarioTime time);
  void append_segment();
  void advance_temperature(TimeSpan span);
  void seek_events(ScenarioTime time);
  double draw_frequency_error();

  Segment cached_segment_{.start = -kSegmentLength};
  /// The segments cover [start_time_, end_time_). The state after them is that at end_time_.
  ScenarioTime start_time_{};
  ScenarioTime end_time_{};
  std::vector<Segment> segments_;
  double phase_error_ns_ = 0;
  double frequency_error_ = 0;

  const OscillatorSettings* settings_;
  Random random_;
  /// The initial error plus the random walk so far.
  double base_error_ppm_;
  double drift_ppm_per_day_;
  double temperature_coefficient_ppm_;
  double ambient_step_celsius_ = 0;
  double lagged_step_celsius_ = 0;
  double frequency_step_ppm_ = 0;
  std::vector<Cycle> cycles_;
  EventTimeline timeline_;
  std::optional<CrystalNoise> noise_;
};

}  // namespace curlew::sim
