#pragma once

#include <cstddef>
#include <cstdint>

#include "bench/sim/nic_clock.h"
#include "host/nic_clock_map.h"

namespace curlew {

/// A true time with the value of the host's counter at that time.
struct HostInstant {
  sim::ScenarioTime time{};
  std::uint64_t counter = 0;
};

/// When one exchange passed the host's software timestamps and its NIC.
struct ExchangeInstants {
  HostInstant software_send;
  sim::ScenarioTime nic_send_time{};
  sim::ScenarioTime nic_receive_time{};
  std::uint64_t software_receive_counter = 0;
};

/// Passes the readings and timestamps of a modelled NIC clock through the daemon's NicClockMap.
class NicTimestamper {
 public:
  NicTimestamper(const sim::Scenario& scenario, std::size_t host_index)
      : clock_(scenario, host_index) {}

  /// Reads the clock, as the daemon does before a request.
  void record_request(HostInstant now) { map_.add_reading(read_clock(now)); }

  /// Reads the clock, as the daemon does after a reply, and returns the counters that it then uses.
  [[nodiscard]] ExchangeCounters convert_exchange(const ExchangeInstants& exchange,
                                                  HostInstant now);

 private:
  static constexpr double kTicksPerSecond = 1e9;

  [[nodiscard]] ClockReading read_clock(HostInstant instant);

  sim::NicClock clock_;
  NicClockMap map_{kTicksPerSecond};
};

}  // namespace curlew
