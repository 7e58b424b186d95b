#include "bench/compare/host_frame.h"

#include "common/system_clock.h"

namespace curlew {

UnixTime measure_realtime_origin(const RunClock& clock) {
  // The narrowest of a few brackets has no preemption in it.
  constexpr int kAttemptCount = 3;
  UnixTime origin;
  Duration min_width = Duration::max();
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const sim::ScenarioTime before = clock.read_time();
    const UnixTime system_time = read_system_clock();
    if (const Duration width = clock.read_time() - before; width < min_width) {
      min_width = width;
      origin = system_time - (before + width / 2);
    }
  }
  return origin;
}

BootCounter build_continuous_counter(sim::Scenario scenario, std::size_t host_index,
                                     sim::ScenarioTime start_time) {
  std::erase_if(scenario.events, [](const sim::Event& event) {
    return !event.has_kind<sim::TemperatureStep, sim::FrequencyStep>();
  });
  return BootCounter::build_counters(scenario, host_index, start_time).front();
}

HostFrame::HostFrame(BootCounter counter, const RunClock& run_clock, MachineClock machine_clock)
    : counter_(std::move(counter)),
      run_clock_(run_clock),
      machine_clock_(machine_clock),
      initial_origin_(measure_realtime_origin(run_clock)) {}

UnixTime HostFrame::get_true_time(sim::ScenarioTime time) const {
  const sim::ScenarioTime start_time = counter_.get_start_time();
  const Duration phase(counter_.get_ticks(time) - counter_.get_ticks(start_time));
  const UnixTime origin = machine_clock_ == MachineClock::kRealtime
                              ? measure_realtime_origin(run_clock_)
                              : initial_origin_;
  return origin + time - (phase - (time - start_time));
}

Rate HostFrame::get_true_rate(sim::ScenarioTime time) const {
  const double ppb = counter_.get_rate(time).ppb;
  return {ppb / (1 - ppb * 1e-9)};
}

}  // namespace curlew
