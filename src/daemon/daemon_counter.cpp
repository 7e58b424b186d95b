// The members of Daemon that read the counter and detect its discontinuities.

#include "daemon/daemon.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

// A counter that fails in between is still caught by the servers' vote.
constexpr Duration kCounterCheckInterval = 10s;

}  // namespace

EventCounter Daemon::sample_counter() const { return read_counter_sample(page_.counter, scale_); }

std::optional<CounterTicks> Daemon::detect_startup_jump() {
  const CounterSample previous = std::exchange(last_event_, sample_counter()).sample;
  const auto max_counter = find_max_counter_before_jump(previous, last_event_.sample, scale_);
  if (!max_counter) {
    return std::nullopt;
  }
  has_startup_jump_ = true;
  log_.write_line(LogLevel::kWarn, "the counter stopped or jumped backward before this start");
  return max_counter;
}

CounterTicks Daemon::read_event_counter() {
  CounterSample previous = std::exchange(last_event_, sample_counter()).sample;
  const auto report_discontinuity = [&](Duration suspended_duration) {
    host_->handle_counter_discontinuity(suspended_duration, last_event_.ticks,
                                        get_max_counter_advance(previous, last_event_.sample));
    previous = last_event_.sample;
    // The next daemon must not find this jump again.
    next_file_check_time_ = {};
  };
  const auto report_disruption = [&](CounterTicks begin_counter) {
    // The counter may have been read before the disruption.
    last_event_ = sample_counter();
    host_->handle_counter_disruption(begin_counter, last_event_.ticks,
                                     get_max_counter_advance(previous, last_event_.sample));
    previous = last_event_.sample;
    next_file_check_time_ = {};
  };
  page_.vmclock.check_marker(last_event_.ticks, report_disruption);
  suspend_monitor_.check_suspension(last_event_.ticks, [&](const auto& suspension) {
    last_event_ = sample_counter();
    report_discontinuity(suspension.duration);
    host_->end_estimate_since(suspension.begin_counter);
  });
  if (has_counter_lost_time(previous, last_event_.sample)) {
    report_discontinuity(Duration::zero());
  }
  return last_event_.ticks;
}

void Daemon::check_counter_kind() {
  if (page_.description.kind != CounterKind::kTsc ||
      steady_clock::now() < next_counter_check_time_) {
    return;
  }
  next_counter_check_time_ = steady_clock::now() + kCounterCheckInterval;
  // A failed read, as without a free descriptor, is no evidence about the TSC.
  if (detect_counter_kind() == CounterKind::kMonotonicRaw) {
    log_.write_line(LogLevel::kWarn, "the kernel no longer uses the TSC; changing the counter");
    host_->handle_counter_discontinuity(Duration::zero(), page_.counter.read_ticks());
    stop_reason_ = stop_reason_.value_or(StopReason::kCounterChanged);
  }
}

}  // namespace curlew
