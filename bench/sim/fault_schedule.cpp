#include "bench/sim/fault_schedule.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "bench/sim/event_timeline.h"

namespace curlew::sim {
namespace {

constexpr Duration kStaleDiskAge = std::chrono::hours{1};

/// What the active events require of a host.
struct Conditions {
  bool is_powered_off = false;
  bool is_daemon_down = false;
  bool is_paused = false;
  bool is_frozen = false;
  bool is_suspended = false;
  std::optional<DiskFaultMode> disk_mode;
};

class ScheduleBuilder {
 public:
  void apply_events(ScenarioTime time, const std::vector<ActiveEvent>& active_events) {
    if (state_.is_frozen && state_.is_suspended) {
      suspended_duration_ += time - time_;
    }
    time_ = time;
    Conditions required;
    for (const auto& [event, occurrence] : active_events) {
      add_conditions(*event, required);
      if (occurrence.start == time) {
        start_occurrence(*event);
      }
    }
    add_transitions(required);
  }

  std::vector<HostFault> take_schedule() {
    std::ranges::stable_sort(faults_, {}, &HostFault::time);
    return std::move(faults_);
  }

 private:
  static void add_conditions(const Event& event, Conditions& conditions) {
    if (const auto* restart = std::get_if<Restart>(&event.effect)) {
      conditions.is_daemon_down = true;
      conditions.is_powered_off |= restart->mode == RestartMode::kReboot;
    } else if (const auto* disk_fault = std::get_if<DiskFault>(&event.effect)) {
      conditions.disk_mode = disk_fault->mode;
    }
    conditions.is_paused |= event.has_kind<Pause>();
    conditions.is_frozen |= event.has_kind<Freeze, Suspend>();
    conditions.is_suspended |= event.has_kind<Suspend>();
  }

  void start_occurrence(const Event& event) {
    if (const auto* jump = std::get_if<CounterJump>(&event.effect)) {
      add_fault(HostFaultKind::kCounterJump).amount = jump->step;
    }
    const auto* restart = std::get_if<Restart>(&event.effect);
    has_deferred_crash_ |= restart != nullptr && state_.is_frozen;
    if (restart == nullptr || restart->disk == DiskState::kKept) {
      return;
    }
    next_disk_ = restart->disk;
    if (next_disk_ == DiskState::kStale && time_ <= kStaleDiskAge) {
      next_disk_ = DiskState::kEmpty;
    } else if (next_disk_ == DiskState::kStale) {
      snapshot_time_ = time_ - kStaleDiskAge;
      add_fault(HostFaultKind::kDiskSnapshot).time = snapshot_time_;
    }
  }

  void add_transitions(const Conditions& required) {
    state_.is_suspended = required.is_suspended;
    if (required.is_powered_off && !state_.is_powered_off) {
      add_fault(HostFaultKind::kPowerLoss);
      state_ = {.is_powered_off = true, .is_daemon_down = true, .disk_mode = state_.disk_mode};
      suspended_duration_ = {};
    }
    if (state_.is_frozen && !required.is_frozen) {
      add_fault(HostFaultKind::kThaw).amount = std::exchange(suspended_duration_, {});
      state_.is_frozen = false;
    }
    if (std::exchange(state_.disk_mode, required.disk_mode) != required.disk_mode) {
      add_fault(HostFaultKind::kDiskMode).disk_mode = required.disk_mode;
    }
    if (state_.is_frozen) {
      return;
    }
    add_daemon_transitions(required);
    if (required.is_frozen && !state_.is_powered_off) {
      add_fault(HostFaultKind::kFreeze);
      state_.is_frozen = true;
    }
  }

  void add_daemon_transitions(const Conditions& required) {
    const bool has_deferred_crash = std::exchange(has_deferred_crash_, false);
    if ((required.is_daemon_down || has_deferred_crash) && !state_.is_daemon_down) {
      add_fault(HostFaultKind::kCrash);
      state_.is_daemon_down = true;
      state_.is_paused = false;
    }
    if (!required.is_daemon_down && state_.is_daemon_down) {
      HostFault& start = add_fault(HostFaultKind::kStart);
      start.disk = std::exchange(next_disk_, DiskState::kKept);
      start.snapshot_time = snapshot_time_;
      state_.is_powered_off = false;
    }
    state_.is_daemon_down = required.is_daemon_down;
    if (!state_.is_daemon_down && state_.is_paused != required.is_paused) {
      add_fault(required.is_paused ? HostFaultKind::kPause : HostFaultKind::kResume);
      state_.is_paused = required.is_paused;
    }
  }

  HostFault& add_fault(HostFaultKind kind) {
    return faults_.emplace_back(HostFault{.time = time_, .kind = kind});
  }

  std::vector<HostFault> faults_;
  ScenarioTime time_{};
  Conditions state_;
  bool has_deferred_crash_ = false;  ///< It fell into a freeze, and takes effect at the thaw.
  DiskState next_disk_ = DiskState::kKept;
  ScenarioTime snapshot_time_{};
  Duration suspended_duration_{};
};

}  // namespace

std::vector<HostFault> build_fault_schedule(const Scenario& scenario, std::size_t host_index) {
  EventTimeline timeline(scenario, [&](const Event& event) {
    return event.has_kind<Restart, Pause, DiskFault, Freeze, Suspend, CounterJump>() &&
           scenario.is_host_selected(event, host_index);
  });
  ScheduleBuilder builder;
  for (ScenarioTime time{}; time < scenario.duration; time = timeline.get_next_change_time()) {
    timeline.seek_time(time);
    builder.apply_events(time, timeline.get_active_events());
  }
  return builder.take_schedule();
}

}  // namespace curlew::sim
