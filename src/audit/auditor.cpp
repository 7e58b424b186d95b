#include "audit/auditor.h"

#include <fmt/format.h>

#include <algorithm>

#include "audit/history_files.h"
#include "client/segment_builder.h"
#include "common/text.h"
#include "common/time_text.h"

namespace curlew {
namespace {

/// A server that changes its reference ID with each reply must not fill the report.
constexpr std::size_t kMaxReferenceCount = 8;

Period get_requested_period(const AuditSettings& settings) {
  constexpr UnixTime kMinTime{Duration{-kMaxTimeNs}};
  constexpr UnixTime kMaxTime{Duration{kMaxTimeNs}};
  return {std::clamp(settings.begin.value_or(kMinTime), kMinTime, kMaxTime),
          std::clamp(settings.end.value_or(kMaxTime), kMinTime, kMaxTime)};
}

template <typename Value>
void insert_distinct(std::vector<Value>& values, const Value& value) {
  if (std::ranges::find(values, value) == values.end()) {
    values.push_back(value);
  }
}

}  // namespace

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

Auditor::Auditor(const AuditSettings& settings)
    : settings_(settings),
      requested_period_(get_requested_period(settings)),
      grader_(requested_period_, settings.tolerance),
      report_{.tolerance = settings.tolerance} {}

void Auditor::add_block(const HistoryBlock& block) {
  if (block.counter_identity.boot_id != boot_id_ || block.run_id != run_id_) {
    boot_id_ = block.counter_identity.boot_id;
    run_id_ = block.run_id;
    covered_counter_ = 0;
    grader_.start_run();
  } else if (block.end_counter <= covered_counter_) {
    // The writer repeated this block after a failed write.
    return;
  }
  grader_.start_block(block);
  auto alarm = block.alarms.begin();
  const auto add_alarms_before = [&](CounterTicks counter) {
    for (; alarm != block.alarms.end() && alarm->counter < counter; ++alarm) {
      add_alarm(*alarm);
    }
  };
  std::optional<UnixTime> begin_time;
  for (ServedSpan span : block.spans) {
    // A restarted daemon records the page's ring again.
    span.begin_counter = std::max(span.begin_counter, covered_counter_);
    if (span.begin_counter < span.end_counter) {
      add_alarms_before(span.begin_counter);
      grader_.add_span(block, span);
      add_system_offsets(block, span);
      if (!begin_time) {
        begin_time = grader_.estimate_time(span.begin_counter);
      }
    }
  }
  add_alarms_before(std::numeric_limits<CounterTicks>::max());
  covered_counter_ = block.end_counter;

  report_.host.machine_id = block.counter_identity.machine_id;
  report_.host.host_name = block.host_name;
  const UnixTime end_time = grader_.estimate_time(block.end_counter);
  const Period block_period{begin_time.value_or(end_time), end_time};
  for (const Period& period : declaration_tracker_.add_block(block, block_period)) {
    grader_.mark_contradicted_period(period);
  }
  const Period period = requested_period_.intersect_with(block_period);
  if (period.is_empty()) {
    return;
  }
  if (block.declarations) {
    insert_distinct(report_.host.declarations, *block.declarations);
  }
  for (std::size_t index = 0; index < block.servers.size(); ++index) {
    add_rejections(block, index, add_server(block.servers[index], period));
  }
}

Result<AuditReport> Auditor::finish_report() {
  CURLEW_ASSIGN_OR_RETURN(const Period period,
                          select_period(settings_, grader_.get_recorded_period()));
  report_.host.period = {period.begin, period.begin};
  report_.host.max_bound = grader_.get_max_bound();
  GradedPeriod joined{report_.host.period};
  grader_.get_timeline().visit_periods(period, [&](const GradedPeriod& part) {
    if (part.grade == joined.grade) {
      joined.append_period(part);
    } else {
      add_graded_period(std::exchange(joined, part));
    }
  });
  add_graded_period(joined);
  report_.host.violation_count = report_.violations.size();
  for (const auto& [server_index, rejection] : open_rejections_) {
    report_.rejections.push_back(rejection);
  }
  report_.rejections.visit_elements([&](const ServerRejection& rejection) {
    // Rejections overlap after a backward jump, and their sum must not exceed the period.
    Duration& sum = report_.host.servers[rejection.server_index].rejected_duration;
    sum +=
        std::clamp(rejection.period.get_duration(), Duration::zero(), period.get_duration() - sum);
  });
  return std::move(report_);
}

void Auditor::add_alarm(const AlarmRecord& record) {
  const Alarm& alarm = record.alarm;
  if (alarm.is_active &&
      (alarm.kind == AlarmKind::kContradiction || alarm.kind == AlarmKind::kCounterDiscontinuity)) {
    grader_.mark_contradiction();
  }
  if (const UnixTime time = grader_.estimate_time(record.counter); is_requested(time)) {
    report_.alarms.push_back(
        {time, alarm.kind, alarm.is_active, report_.alarm_messages.size(), alarm.message.size()});
    report_.alarm_messages.append_elements(alarm.message);
    if (alarm.is_active) {
      ++report_.host.alarm_counts[alarm.kind];
    }
  }
}

void Auditor::add_system_offsets(const HistoryBlock& block, const ServedSpan& span) {
  const auto add_offset = [&](CounterTicks counter, std::int64_t system_time_ns) {
    if (counter <= span.begin_counter || counter > span.end_counter) {
      return;
    }
    const Reading reading = evaluate_segment(span.segment, counter);
    if (reading.has_time() && is_requested(UnixTime{Duration{reading.time_ns}})) {
      const Duration offset{reading.time_ns - std::clamp(system_time_ns, -kMaxTimeNs, kMaxTimeNs)};
      const OffsetRange range = report_.host.system_offset.value_or(OffsetRange{offset, offset});
      report_.host.system_offset = {std::min(range.min, offset), std::max(range.max, offset)};
    }
  };
  for (const ClockSample& sample : block.clock_samples) {
    add_offset(sample.counter.get_midpoint(), sample.system_time_ns);
  }
  if (!block.declarations) {
    // A version 1 block has only this reading, which has no bracket.
    add_offset(block.end_counter, block.system_time.time_since_epoch().count());
  }
}

/// Returns the server's index in the report.
std::size_t Auditor::add_server(const ServerRecord& record, const Period& period) {
  std::vector<ServerSummary>& servers = report_.host.servers;
  auto server = std::ranges::find_if(servers, [&record](const ServerSummary& summary) {
    return summary.name == record.name && summary.address == record.address &&
           summary.declarations == record.declarations;
  });
  if (server == servers.end()) {
    server = servers.insert(server, {record.name, record.address, record.declarations, period});
  }
  server->period = server->period.extend_over(period);
  server->is_declaration_disproved |= record.is_declaration_disproved;
  if (record.stratum != 0 && server->references.size() < kMaxReferenceCount) {
    insert_distinct(server->references, {record.stratum, record.reference_id});
  }
  return server - servers.begin();
}

/// `block_index` and `server_index` are one server's indexes in `block` and in the report.
void Auditor::add_rejections(const HistoryBlock& block, std::size_t block_index,
                             std::size_t server_index) {
  for (auto status = block.statuses.begin(); status != block.statuses.end(); ++status) {
    const ServerVerdict verdict = status->verdicts[block_index];
    if (verdict == ServerVerdict::kAccepted) {
      if (const auto ended = open_rejections_.extract(server_index)) {
        report_.rejections.push_back(ended.mapped());
      }
      continue;
    }
    const CounterTicks end_counter =
        status + 1 == block.statuses.end() ? block.end_counter : status[1].counter;
    const ServerRejection rejection{grader_.clip_period(status->counter, end_counter), server_index,
                                    verdict};
    if (rejection.period.is_empty()) {
      continue;
    }
    const auto [entry, is_first] = open_rejections_.try_emplace(server_index, rejection);
    ServerRejection& previous = entry->second;
    if (previous.verdict == verdict && is_adjacent(previous.period.end, rejection.period.begin)) {
      previous.period.end = rejection.period.end;
    } else if (!is_first) {
      report_.rejections.push_back(std::exchange(previous, rejection));
    }
  }
}

void Auditor::add_graded_period(const GradedPeriod& part) {
  report_.host.add_period(part);
  SpillVector<GradedPeriod>& violations = report_.violations;
  if (part.period.is_empty() || part.grade < Grade::kAboveTolerance) {
    return;
  }
  // Rounding makes a bound cross the tolerance several times within a few milliseconds.
  if (!violations.empty() && violations.back().grade == part.grade &&
      is_adjacent(violations.back().period.end, part.period.begin)) {
    violations.back().append_period(part);
  } else if (part.grade == Grade::kGap) {
    report_.gaps.push_back(part.period);
  } else {
    violations.push_back(part);
  }
}

Result<AuditReport> audit_host(const std::filesystem::path& state_directory,
                               const AuditSettings& settings) {
  const std::filesystem::path directory = state_directory / kHistoryDirectoryName;
  const std::string machine_id =
      settings.machine_id ? *settings.machine_id : find_newest_machine_id(directory);
  Auditor auditor(settings);
  bool has_own_block = false;
  std::map<std::string, std::size_t> foreign_block_counts;
  const auto add_block = [&](const HistoryBlock& block) {
    const std::string& block_machine_id = block.counter_identity.machine_id;
    if (block_machine_id == machine_id || equals_ignoring_case(block_machine_id, machine_id)) {
      has_own_block = true;
      auditor.add_block(block);
    } else {
      ++foreign_block_counts[block_machine_id];
    }
  };
  CURLEW_ASSIGN_OR_RETURN(std::vector<std::string> defects, read_history(directory, add_block));
  for (const auto& [foreign_id, block_count] : foreign_block_counts) {
    defects.insert(defects.begin(), fmt::format("{}: ignored {} blocks of another machine, ID {}",
                                                directory.string(), block_count, foreign_id));
  }
  if (!has_own_block) {
    return make_input_error("no history of machine ID {}: {}", machine_id,
                            fmt::join(std::span(defects).first(foreign_block_counts.size()), "; "));
  }
  CURLEW_ASSIGN_OR_RETURN(AuditReport report, auditor.finish_report());
  report.host.state_directory = state_directory;
  report.host.defects = std::move(defects);
  return report;
}

}  // namespace curlew
