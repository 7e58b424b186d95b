#include "audit/auditor.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "client/segment_builder.h"

#include "common/time_text.h"
#include "ntp/relay_identity.h"

namespace curlew {
namespace {

/// A daemon that has just started or resumed narrows its bound within this time.
constexpr Duration kRecoveryDuration = std::chrono::seconds{5};

/// A bound that a brief fault has widened recovers within this time.
constexpr Duration kMaxTransientDuration = std::chrono::minutes{1};

/// Returns whether the bound was above the tolerance while the daemon ran with a fresh quorum.
bool is_only_wide(GradedPeriod part) {
  return part.grade == Grade::kAboveTolerance &&
         part.limits.reset(static_cast<std::size_t>(ServiceLimit::kDistantQuorum)).none() &&
         (part.causes &
          (to_causes(FailureCause::kDaemonRestart) | to_causes(FailureCause::kDaemonPause)))
             .none();
}

Period get_requested_period(const AuditSettings& settings) {
  return {std::clamp(settings.begin.value_or(kAllTime.begin), kAllTime.begin, kAllTime.end),
          std::clamp(settings.end.value_or(kAllTime.end), kAllTime.begin, kAllTime.end)};
}

bool may_have_declarations(const HistoryBlock& block) {
  return std::ranges::any_of(block.servers, [&block](const ServerRecord& server) {
    return !block.declarations || server.declarations != ServerDeclarations{} ||
           decode_relay_identity(server.stratum, server.reference_id);
  });
}

/// `recorded_period` is that from the earliest to the latest record. Fails if the result is empty.
Result<Period> select_period(const AuditSettings& settings,
                             const std::optional<Period>& recorded_period) {
  Period period = get_requested_period(settings);
  if (recorded_period) {
    period = {settings.begin ? period.begin : recorded_period->begin,
              settings.end ? period.end : recorded_period->end};
  } else if (!settings.begin || !settings.end) {
    return make_input_error("the history has no record in the requested period");
  }
  if (period.is_empty()) {
    return make_input_error("the period must end after its start {}, got {}",
                            format_time(period.begin), format_time(period.end));
  }
  return period;
}

}  // namespace

Auditor::Auditor(const AuditSettings& settings, ContradictionFinder finder)
    : settings_(settings),
      requested_period_(get_requested_period(settings)),
      report_{.tolerance = settings.tolerance},
      span_grader_(dater_, status_explainer_, timeline_, requested_period_, settings.tolerance),
      system_clock_grader_(dater_, requested_period_, settings.tolerance),
      server_tracker_(dater_, requested_period_, report_),
      contradiction_finder_(std::move(finder)),
      is_before_period_(!settings.begin) {}

void Auditor::add_block(const HistoryBlock& block, bool is_thinned) {
  is_before_period_ = is_before_period_ && is_thinned;
  ungraded_block_count_ += is_before_period_ ? 1 : 0;
  // Unlike the result of std::bind_front(), this fits into a std::function without an allocation.
  lookahead_.add_block(block, [this](const HistoryBlock& dated_block, const Segment& estimate) {
    grade_block(dated_block, estimate);
  });
}

void Auditor::grade_block(const HistoryBlock& block, const Segment& later_estimate) {
  const bool is_graded = ungraded_block_count_ == 0;
  ungraded_block_count_ -= is_graded ? 0 : 1;
  const BlockTransition transition = dater_.start_block(block, later_estimate);
  if (transition == BlockTransition::kRepetition) {
    return;
  }
  if (transition >= BlockTransition::kCounterRestart) {
    span_grader_.get_refined_grader().finish_run();
  }
  system_clock_grader_.start_block(block, transition);
  status_explainer_.start_block(block, transition);
  has_declarations_ = has_declarations_ || may_have_declarations(block);
  ServedSpan completed_span;
  const auto add_span = [&](const ServedSpan& recorded_span) {
    if (!is_graded) {
      return;
    }
    const bool needs_margins = !has_declarations_ && !recorded_span.undeclared_margins &&
                               (recorded_span.segment.flags & kRouteCompensatedFlag) == 0;
    if (needs_margins) {
      completed_span = recorded_span;
      completed_span.undeclared_margins.emplace();
    }
    const ServedSpan& span = needs_margins ? completed_span : recorded_span;
    span_grader_.add_span(span);
    system_clock_grader_.add_span(span);
    traceability_tracker_.add_span(span, dater_);
  };
  const Period block_period = dater_.visit_records(block, add_span, [&](const AlarmRecord& record) {
    if (is_graded) {
      add_alarm(record);
    }
  });
  span_grader_.get_refined_grader().add_block(block);
  contradiction_finder_.add_block(block, later_estimate);
  const std::optional<Period> untraceable_period = traceability_tracker_.add_block(
      block, transition, block_period, contradiction_finder_.get_holdover_tracker());
  if (!is_graded) {
    last_block_end_ = block_period.end;
    return;
  }
  if (transition != BlockTransition::kContinuation) {
    add_transition(block, transition, block_period);
    last_sample_counter_.reset();
  }
  add_pauses(block);
  add_stalled_commits(block);
  add_system_clock_date(block, block_period);
  last_block_end_ = block_period.end;

  AuditedHost& host = report_.host;
  update_text(host.machine_id, block.counter_identity.machine_id);
  update_text(host.host_name, block.host_name);
  if (const Period part = requested_period_.intersect_with(untraceable_period.value_or(Period{}));
      !part.is_empty()) {
    host.untraceable_period = host.untraceable_period.value_or(part).extend_over(part);
  }
  if (const Period period = requested_period_.intersect_with(block_period); !period.is_empty()) {
    add_description(block, period);
  }
}

void Auditor::add_description(const HistoryBlock& block, const Period& period) {
  AuditedHost& host = report_.host;
  if (host.first_block_id.empty()) {
    host.first_block_id = fmt::format(
        "{} {} {} {} {}", host.machine_id, block.counter_identity.boot_id, block.host_name,
        block.end_counter, block.system_time.time_since_epoch().count());
  }
  if (block.is_freeze_detectable) {
    host.is_freeze_detectable =
        host.is_freeze_detectable.value_or(true) && *block.is_freeze_detectable;
  }
  if (block.declarations && std::ranges::count(host.declarations, *block.declarations) == 0) {
    host.declarations.push_back(*block.declarations);
  }
  server_tracker_.add_block(block, period);
}

Result<AuditReport> Auditor::finish_report(const ContradictionFinder& alias_finder) {
  lookahead_.release_blocks(std::bind_front(&Auditor::grade_block, this));
  contradiction_finder_.finish_history();
  CURLEW_ASSIGN_OR_RETURN(const Period period,
                          select_period(settings_, span_grader_.get_recorded_period()));

  for (const Period& outage : moved_outages_) {
    timeline_.add_period(
        {.period = outage, .grade = Grade::kUnsynchronized, .is_dated_by_system_clock = true});
  }
  contradiction_finder_.add_periods(alias_finder);
  contradiction_finder_.visit_periods([&](const Period& contradicted_period, FailureCause cause) {
    if (const Period part = period.intersect_with(contradicted_period); !part.is_empty()) {
      timeline_.add_period(
          {.period = part, .grade = Grade::kContradicted, .causes = to_causes(cause)});
      system_clock_grader_.add_contradiction(part, cause);
    }
  });
  add_unrefined_periods(period);
  report_.host.period = {period.begin, period.begin};
  GradedPeriod joined{report_.host.period};
  Duration unexplained_duration{};
  timeline_.visit_periods(period, [&](GradedPeriod part) {
    // One restart or outage does not explain a bound that is also too wide without it.
    unexplained_duration =
        is_only_wide(part) ? unexplained_duration + part.period.get_duration() : Duration{};
    if (unexplained_duration > kMaxTransientDuration) {
      part.causes |= to_causes(FailureCause::kDistantServers);
    }
    if ((part.causes & to_causes(FailureCause::kFalseDeclarations)).any()) {
      report_.host.doubted_declaration_duration += part.period.get_duration();
    }
    report_.host.add_refined_period(part);
    if (part.grade == joined.grade &&
        (part.grade != Grade::kProved || part.undeclared_grade == joined.undeclared_grade)) {
      joined.append_period(part);
    } else {
      add_graded_period(std::exchange(joined, part));
    }
  });
  add_graded_period(joined);
  report_.host.violation_count = report_.violations.size();
  report_.host.system_clock = system_clock_grader_.summarize_period(period);
  server_tracker_.finish_report();
  return std::move(report_);
}

void Auditor::add_unrefined_periods(const Period& period) {
  const auto add_period = [&](const Period& unrefined_period) {
    if (const Period part = period.intersect_with(unrefined_period); !part.is_empty()) {
      timeline_.add_period({.period = part, .grade = Grade::kGap, .is_unrefined = true});
    }
  };
  RefinedGrader& grader = span_grader_.get_refined_grader();
  grader.finish_run();
  grader.get_failures().visit_elements(add_period);
  contradiction_finder_.list_unrefined_periods().visit_periods(add_period);
}

void Auditor::add_alarm(const AlarmRecord& record) {
  const Alarm& alarm = record.alarm;
  if (const UnixTime time = dater_.estimate_time(record.counter);
      time >= requested_period_.begin && time < requested_period_.end) {
    report_.alarms.push_back(
        {time, alarm.kind, alarm.is_active, report_.alarm_messages.size(), alarm.message.size()});
    report_.alarm_messages.append_elements(alarm.message);
    if (alarm.is_active) {
      report_.host.alarms[alarm.kind].add_event({time, time});
    }
  }
}

void Auditor::add_transition(const HistoryBlock& block, BlockTransition transition,
                             const Period& period) {
  const Period gap{last_block_end_, period.begin};
  if (transition == BlockTransition::kDaemonRestart) {
    const UnixTime start_time = block.statuses.empty()
                                    ? period.begin
                                    : dater_.estimate_time(block.statuses.front().counter);
    add_interruption(FailureCause::kDaemonRestart, {last_block_end_, start_time});
    return;
  }
  if (transition == BlockTransition::kReboot) {
    add_interruption(FailureCause::kReboot, gap);
  } else if (transition == BlockTransition::kOmission) {
    add_cause(FailureCause::kMissingRecords, gap);
  } else if (transition == BlockTransition::kFirstBlock) {
    add_cause(FailureCause::kBeforeFirstRecord, {requested_period_.begin, period.begin});
  }
  if (transition >= BlockTransition::kReboot && !block.spans.empty() &&
      block.spans.front().is_start_of_page()) {
    add_cause(FailureCause::kDaemonStart, {period.begin, period.begin + kRecoveryDuration});
  }
}

void Auditor::add_pauses(const HistoryBlock& block) {
  const CounterTicks max_regular_ticks = 2 * block.counter_identity.nominal_ticks_per_second;
  for (const ClockSample& sample : block.clock_samples) {
    const CounterTicks counter = sample.counter.latest;
    const CounterTicks last_counter =
        std::exchange(last_sample_counter_, counter).value_or(counter);
    if (counter - last_counter <= max_regular_ticks) {
      continue;
    }
    if (const Period period{dater_.estimate_time(last_counter), dater_.estimate_time(counter)};
        period.get_duration() > kMaxClockSampleInterval) {
      add_interruption(FailureCause::kDaemonPause, period);
    }
  }
}

void Auditor::add_stalled_commits(const HistoryBlock& block) {
  for (const CounterRange& range : block.stalled_commits) {
    if (const Period part = requested_period_.intersect_with(
            {dater_.estimate_time(range.earliest), dater_.estimate_time(range.latest)});
        !part.is_empty()) {
      timeline_.add_period({.period = part,
                            .grade = Grade::kUnsynchronized,
                            .causes = to_causes(FailureCause::kDaemonPause)});
    }
  }
}

/// If the system clock is behind the last estimate of an earlier run, either may be wrong, so the
/// outage fills the gaps at both dates.
void Auditor::add_system_clock_date(const HistoryBlock& block, const Period& period) {
  constexpr Duration kMaxDateDifference = std::chrono::seconds{1};
  if (dater_.has_estimate() || period.is_empty() ||
      block.system_time >= period.end - kMaxDateDifference) {
    return;
  }
  const Period outage{block.system_time - period.get_duration(), block.system_time};
  if (!moved_outages_.empty() &&
      std::chrono::abs(outage.begin - moved_outages_.back().end) <= kMaxDateDifference) {
    moved_outages_.back() = moved_outages_.back().extend_over(outage);
  } else {
    moved_outages_.push_back(outage);
  }
}

void Auditor::add_interruption(FailureCause cause, const Period& period) {
  if (period.end >= requested_period_.begin && period.begin < requested_period_.end) {
    report_.host.interruptions[cause].add_event({std::min(period.begin, period.end), period.end});
  }
  add_cause(cause,
            {period.begin,
             period.end + (cause == FailureCause::kReboot ? Duration{} : kRecoveryDuration)});
}

void Auditor::add_cause(FailureCause cause, const Period& period) {
  if (const Period part = requested_period_.intersect_with(period); !part.is_empty()) {
    timeline_.add_period({.period = part, .grade = Grade::kGap, .causes = to_causes(cause)});
  }
}

void Auditor::add_graded_period(GradedPeriod part) {
  if (part.grade != Grade::kGap) {
    part.causes &= ~kGapCauses;
  }
  // A start does not explain a failure that outlasts it.
  if (part.grade == Grade::kGap || part.period.get_duration() > kRecoveryDuration) {
    part.causes &= ~to_causes(FailureCause::kDaemonStart);
  }
  if (part.grade == Grade::kGap && part.period.end > last_block_end_ &&
      part.period.end == requested_period_.end) {
    part.causes |= to_causes(FailureCause::kAfterLastRecord);
  } else if (part.grade == Grade::kGap && part.causes.none()) {
    part.causes = to_causes(FailureCause::kTimeJump);
  }
  report_.host.add_period(part);
  if (!part.period.is_empty() && part.grade >= Grade::kAboveTolerance) {
    (part.grade == Grade::kGap ? report_.gaps : report_.violations).push_back(part);
  }
}

}  // namespace curlew
