#include "host/jump_guard.h"

#include <algorithm>

namespace curlew {
namespace {

/// The panic threshold of RFC 5905.
constexpr Duration kMaxForwardJump = std::chrono::seconds{1000};
/// A reboot is evidence of downtime of unknown length. This covers a repair, and is far below the
/// typical errors of a server's date: a year, or a GPS week rollover.
constexpr Duration kMaxUnverifiedDowntime = std::chrono::days{90};
/// The drift of a counter that is 500 ppm slow is no jump, however long the host was cut off.
constexpr std::int64_t kMaxDriftDivisor = 2000;

/// Saturates, so that no sequence of events overflows an anchor.
UnixTime advance_time(UnixTime time, Duration duration) {
  constexpr UnixTime kMaxTime{kTimestampLimit - Duration{1}};
  return time + std::min(std::max(duration, Duration::zero()), kMaxTime - time);
}

}  // namespace

void JumpGuard::restore_state(const ResumePlan& plan, CounterTime now) {
  const Calibration& calibration = *plan.calibration;
  ceiling_ = calibration.ceiling;
  inherited_ceiling_ = plan.is_same_boot ? calibration.inherited_ceiling : calibration.ceiling;
  if (plan.is_same_counter_run) {
    anchor_ = calibration.anchor;
  }
  record_past_time(ceiling_, now);
}

void JumpGuard::save_state(Calibration& calibration) const {
  calibration.anchor = anchor_;
  calibration.ceiling = ceiling_;
  calibration.inherited_ceiling = inherited_ceiling_;
}

void JumpGuard::record_served_time(const TimeAnchor& anchor) {
  // While the servers are behind, the page withholds time. Following them here would make their
  // return a forward jump.
  if (!anchor_ || anchor.time > anchor_->time) {
    anchor_ = anchor;
  }
  raise_ceiling(anchor.time);
  // From here on, the page keeps time monotonic.
  inherited_ceiling_ = {};
}

void JumpGuard::raise_ceiling(UnixTime time) {
  ceiling_ = std::max(ceiling_, advance_time(time, kCeilingLead));
}

void JumpGuard::record_past_time(UnixTime time, CounterTime now) {
  if (!anchor_ && time > UnixTime{}) {
    anchor_ = {now, advance_time(time, kMaxUnverifiedDowntime)};
  }
}

void JumpGuard::permit_time(UnixTime time, CounterTime now) {
  if (anchor_) {
    const UnixTime own_time = extrapolate_anchor(now);
    anchor_ = {now, advance_time(own_time, time - own_time)};
  }
}

void JumpGuard::handle_counter_discontinuity(CounterTime last_counter, CounterTime now,
                                             Duration suspended_duration) {
  if (anchor_) {
    anchor_ = {now,
               advance_time(extrapolate_anchor(std::max(last_counter, now)), suspended_duration)};
  }
}

std::optional<Duration> JumpGuard::find_refused_jump(UnixTime time, CounterTime now) const {
  const Duration jump = anchor_ ? time - extrapolate_anchor(now) : Duration::zero();
  return jump > kMaxForwardJump ? std::optional{jump} : std::nullopt;
}

std::optional<Duration> JumpGuard::find_ceiling_wait(UnixTime time) const {
  return time > inherited_ceiling_ ? std::nullopt : std::optional{inherited_ceiling_ - time};
}

UnixTime JumpGuard::extrapolate_anchor(CounterTime now) const {
  const Duration elapsed = now - anchor_->counter;
  return advance_time(anchor_->time, elapsed + elapsed / kMaxDriftDivisor);
}

}  // namespace curlew
