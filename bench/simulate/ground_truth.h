#pragma once

#include <cstddef>

#include "bench/score/observations.h"
#include "bench/sim/liar_counter.h"
#include "bench/sim/scenario.h"
#include "bench/sim/server_model.h"
#include "client/recorded_time.h"
#include "curlew/reading.h"
#include "host/host_status.h"

namespace curlew {

[[nodiscard]] inline std::optional<ObservedCalibration> observe_calibration(
    const std::optional<CalibrationSummary>& summary, Duration baseline_span = {}) {
  if (!summary) {
    return std::nullopt;
  }
  return ObservedCalibration{summary->sequence, summary->rate, baseline_span};
}

[[nodiscard]] inline std::optional<ProbeEstimate> observe_estimate(const RecordedTime& recorded) {
  if (!recorded.has_estimate()) {
    return std::nullopt;
  }
  ProbeEstimate estimate{UnixTime{Duration{recorded.time_ns}}};
  if (recorded.has_interval()) {
    estimate.wide_interval = {UnixTime{Duration{recorded.earliest_ns}},
                              UnixTime{Duration{recorded.latest_ns}}};
  }
  return estimate;
}

/// Returns what an adaptive liar knows of a `reading` that was taken at `true_time`.
[[nodiscard]] inline sim::BoundOffsets observe_bound(const Reading& reading, UnixTime true_time) {
  if (!reading.has_time()) {
    return {};
  }
  return {UnixTime{Duration{reading.earliest_ns}} - true_time,
          UnixTime{Duration{reading.latest_ns}} - true_time};
}

/// Pairs one host's readings with the true state of the world.
class GroundTruth {
 public:
  GroundTruth(const sim::Scenario& scenario, std::size_t host_index)
      : true_clock_(scenario), liar_counter_(scenario, host_index) {}

  /// `reading` was taken at `time`, when the host's oscillator ran at `true_rate`.
  [[nodiscard]] Probe make_probe(const Reading& reading, sim::ScenarioTime time, Rate true_rate) {
    Probe probe{time, true_clock_.get_time(time), true_rate,
                static_cast<std::uint32_t>(liar_counter_.count_liars(time))};
    if (reading.has_time()) {
      probe.answer = {UnixTime{Duration{reading.time_ns}},
                      UnixTime{Duration{reading.earliest_ns}},
                      UnixTime{Duration{reading.latest_ns}},
                      Rate{reading.rate_ppb},
                      reading.rate_bound_ppb,
                      reading.route_compensated};
    }
    return probe;
  }

 private:
  sim::TrueClock true_clock_;
  sim::LiarCounter liar_counter_;
};

}  // namespace curlew
