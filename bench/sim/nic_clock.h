#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "bench/sim/event_timeline.h"
#include "bench/sim/random.h"
#include "bench/sim/scenario.h"

namespace curlew::sim {

/// One read of a NIC's clock.
struct NicRead {
  std::int64_t nic_time_ns = 0;
  /// From the start of the read to the instant at which the NIC latched its clock.
  Duration time_before_latch{};
  /// From that instant to the end of the read.
  Duration time_after_latch{};
};

/// The clock of one host's NIC. It runs on its own crystal, and nic_fault events step and slew it.
/// Each result depends only on the arguments, so times may come in any order.
class NicClock {
 public:
  NicClock(const Scenario& scenario, std::size_t host_index);

  /// Returns the read that latches the clock at `time`.
  [[nodiscard]] NicRead read_clock(ScenarioTime time);

  /// Returns the timestamp of a packet that passes the NIC at `time`, unless it is lost.
  [[nodiscard]] std::optional<std::int64_t> find_timestamp(ScenarioTime time);

 private:
  [[nodiscard]] std::int64_t compute_time_ns(ScenarioTime time) const;

  Random random_;
  Duration origin_;
  double frequency_error_;
  Duration read_time_;
  Duration time_before_latch_;
  EventTimeline timeline_;
};

}  // namespace curlew::sim
