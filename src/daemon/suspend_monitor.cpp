#include "daemon/suspend_monitor.h"

#include <sys/timerfd.h>

#include <limits>
#include <utility>

namespace curlew {
namespace {

// Far above the error of read_suspended_duration(), and far below any real suspension.
constexpr Duration kMinSuspension = std::chrono::milliseconds{1};

}  // namespace

SuspendMonitor::SuspendMonitor(std::function<Duration()> read_total_duration)
    : timer_(adopt_descriptor(::timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC), "timerfd_create")),
      read_total_duration_(std::move(read_total_duration)),
      total_duration_(read_total_duration_()) {
  rearm_timer();
}

void SuspendMonitor::rearm_timer() {
  // The timer never expires. The kernel cancels it whenever CLOCK_REALTIME is discontinuous.
  const itimerspec expiry{.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &expiry, nullptr);
}

std::optional<Duration> SuspendMonitor::take_suspension() {
  const Duration total_duration = read_total_duration_();
  const Duration suspension = total_duration - std::exchange(total_duration_, total_duration);
  return suspension >= kMinSuspension ? std::optional{suspension} : std::nullopt;
}

}  // namespace curlew
