#include "bench/live/emulator_wait.h"

#include <algorithm>
#include <thread>

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// A small fleet has too few packets to share wake-ups and datagrams.
constexpr Duration kTickIntervalPerHost = 10us;
constexpr Duration kMaxTickInterval = 10ms;
/// The longest wait between two checks for a stop request.
constexpr Duration kMaxWait = 50ms;

}  // namespace

void wait_for_packets(const RunPlan& plan, std::span<pollfd> descriptors, Duration timeout,
                      bool has_modelled_timestamps) {
  if (has_modelled_timestamps && timeout > 0ns) {
    const Duration interval =
        std::min<Duration>(kTickIntervalPerHost * plan.fleet_host_count, kMaxTickInterval);
    const Duration delay = interval - plan.clock.read_time() % interval;
    std::this_thread::sleep_for(delay);
    timeout -= delay;
  }
  const timespec native_timeout{.tv_nsec = std::clamp<Duration>(timeout, 0ns, kMaxWait).count()};
  ::ppoll(descriptors.data(), descriptors.size(), &native_timeout, nullptr);
}

}  // namespace curlew
