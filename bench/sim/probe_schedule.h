#pragma once

#include <cstddef>

#include "bench/sim/random.h"
#include "bench/sim/scenario.h"

namespace curlew::sim {

/// The times of one host's scored probes: one in each probe interval from the end of the warmup.
class ProbeSchedule {
 public:
  ProbeSchedule(const Scenario& scenario, std::size_t host_index)
      : scenario_(&scenario),
        random_(scenario.seed, RandomStream::kProbe, host_index),
        interval_start_(scenario.warmup) {}

  /// Returns increasing times, then kNever once the scenario has ended.
  ScenarioTime draw_next_time() {
    const ScenarioTime time = interval_start_ + random_.draw_duration(scenario_->probe_interval);
    interval_start_ += scenario_->probe_interval;
    return time < scenario_->duration ? time : kNever;
  }

 private:
  const Scenario* scenario_;
  Random random_;
  ScenarioTime interval_start_;
};

}  // namespace curlew::sim
