// The members of Timekeeper that limit jumps of served time.

#include <algorithm>
#include <tuple>

#include "common/duration_text.h"
#include "host/timekeeper.h"

namespace curlew {

void Timekeeper::restore_unattended_page() {
  // The previous daemon may have died after it ended the answers, and before it had a new bound.
  if (const Segment* segment = publisher_.find_newest_segment([](const Segment& candidate) {
        return candidate.span_ticks != 0 || !has_estimate(candidate);
      });
      segment != nullptr && segment->span_ticks != 0) {
    // A deadline that was set after an unnoticed jump does not limit what was served before it.
    const Segment* original = publisher_.find_newest_segment([segment](const Segment& candidate) {
      return candidate.start_counter == segment->start_counter &&
             candidate.span_ticks > segment->span_ticks;
    });
    const std::optional<Estimate> estimate =
        has_restored_bound_ ? estimator_->update_estimate(now_) : std::nullopt;
    unattended_page_ = {original != nullptr ? *original : *segment,
                        estimate ? estimate->bound.fresh_until : CounterTime::min()};
  }
}

/// Returns the latest time at which a segment since the last consent was set to end.
UnixTime Timekeeper::find_latest_segment_end() const {
  UnixTime latest_end;
  std::ignore = publisher_.find_newest_segment([&](const Segment& segment) {
    if (segment.span_ticks != 0) {
      latest_end = std::max(latest_end, leap_tracker_.to_continuous(get_end_time(segment)));
    }
    return segment.start_time_ns <= 0;
  });
  return latest_end;
}

void Timekeeper::restore_guards(const HostSettings& settings, const ResumePlan& plan) {
  jump_guard_ = JumpGuard(settings.guards);
  jump_guard_.set_max_counter_error(settings.envelope.max_nominal_error);
  const UnixTime page_time = get_start_time(publisher_.get_segment());
  restore_unattended_page();
  if (plan.calibration != nullptr) {
    // A page that was reset shows a backward jump of the counter that did not reach the last save.
    ResumePlan page_plan = plan;
    page_plan.is_same_counter_run &=
        !publisher_.is_page_new() || publisher_.get_segment().start_time_ns <= 0;
    jump_guard_.restore_state(page_plan, page_time, now_);
    if (plan.is_same_boot) {
      jump_guard_.limit_durable_ceiling(
          std::max(plan.confirmed_ceiling, find_latest_segment_end()));
    }
    if (settings.guards.may_have_moved_page && plan.is_same_boot && publisher_.is_page_new()) {
      jump_guard_.wait_for_moved_page(*plan.calibration);
    }
    if (plan.is_same_counter_run) {
      plausibility_guard_.disable_checks();
    }
  }
  // A consent lowers the page's time, and earlier answers no longer count.
  const Segment* last_answer = publisher_.find_newest_segment([](const Segment& segment) {
    return answers_at_start(segment) || segment.start_time_ns <= 0;
  });
  if (last_answer != nullptr && answers_at_start(*last_answer)) {
    record_segment(*last_answer);
    if (is_serving_inherited_segment()) {
      jump_guard_.check_saved_ceiling(now_);
    }
  } else if (plan.has_unread_calibration && publisher_.is_page_new()) {
    is_ceiling_unread_ = true;
    jump_guard_.refuse_all_times();
  } else if (!plan.is_same_boot && settings.system_time) {
    read_system_time_ = settings.read_system_time;
    jump_guard_.extend_ceiling(leap_tracker_.to_continuous(*settings.system_time));
  }
  jump_guard_.record_past_time(page_time, now_);
  // Within a boot, the system clock has run all the time.
  if ((plan.calibration != nullptr && !plan.is_same_boot) || !settings.system_time) {
    jump_guard_.permit_unverified_downtime();
  }
  if (settings.system_time) {
    jump_guard_.permit_time(leap_tracker_.to_continuous(*settings.system_time), now_);
    jump_guard_.record_system_clock({now_, leap_tracker_.to_continuous(*settings.system_time)});
  }
}

void Timekeeper::record_durable_ceiling(UnixTime ceiling) {
  if (is_at_answer_ceiling(last_estimate_.time + (now_ - last_estimate_.counter) +
                           kUpdateTimeout) &&
      (published_estimate_ || has_inherited_segment_)) {
    schedule_update({});
  }
  jump_guard_.record_durable_ceiling(ceiling);
  if (const std::optional<UnixTime> answer_ceiling = jump_guard_.get_answer_ceiling();
      answer_ceiling && is_serving_inherited_segment()) {
    publisher_.extend_segment(leap_tracker_.to_utc(*answer_ceiling));
    if (const Segment& segment = publisher_.get_segment();
        unattended_page_ && unattended_page_->segment.start_counter == segment.start_counter &&
        unattended_page_->segment.span_ticks < segment.span_ticks) {
      unattended_page_->segment = segment;
    }
  }
}

void Timekeeper::record_segment(const Segment& segment) {
  if (answers_at_start(segment)) {
    jump_guard_.record_answer(
        {scale_.to_counter_time(segment.start_counter), get_start_time(segment)});
    plausibility_guard_.disable_checks();
  } else {
    // After a forward jump of the counter, the page has run ahead of the last recorded answer.
    jump_guard_.record_past_time(get_start_time(segment), now_);
  }
}

/// Until a quorum confirms the page of an earlier daemon, the counter may have run through all of
/// its last segment and jumped back unnoticed.
void Timekeeper::check_unattended_page(const Bound& bound) {
  // A false declaration explains a smaller difference, and hides no jump that agreement would not.
  constexpr Duration kMaxDifference{5 * kMaxBoundNs};
  if (!unattended_page_) [[likely]] {
    return;
  }
  const Segment& segment = unattended_page_->segment;
  const std::int64_t end_time_ns = get_end_time(segment).time_since_epoch().count();
  const UnixTime page_time{Duration{extrapolate_estimate(segment, now_ticks_)}};
  const UnixTime earliest = leap_tracker_.to_utc(bound.earliest);
  const UnixTime latest = leap_tracker_.to_utc(bound.latest);
  const bool has_expired = earliest > UnixTime{Duration{end_time_ns}};
  const bool is_contradicted =
      page_time < earliest - kMaxDifference || page_time > latest + kMaxDifference;
  const bool is_confirmed =
      bound.fresh_until > unattended_page_->fresh_until && latest - earliest < kMaxDifference;
  if (is_contradicted && !has_expired) {
    publisher_.end_estimate(end_time_ns);
    has_inherited_segment_ = false;
  }
  if (has_expired || is_contradicted || is_confirmed) {
    unattended_page_.reset();
  }
}

void Timekeeper::handle_counter_disruption(const HostSettings& settings,
                                           CounterTicks begin_counter) {
  publisher_.end_estimate_since(begin_counter);
  jump_guard_.permit_disruption();
  epochs_.rate = now_ticks_;
  // Another machine's oscillator can differ by 100 ppm, so nothing that was learned applies.
  check_contradictions(estimator_->get_diagnostics(now_));
  earlier_contradiction_count_ += std::exchange(contradiction_count_, 0);
  estimator_ = settings.estimator_factory(make_estimator_settings(settings));
  has_restored_bound_ = false;
}

/// Returns whether `time` may be served, and otherwise withholds it.
bool Timekeeper::apply_guards(UnixTime time) {
  last_estimate_ = {now_, time};
  if (jump_guard_.has_disputed_jump()) [[unlikely]] {
    // The servers that made a jump may be the first to answer after its contradiction.
    const std::vector<SourceDiagnostics> sources = get_sources();
    if ((published_estimate_ && now_ >= acquisition_end_) ||
        std::ranges::all_of(sources,
                            [](const auto& source) { return source.latest.has_value(); })) {
      jump_guard_.review_disputed_jump(sources, now_);
    }
  }
  if (const std::optional<Duration> jump = jump_guard_.find_refused_jump(time, now_)) {
    withhold_time(ServiceLimit::kForwardJump);
    alarms_.raise_alarm(AlarmKind::kForwardJump,
                        fmt::format("refused a forward jump of {}", format_duration(*jump)));
    return false;
  }
  alarms_.clear_alarm(AlarmKind::kForwardJump);
  if (jump_guard_.has_provisional_ceiling() && read_system_time_) {
    jump_guard_.limit_provisional_ceiling(leap_tracker_.to_continuous(read_system_time_()));
  }
  if (const std::optional<Duration> wait = jump_guard_.find_ceiling_wait(time)) {
    withhold_time(ServiceLimit::kBehindServedTime);
    // A short wait is the normal result of a fast reboot.
    if (*wait <= kCeilingLead) {
      schedule_update(*wait + kWaitMargin);
    } else if (jump_guard_.is_waiting_for_moved_page(time)) {
      alarms_.raise_alarm(AlarmKind::kBehindServedTime,
                          fmt::format("the previous clock page may have been moved, and can answer "
                                      "for another {}; a runtime_dir on tmpfs avoids this wait",
                                      format_duration(*wait)));
    } else {
      alarms_.raise_alarm(
          AlarmKind::kBehindServedTime,
          is_ceiling_unread_
              ? "the saved ceiling is unknown until the calibration has been read"
              : fmt::format("the servers are {} behind the saved ceiling", format_duration(*wait)));
    }
    return false;
  }
  if (const auto reason =
          plausibility_guard_.find_refusal_reason(time, now_, *estimator_, votes_)) {
    withhold_time(ServiceLimit::kImplausibleTime);
    alarms_.raise_alarm(AlarmKind::kImplausibleTime, *reason);
    return false;
  }
  alarms_.clear_alarm(AlarmKind::kImplausibleTime);
  return true;
}

bool Timekeeper::accept_time_jump(std::string_view operator_name) {
  const ServiceLimit limit = find_limit(now_ticks_);
  if (!needs_consent(limit)) {
    return false;
  }
  alarms_.raise_alarm(
      AlarmKind::kOperatorConsent,
      limit == ServiceLimit::kImplausibleTime
          ? fmt::format("{} accepted an implausible time", operator_name)
          : fmt::format("{} accepted a {} time jump", operator_name,
                        limit == ServiceLimit::kForwardJump ? "forward" : "backward"));
  alarms_.clear_alarm(AlarmKind::kOperatorConsent);
  // The consent covers the time that the operator saw, not a later jump.
  plausibility_guard_.accept_time(last_estimate_);
  if (limit == ServiceLimit::kBehindServedTime) {
    jump_guard_.accept_backward_jump(last_estimate_);
    publisher_.forget_served_time();
  } else {
    jump_guard_.permit_time(last_estimate_.time + (now_ - last_estimate_.counter), now_);
  }
  is_ceiling_unread_ = false;
  update_page();
  return true;
}

}  // namespace curlew
