#include "host/jump_guard.h"

#include <algorithm>
#include <cmath>

#include "curlew/reading.h"

namespace curlew {
namespace {

/// A reboot is evidence of downtime of unknown length. This covers a repair, and is far below the
/// typical errors of a server's date: a year, or a GPS week rollover.
constexpr Duration kMaxUnverifiedDowntime = std::chrono::days{90};
/// The most by which two right answers for one instant differ.
constexpr Duration kMaxAnswerDifference{2 * kMaxBoundNs};
/// A page without a daemon stops answering within this time.
constexpr Duration kMaxUnattendedHoldover = std::chrono::minutes{10};
/// A real-time clock is set and read in whole seconds, and a reboot takes longer than this.
constexpr Duration kSystemClockTolerance = std::chrono::seconds{2};
/// A system clock that is further ahead of the ceiling may be set to a time zone, so its correction
/// must end the wait.
constexpr Duration kMaxFixedCeilingExtension = std::chrono::minutes{10};

/// Saturates, so that no sequence of events overflows an anchor.
UnixTime advance_time(UnixTime time, Duration duration) {
  constexpr UnixTime kMaxTime{kTimestampLimit - Duration{1}};
  return time + std::min(std::max(duration, Duration::zero()), kMaxTime - time);
}

}  // namespace

Duration JumpGuard::get_max_drift(Duration elapsed) const {
  const double error = 1e-9 * max_counter_error_.ppb;
  return round_to_duration(to_nanoseconds(elapsed) * error / (1 - error));
}

UnixTime JumpGuard::extrapolate_with_drift(const TimeAnchor& anchor, CounterTime now) const {
  const Duration elapsed = now - anchor.counter;
  return advance_time(anchor.time, elapsed + get_max_drift(elapsed));
}

UnixTime JumpGuard::find_lost_page_time(const TimeAnchor& anchor, CounterTime now) const {
  // The drift of a long downtime would make honest servers wait, so it counts only at first.
  const Duration elapsed = now - anchor.counter;
  const Duration drift = get_max_drift(std::min(elapsed, 2 * kMaxUnattendedHoldover - elapsed));
  return advance_time(anchor.time, elapsed + drift + kMaxAnswerDifference);
}

void JumpGuard::restore_state(const ResumePlan& plan, UnixTime page_time, CounterTime now) {
  const Calibration& calibration = *plan.calibration;
  ceiling_ = saved_ceiling_ = durable_ceiling_ = calibration.ceiling;
  has_accurate_system_clock_ = calibration.has_accurate_system_clock;
  disputed_jump_ = std::min(calibration.disputed_jump, settings_.max_forward_jump);
  // Up to version 3, the saved anchor could be an allowance.
  const std::optional<TimeAnchor> last_answer =
      calibration.format_version > 3 ? calibration.anchor : std::nullopt;
  if (plan.is_same_counter_run) {
    anchor_ = saved_anchor_ = durable_anchor_ = last_answer;
  }
  record_past_time(ceiling_ - kCeilingLead, now);

  const UnixTime served_time = last_answer ? last_answer->time : ceiling_ - kCeilingLead;
  // After a reset of its counter, the page cannot tell how far its last segment ran.
  const bool is_counter_reset = plan.is_same_oscillator && !plan.is_same_counter_run;
  if (plan.is_same_boot && !is_counter_reset && page_time + kMaxAnswerDifference >= served_time) {
    inherited_ceiling_ = calibration.inherited_ceiling;
  } else if (anchor_) {
    // The counter shows how far the lost page can have run, which spares the wait for the ceiling.
    inherited_ceiling_ = find_lost_page_time(*anchor_, now);
  } else {
    inherited_ceiling_ = ceiling_;
  }
}

void JumpGuard::save_state(Calibration& calibration, CounterTime now) {
  // An unsynchronized host may resume at any moment, so the ceiling follows its own time.
  saved_ceiling_ = std::max(
      ceiling_,
      anchor_ ? advance_time(anchor_->time, now - anchor_->counter + kCeilingLead) : UnixTime{});
  calibration.anchor = saved_anchor_ = anchor_;
  // A restart can read this anchor from the page cache, even if the save fails.
  if (!durable_anchor_) {
    durable_anchor_ = anchor_;
  }
  calibration.ceiling = saved_ceiling_;
  calibration.inherited_ceiling = unextended_ceiling_.value_or(inherited_ceiling_);
  calibration.has_accurate_system_clock = has_accurate_system_clock_;
  calibration.disputed_jump = disputed_jump_;
}

void JumpGuard::record_answer(const TimeAnchor& answer) {
  // The page gave this answer while the calibration was unavailable.
  if (answer.time <= inherited_ceiling_) {
    return;
  }
  if (const std::optional<TimeAnchor> clock = std::exchange(system_clock_, std::nullopt)) {
    const Duration elapsed = answer.counter - clock->counter;
    has_accurate_system_clock_ =
        std::chrono::abs(answer.time - advance_time(clock->time, elapsed)) <=
        kSystemClockTolerance + get_max_drift(std::chrono::abs(elapsed));
  }
  disputed_jump_ = std::min(disputed_jump_ + measure_jump(answer.time, answer.counter),
                            settings_.max_forward_jump);
  has_counter_gap_ = false;
  anchor_ = answer;
  allowance_.reset();
  ceiling_ = advance_time(answer.time, kCeilingLead);
  needs_save_ = std::chrono::abs(ceiling_ - saved_ceiling_) > kCeilingLead / 2;
  // From here on, the page keeps time monotonic.
  inherited_ceiling_ = {};
  unextended_ceiling_.reset();
}

void JumpGuard::require_saved_anchor(const TimeAnchor& answer) {
  const auto is_covered = [&](const std::optional<TimeAnchor>& anchor) {
    return !anchor || answer.time <= find_lost_page_time(*anchor, answer.counter);
  };
  if (!settings_.requires_durable_ceiling ||
      (is_covered(durable_anchor_) && is_covered(saved_anchor_))) {
    return;
  }
  durable_ceiling_ = std::min(durable_ceiling_, answer.time);
  if (!is_covered(saved_anchor_)) {
    record_answer(answer);
    needs_save_ = true;
  }
}

void JumpGuard::raise_ceiling(UnixTime time) {
  ceiling_ = std::max(ceiling_, advance_time(time, kCeilingLead));
  needs_save_ = needs_save_ || ceiling_ - saved_ceiling_ > kCeilingLead / 2;
}

void JumpGuard::wait_for_moved_page(const Calibration& calibration) {
  // The limit on the rate's change alone widens a bound to 1 ms in this time.
  const double holdover_s =
      std::sqrt(2 * kMaxBoundNs /
                calibration.envelope.value_or(OscillatorEnvelope{}).rate_change_limit_ppb_per_s);
  // No valid envelope reaches this cap.
  const Duration holdover = round_to_duration(1e9 * std::min(3600.0, holdover_s));
  moved_page_end_ = advance_time(calibration.ceiling, holdover);
  inherited_ceiling_ = std::max(inherited_ceiling_, moved_page_end_);
}

void JumpGuard::check_saved_ceiling(CounterTime now) {
  needs_save_ =
      needs_save_ ||
      (anchor_ && extrapolate_with_drift(*anchor_, now) + kCeilingLead / 2 > saved_ceiling_);
}

void JumpGuard::record_past_time(UnixTime time, CounterTime now) {
  if (time <= UnixTime{}) {
    return;
  }
  ceiling_ = std::max(ceiling_, advance_time(time, kCeilingLead));
  if (!anchor_) {
    allowance_ = {now, std::max(time, find_permitted_time(now).value_or(time))};
  }
}

void JumpGuard::permit_unverified_downtime() {
  if (!anchor_ && allowance_) {
    allowance_->time = advance_time(allowance_->time, kMaxUnverifiedDowntime);
  }
}

void JumpGuard::permit_disruption() {
  if (allowance_) {
    allowance_->time = advance_time(allowance_->time, kMaxUnverifiedDowntime);
  }
}

void JumpGuard::permit_time(UnixTime time, CounterTime now) {
  if (const std::optional<UnixTime> permitted_time = find_permitted_time(now)) {
    allowance_ = {now, advance_time(*permitted_time, time - *permitted_time)};
  }
}

void JumpGuard::extend_ceiling(UnixTime system_time) {
  if (has_accurate_system_clock_) {
    if (system_time > inherited_ceiling_ + kMaxFixedCeilingExtension) {
      unextended_ceiling_ = inherited_ceiling_;
    }
    inherited_ceiling_ = std::max(inherited_ceiling_, system_time - kSystemClockTolerance);
  }
}

void JumpGuard::limit_provisional_ceiling(UnixTime system_time) {
  if (unextended_ceiling_) {
    inherited_ceiling_ =
        std::clamp(system_time - kSystemClockTolerance, *unextended_ceiling_, inherited_ceiling_);
  }
}

void JumpGuard::review_disputed_jump(std::span<const SourceDiagnostics> sources, CounterTime now) {
  if (!anchor_) {
    return;
  }
  // The sum omits the drift that each jump was permitted.
  const Duration max_lag = disputed_jump_ + disputed_jump_ / 100 + std::chrono::seconds{1};
  Duration disputed_jump{};
  for (const SourceDiagnostics& source : sources) {
    if (source.latest) {
      const Duration lag = advance_time(anchor_->time, now - anchor_->counter) - *source.latest;
      // A server that is further behind has never had the host's time.
      if (lag > kMaxAnswerDifference && lag <= max_lag) {
        disputed_jump = std::max(disputed_jump, lag);
      }
    }
  }
  disputed_jump_ = std::min(disputed_jump_, disputed_jump);
}

void JumpGuard::accept_backward_jump(const TimeAnchor& estimate) {
  inherited_ceiling_ = {};
  unextended_ceiling_.reset();
  record_answer(estimate);
  // The next save lowers the file's ceiling, and the page's limit must fall before that.
  durable_ceiling_ = std::min(durable_ceiling_, ceiling_);
  saved_ceiling_ = std::min(saved_ceiling_, ceiling_);
  inherited_ceiling_ = std::max(estimate.time - kCeilingLead, UnixTime{});
}

void JumpGuard::handle_counter_discontinuity(CounterTime last_counter, CounterTime now,
                                             Duration suspended_duration) {
  has_counter_gap_ = true;
  const CounterTime latest_counter = std::max(last_counter, now);
  if (const std::optional<UnixTime> permitted_time = find_permitted_time(latest_counter)) {
    allowance_ = {now, advance_time(*permitted_time, suspended_duration)};
  }
  if (system_clock_) {
    system_clock_ = {now,
                     advance_time(system_clock_->time,
                                  latest_counter - system_clock_->counter + suspended_duration)};
  }
  if (anchor_) {
    anchor_ = {now, advance_time(anchor_->time, last_counter - anchor_->counter)};
  }
}

std::optional<Duration> JumpGuard::find_refused_jump(UnixTime time, CounterTime now) const {
  const Duration jump = measure_jump(time, now) + disputed_jump_;
  const Duration limit = anchor_ && !has_counter_gap_
                             ? settings_.max_forward_jump
                             : std::max(settings_.max_forward_jump, kVirtualMachineForwardJump);
  return jump > limit ? std::optional{jump} : std::nullopt;
}

Duration JumpGuard::measure_jump(UnixTime time, CounterTime now) const {
  const Duration jump = time - find_permitted_time(now).value_or(time);
  return jump > kMaxAnswerDifference ? jump : Duration{};
}

std::optional<Duration> JumpGuard::find_ceiling_wait(UnixTime time) const {
  return time > inherited_ceiling_ ? std::nullopt : std::optional{inherited_ceiling_ - time};
}

std::optional<UnixTime> JumpGuard::find_permitted_time(CounterTime now) const {
  // An allowance is never behind the anchor.
  const std::optional<TimeAnchor>& reference = allowance_ ? allowance_ : anchor_;
  return reference ? std::optional{extrapolate_with_drift(*reference, now)} : std::nullopt;
}

}  // namespace curlew
