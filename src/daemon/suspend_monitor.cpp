#include "daemon/suspend_monitor.h"

#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <utility>

#include "client/clock_sample.h"
#include "client/page_reader.h"
#include "client/time_namespace.h"
#include "common/text.h"
#include "daemon/descriptor_store.h"

namespace curlew {
namespace {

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

/// The kernel counts each step as a tick. A read() of a cancelled timer does not return the count.
std::optional<std::size_t> read_tick_count(const FileDescriptor& timer) {
  constexpr std::string_view kPrefix = "ticks:";
  constexpr std::size_t kMaxFileSize = 4096;
  const std::string text =
      read_text_file(fmt::format("/proc/self/fdinfo/{}", timer.get()), kMaxFileSize).value_or("");
  for (const std::string_view line : split_lines(text)) {
    if (line.starts_with(kPrefix)) {
      return parse_integer<std::size_t>(trim_whitespace(line.substr(kPrefix.size())));
    }
  }
  return std::nullopt;
}

}  // namespace

SuspendMonitor::SuspendMonitor(std::function<Duration()> read_total_duration, ClockPage& page,
                               bool is_same_counter, CounterTicks now)
    : timer_(open_step_timer()),
      read_total_duration_(std::move(read_total_duration)),
      page_(page),
      record_(const_cast<SuspendRecord&>(get_suspend_record(page))) {
  if (!is_same_counter || !has_suspend_record(page)) {
    SharedMemory::store(record_.verified_counter, now);
    accept_total(read_total_duration_());
  }
}

std::size_t SuspendMonitor::take_step_count() {
  if (pollfd entry{.fd = timer_.get(), .events = POLLIN}; ::poll(&entry, 1, 0) != 1) {
    return 0;
  }
  const std::size_t step_count = std::max<std::size_t>(read_tick_count(timer_).value_or(1), 1);
  arm_step_timer(timer_.get());
  return step_count;
}

void SuspendMonitor::check_suspension(CounterTicks now,
                                      const std::function<void(const Suspension&)>& end_answers) {
  // Puts the end of the answers after a save of the same event, which it must supersede.
  constexpr CounterTicks kEventTicks = 16;
  const Duration total_duration = read_total_duration_();
  if (total_duration.count() - kMinSuspendNs >= record_.suspended_ns) [[unlikely]] {
    const Duration earlier_duration{std::max(record_.suspended_ns, -kTimestampLimit.count())};
    end_answers({total_duration - earlier_duration, record_.verified_counter + kEventTicks});
  } else {
    SharedMemory::store(record_.verified_counter, now);
  }
  accept_total(total_duration);
}

void SuspendMonitor::accept_total(Duration total_duration) {
  SharedMemory::store(record_.suspended_ns, total_duration.count());
  // No event publishes nearly this many segments.
  SharedMemory::store(record_.end_sequence, page_.head / 2 + kSegmentRingSize);
}

}  // namespace curlew
