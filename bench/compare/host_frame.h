#pragma once

#include <cstddef>
#include <cstdint>

#include "bench/live/boot_counter.h"

namespace curlew {

/// The machine clock that a time service uses as its oscillator.
enum class MachineClock : std::uint8_t { kMonotonicRaw, kRealtime };

/// Returns CLOCK_REALTIME at scenario time 0, as the two clocks relate now.
[[nodiscard]] UnixTime measure_realtime_origin(const RunClock& clock);

/// Returns a counter that follows a host's oscillator without any reboot, freeze or jump.
[[nodiscard]] BootCounter build_continuous_counter(sim::Scenario scenario, std::size_t host_index,
                                                   sim::ScenarioTime start_time);

/// True time for one host whose time service runs on an unmodified machine clock. That clock plays
/// the host's oscillator, so true time is the machine clock minus the oscillator's modelled phase
/// error. It starts at the system time, because chronyc reports offsets with 25 bits. Immutable.
class HostFrame {
 public:
  HostFrame(BootCounter counter, const RunClock& run_clock, MachineClock machine_clock);

  /// `time` is a recent value of the run clock.
  [[nodiscard]] UnixTime get_true_time(sim::ScenarioTime time) const;

  /// Returns the machine clock's frequency error against this true time.
  [[nodiscard]] Rate get_true_rate(sim::ScenarioTime time) const;

 private:
  BootCounter counter_;
  RunClock run_clock_;
  MachineClock machine_clock_;
  UnixTime initial_origin_;
};

}  // namespace curlew
