#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

#include "host/guard_settings.h"
#include "host/resume_plan.h"

namespace curlew {

/// Decides whether an estimate may be served. All times are on the continuous scale.
///
/// - No answer is earlier than a time that the calibration shows to have been served. The page
///   orders its own answers, so this matters only if it has not seen that time.
/// - No answer is over `max_forward_jump` ahead of the host's own time, which is its last answer
///   plus the counter's advance, or of an allowance. Each allowance ends at the next answer. While
///   the counter cannot measure the time since that answer, the limit is at least 1,000 s.
/// - Smaller jumps add up for as long as a server stays with an earlier time of the host.
class JumpGuard {
 public:
  explicit JumpGuard(const GuardSettings& settings = {}) : settings_(settings) {}

  /// The drift of a counter with this frequency error is no jump, however long the host was cut
  /// off.
  void set_max_counter_error(Rate error) { max_counter_error_ = std::max(error, kMinCounterError); }

  /// `plan` must have a calibration. `page_time` is the latest time that the page has served.
  void restore_state(const ResumePlan& plan, UnixTime page_time, CounterTime now);

  /// Writes the anchor and the ceilings.
  void save_state(Calibration& calibration, CounterTime now);

  /// Returns true once after each answer that the last saved ceiling does not fit.
  [[nodiscard]] bool take_save_request() { return std::exchange(needs_save_, false); }

  /// Records that the last save, which has `ceiling`, is durable.
  void record_durable_ceiling(UnixTime ceiling) {
    // A consent may have lowered the ceiling during that save.
    durable_ceiling_ = std::min(ceiling, saved_ceiling_);
    durable_anchor_ = saved_anchor_;
  }

  /// A file of this boot may be only in the page cache, after a failed or interrupted sync. Until
  /// the next save, its ceiling counts only up to `known_ceiling`, which an earlier daemon has
  /// permitted.
  void limit_durable_ceiling(UnixTime known_ceiling) {
    if (settings_.requires_durable_ceiling) {
      saved_ceiling_ = durable_ceiling_ = std::min(durable_ceiling_, known_ceiling);
    }
  }

  /// Returns the time that no answer may reach, if the settings require a durable ceiling.
  [[nodiscard]] std::optional<UnixTime> get_answer_ceiling() const {
    return settings_.requires_durable_ceiling ? std::optional{durable_ceiling_} : std::nullopt;
  }

  /// Call before `answer` is served. A start without the page continues the saved anchor, so a time
  /// ahead of that lowers the answer ceiling until the next save.
  void require_saved_anchor(const TimeAnchor& answer);

  /// Moves the ceiling ahead of `time`, and requests a save if the last one does not fit.
  void raise_ceiling(UnixTime time);

  /// Waits until the holdover of a page that has moved out of reach is over.
  void wait_for_moved_page(const Calibration& calibration);

  [[nodiscard]] bool is_waiting_for_moved_page(UnixTime time) const {
    return time <= moved_page_end_;
  }

  /// Requests a save if holdover since the last answer has brought the saved ceiling near.
  void check_saved_ceiling(CounterTime now);

  /// Records that readers get `answer.time` at `answer.counter`.
  void record_answer(const TimeAnchor& answer);

  /// Records that the host served `time` an unknown duration before `now`.
  void record_past_time(UnixTime time, CounterTime now);

  /// Permits a jump of 90 days from a time that record_past_time() could not place on the counter.
  void permit_unverified_downtime();

  /// Refuses every time, because a calibration exists and its ceiling is unknown.
  void refuse_all_times() { inherited_ceiling_ = UnixTime{kTimestampLimit - Duration{1}}; }

  /// Permits one forward jump to `time`, for which there is evidence or consent at `now`.
  void permit_time(UnixTime time, CounterTime now);

  /// Raises the ceiling of an earlier boot, which answers after its last save may have passed, to
  /// `system_time`. Has no effect if the system clock was wrong then.
  void extend_ceiling(UnixTime system_time);

  /// Returns whether an extension of over 10 minutes is in effect.
  [[nodiscard]] bool has_provisional_ceiling() const { return unextended_ceiling_.has_value(); }

  /// Lowers such an extension if the system clock has been set back to `system_time`.
  void limit_provisional_ceiling(UnixTime system_time);

  /// Records the system clock at the start, for a comparison with the next answer.
  void record_system_clock(const TimeAnchor& system_clock) { system_clock_ = system_clock; }

  [[nodiscard]] bool has_disputed_jump() const { return disputed_jump_ > Duration::zero(); }

  /// Forgets the jumps that all of `sources` have made. Silent ones do not count.
  void review_disputed_jump(std::span<const SourceDiagnostics> sources, CounterTime now);

  /// Records the operator's consent to go back to `estimate`, and no further.
  void accept_backward_jump(const TimeAnchor& estimate);

  /// The counter went from `last_counter` to `now` and missed up to `suspended_duration`.
  void handle_counter_discontinuity(CounterTime last_counter, CounterTime now,
                                    Duration suspended_duration);

  /// Permits one jump of 90 days. Call after handle_counter_discontinuity(), if the hypervisor has
  /// reported a disruption of unknown length.
  void permit_disruption();

  /// Returns how far `time` is ahead of the host's own time and any allowance, plus the disputed
  /// jumps, if that exceeds the limit.
  [[nodiscard]] std::optional<Duration> find_refused_jump(UnixTime time, CounterTime now) const;

  /// Returns the time until `time` passes the ceiling of an earlier page, unless it has.
  [[nodiscard]] std::optional<Duration> find_ceiling_wait(UnixTime time) const;

 private:
  static constexpr Rate kMinCounterError{500'000};

  [[nodiscard]] Duration get_max_drift(Duration elapsed) const;
  /// Returns the latest time that a page can serve at `now` if its last saved answer is `anchor`.
  [[nodiscard]] UnixTime find_lost_page_time(const TimeAnchor& anchor, CounterTime now) const;
  [[nodiscard]] UnixTime extrapolate_with_drift(const TimeAnchor& anchor, CounterTime now) const;

  /// Returns the latest time that needs no jump, unless the host has never had a time.
  [[nodiscard]] std::optional<UnixTime> find_permitted_time(CounterTime now) const;

  /// Returns how far `time` is ahead of find_permitted_time(), or zero if that is no jump.
  [[nodiscard]] Duration measure_jump(UnixTime time, CounterTime now) const;

  GuardSettings settings_;
  Rate max_counter_error_ = kMinCounterError;
  /// The last answer on this counter.
  std::optional<TimeAnchor> anchor_;
  /// Of the last save that started, and of the oldest one with an anchor that a restart may read.
  std::optional<TimeAnchor> saved_anchor_;
  std::optional<TimeAnchor> durable_anchor_;
  /// Whether the counter has had a discontinuity since that answer.
  bool has_counter_gap_ = false;
  UnixTime durable_ceiling_;
  UnixTime moved_page_end_;
  std::optional<TimeAnchor> allowance_;
  UnixTime ceiling_;
  UnixTime inherited_ceiling_;
  /// The value of `inherited_ceiling_` before a provisional extension.
  std::optional<UnixTime> unextended_ceiling_;
  /// Of the last save that started.
  UnixTime saved_ceiling_;
  bool needs_save_ = false;
  /// Set from the start until the first answer.
  std::optional<TimeAnchor> system_clock_;
  /// As in Calibration.
  bool has_accurate_system_clock_ = false;
  Duration disputed_jump_{};
};

/// The ceiling is this far ahead of served time: three save intervals, so two saves may fail.
inline constexpr Duration kCeilingLead = std::chrono::seconds{30};

}  // namespace curlew
