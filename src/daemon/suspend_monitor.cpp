#include "daemon/suspend_monitor.h"

#include <sys/timerfd.h>

#include <utility>

#include "client/clock_sample.h"
#include "daemon/descriptor_store.h"

namespace curlew {
namespace {

// Far above the error of read_suspended_duration(), and far below any real suspension.
constexpr Duration kMinSuspension = std::chrono::milliseconds{1};

/// A timer from an earlier process also reports the steps while no daemon ran.
FileDescriptor open_step_timer() {
  constexpr std::string_view kName = "step-timer";
  FileDescriptor timer = take_stored_descriptor(kName);
  if (!timer.is_open()) {
    timer = adopt_descriptor(::timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC), "timerfd_create");
    arm_step_timer(timer.get());
    store_descriptor(timer, kName);
  }
  return timer;
}

}  // namespace

SuspendMonitor::SuspendMonitor(std::function<Duration()> read_total_duration)
    : timer_(open_step_timer()),
      read_total_duration_(std::move(read_total_duration)),
      total_duration_(read_total_duration_()) {}

void SuspendMonitor::rearm_timer() { arm_step_timer(timer_.get()); }

bool SuspendMonitor::has_suspended_since(Duration earlier_duration) const {
  return total_duration_ - kMinSuspension >= earlier_duration;
}

std::optional<Duration> SuspendMonitor::take_suspension() {
  const Duration total_duration = read_total_duration_();
  const Duration suspension = total_duration - std::exchange(total_duration_, total_duration);
  return suspension >= kMinSuspension ? std::optional{suspension} : std::nullopt;
}

}  // namespace curlew
