#include "daemon/system_offset.h"

#include "client/clock_sample.h"
#include "common/system_clock.h"

namespace curlew {

std::optional<SystemOffset> measure_system_offset(const Clock& clock) {
  // The first attempt warms the caches, and preemption rarely hits more than one of the others.
  constexpr int kAttemptCount = 4;
  const auto [counter, system_time] =
      read_bracketed([&clock] { return clock.read_counter(); }, read_system_clock, kAttemptCount);
  const Reading reading = clock.convert_counter(counter.get_midpoint());
  // Only read() detects a counter that has jumped backward.
  if (!reading.has_time() || !clock.read().has_time()) {
    return std::nullopt;
  }
  return SystemOffset{system_time, UnixTime{Duration{reading.time_ns}} - system_time, reading};
}

}  // namespace curlew
