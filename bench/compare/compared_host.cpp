#include "bench/compare/compared_host.h"

#include "bench/live/daemon_launch.h"
#include "bench/process/scratch_directory.h"
#include "client/recorded_span.h"

namespace curlew {

Result<> ComparedHost::start_host() {
  CURLEW_RETURN_IF_ERROR(recreate_directory(environment.get_state_directory()));
  CURLEW_RETURN_IF_ERROR(recreate_directory(environment.runtime_directory));
  CURLEW_RETURN_IF_ERROR(start_daemon());
  signal_daemon_condition();
  return {};
}

Result<> ComparedHost::apply_fault(const sim::HostFault& /*fault*/,
                                   const sim::HostCondition& /*previous*/) {
  signal_daemon_condition();
  return {};
}

Probe ComparedHost::make_probe(const Reading& reading, sim::ScenarioTime time) {
  Probe probe = ground_truth.make_probe(reading, time, frame.get_true_rate(time));
  probe.true_time = frame.get_true_time(time);
  return probe;
}

Result<> ComparedCurlewHost::start_daemon() {
  // The kernel derives this counter from the TSC, and it gives the probe's time without a bracket.
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor pipe,
                          load_daemon(daemon, context.plan.scenario, environment, std::nullopt));
  pipe.reset();
  return {};
}

Result<std::optional<Probe>> ComparedCurlewHost::take_probe() {
  const Reading reading = clock_.read();
  const RunClock& run_clock = context.plan.clock;
  sim::ScenarioTime time = run_clock.read_time();
  const RecordedTime recorded =
      clock_.find_recorded_span(reading.counter).evaluate_counter(reading.counter);
  const bool has_estimate = !reading.has_time() && reading.counter != 0 && recorded.has_estimate();
  if (reading.has_time() || has_estimate) {
    time -= Duration(run_clock.to_raw_ns(time) - reading.counter);
  }
  Probe probe = make_probe(reading, time);
  if (has_estimate) {
    probe.estimate = observe_estimate(recorded);
  }
  return probe;
}

}  // namespace curlew
