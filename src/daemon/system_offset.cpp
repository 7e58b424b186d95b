#include "daemon/system_offset.h"
#include "common/system_clock.h"

namespace curlew {

std::optional<SystemOffset> measure_system_offset(const Clock& clock) {
  // The first attempt warms the caches, and preemption rarely hits more than one of the others.
  constexpr int kAttemptCount = 4;
  std::optional<SystemOffset> best;
  Duration min_span = Duration::max();
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const Reading before = clock.read();
    const UnixTime system_time = read_system_clock();
    const Reading after = clock.read();
    const Duration span{after.time_ns - before.time_ns};
    if (before.has_time() && after.has_time() && span < min_span) {
      min_span = span;
      best = {system_time, UnixTime{Duration{before.time_ns}} + span / 2 - system_time, after};
    }
  }
  return best;
}

}  // namespace curlew
