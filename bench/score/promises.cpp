#include "bench/score/promises.h"

#include <fmt/format.h>

#include <utility>

#include "bench/score/score_limits.h"
#include "bench/score/statistics.h"
#include "common/duration_text.h"
#include "common/number_text.h"

namespace curlew {
namespace {

using accumulators::BoundChecks;
using accumulators::HostCell;
using accumulators::HostViolations;

bool exceeds_miss_limit(accumulators::Sum miss_count, accumulators::Sum answer_count) {
  return miss_count.value > answer_count.value / score_limits::kAnswersPerPermittedMiss;
}

bool breaks_bound(const BoundChecks& checks) {
  return exceeds_miss_limit(checks.uncovered_count, checks.answer_count) ||
         checks.oversized_count.value > 0;
}

bool breaks_rate_bound(const HostCell& host) {
  return exceeds_miss_limit(host.rate_uncovered_count, host.rate_bound_count);
}

/// Returns the checks of the host's answers and wide intervals together.
BoundChecks get_recorded_checks(const TallyData& data, std::size_t host_index) {
  const accumulators::RecordCell& records = data.host_records.read_cell(host_index);
  BoundChecks checks = data.hosts.read_cell(host_index).probes;
  checks.answer_count.add_value(records.wide_interval_count.value);
  checks.uncovered_count.add_value(records.wide_uncovered_count.value);
  return checks;
}

bool breaks_refined_bound(const accumulators::RefinementCell& refinements) {
  return exceeds_miss_limit(refinements.uncovered_count, refinements.interval_count);
}

PromiseVerdict make_broken_verdict(std::string_view name, const std::vector<std::string>& causes) {
  return {name, PromiseStatus::kBroken, fmt::to_string(fmt::join(causes, "; "))};
}

/// Applies the rule of the bound promise to `checks` of every host.
PromiseVerdict evaluate_bound_checks(std::string_view name, const TallyData& data,
                                     BoundChecks HostCell::*checks, std::string_view noun) {
  BoundChecks total;
  std::int64_t failing_host_count = 0;
  std::size_t worst_host_index = 0;
  double worst_coverage = 1;
  for (std::size_t host_index = 0; host_index < data.layout.host_count; ++host_index) {
    const BoundChecks& host = data.hosts.read_cell(host_index).*checks;
    merge_into(total, host);
    failing_host_count += exceeds_miss_limit(host.uncovered_count, host.answer_count);
    if (const double coverage = compute_coverage(host).value_or(1); coverage < worst_coverage) {
      worst_coverage = coverage;
      worst_host_index = host_index;
    }
  }

  std::vector<std::string> causes;
  if (failing_host_count > 0) {
    causes.push_back(fmt::format("{} below 99.9% coverage of {}s, the worst is host {} at {}",
                                 format_count(failing_host_count, "host"), noun, worst_host_index,
                                 format_share(worst_coverage)));
  }
  if (total.oversized_count.value > 0) {
    causes.push_back(format_count(total.oversized_count.value, noun) + " with a bound over 1 ms");
  }
  if (!causes.empty()) {
    return make_broken_verdict(name, causes);
  }
  if (total.answer_count.value == 0) {
    return {name, PromiseStatus::kNotExercised, "no answers"};
  }
  return {name, PromiseStatus::kHeld,
          fmt::format("{}, {} coverage on the worst host, no bound over 1 ms",
                      format_count(total.answer_count.value, noun), format_share(worst_coverage))};
}

PromiseVerdict evaluate_bound(const TallyData& data) {
  PromiseVerdict probes = evaluate_bound_checks("bound", data, &HostCell::probes, "answer");
  if (probes.status == PromiseStatus::kBroken) {
    return probes;
  }
  if (PromiseVerdict stamps = evaluate_bound_checks("bound", data, &HostCell::stamps, "stamp");
      stamps.status == PromiseStatus::kBroken) {
    return stamps;
  }
  if (const auto relays = data.sum_metrics.find(kFailingRelayMetric);
      relays != data.sum_metrics.end()) {
    return {probes.name, PromiseStatus::kBroken,
            format_count(relays->second.value, "relay") + " below 99.9% coverage of answers"};
  }
  for (std::size_t host_index = 0; host_index < data.layout.host_count; ++host_index) {
    if (const HostCell& host = data.hosts.read_cell(host_index); breaks_rate_bound(host)) {
      return {probes.name, PromiseStatus::kBroken,
              fmt::format("{} of {} on host {} exclude the true rate",
                          format_count(host.rate_uncovered_count.value),
                          format_count(host.rate_bound_count.value, "rate bound"), host_index)};
    }
    if (const BoundChecks checks = get_recorded_checks(data, host_index); breaks_bound(checks)) {
      return {
          probes.name, PromiseStatus::kBroken,
          fmt::format("{} of {} on host {} exclude true time",
                      format_count(checks.uncovered_count.value),
                      format_count(checks.answer_count.value, "recorded interval"), host_index)};
    }
    if (const auto& cell = data.host_refinements.read_cell(host_index);
        breaks_refined_bound(cell)) {
      return {probes.name, PromiseStatus::kBroken,
              fmt::format("{} of {} on host {} exclude true time",
                          format_count(cell.uncovered_count.value),
                          format_count(cell.interval_count.value, "refined interval"), host_index)};
    }
  }
  if (const auto records = merge_all_cells(data.host_records);
      records.wide_interval_count.value > 0) {
    probes.status = PromiseStatus::kHeld;
    probes.evidence += fmt::format("; {} with {} coverage",
                                   format_count(records.wide_interval_count.value, "wide interval"),
                                   format_share(compute_coverage(records)));
  }
  return probes;
}

PromiseVerdict evaluate_liars(const TallyData& data) {
  PromiseVerdict verdict = evaluate_bound_checks("liars", data, &HostCell::liar_probes, "answer");
  if (verdict.status == PromiseStatus::kNotExercised) {
    verdict.evidence += " while one or two servers lied";
  }
  if (verdict.status == PromiseStatus::kBroken) {
    verdict.evidence += ", counting only answers while one or two servers lied";
  }
  if (verdict.status != PromiseStatus::kHeld) {
    return verdict;
  }
  for (std::size_t host_index = 0; host_index < data.layout.host_count; ++host_index) {
    const HostViolations& host = data.host_violations.read_cell(host_index);
    if (exceeds_miss_limit(host.excess_width_count, host.width_check_count)) {
      return {verdict.name, PromiseStatus::kBroken,
              fmt::format("{} of {} on host {} wider than with the liars silent",
                          format_count(host.excess_width_count.value),
                          format_count(host.width_check_count.value, "answer"), host_index)};
    }
  }
  if (const std::int64_t count = merge_all_cells(data.host_violations).width_check_count.value;
      count > 0) {
    verdict.evidence += fmt::format(", {} checked against the honest width", format_count(count));
  }
  return verdict;
}

PromiseVerdict evaluate_monotonic(const TallyData& data) {
  constexpr std::string_view kName = "monotonic";
  const HostCell total = merge_all_cells(data.hosts);
  for (std::size_t host_index = 0; host_index < data.layout.host_count; ++host_index) {
    if (const auto count = data.hosts.read_cell(host_index).backward_step_count.value; count > 0) {
      return {kName, PromiseStatus::kBroken,
              fmt::format("{}, {} on host {}",
                          format_count(total.backward_step_count.value, "backward step"),
                          format_count(count), host_index)};
    }
  }
  BoundChecks reads = total.probes;
  merge_into(reads, total.stamps);
  if (reads.answer_count.value == 0) {
    return {kName, PromiseStatus::kNotExercised, "no answers"};
  }
  return {kName, PromiseStatus::kHeld,
          "no backward step in " + format_count(reads.answer_count.value, "answer")};
}

PromiseVerdict evaluate_calibration(const accumulators::RestartTotals& restarts) {
  constexpr std::string_view kName = "calibration";
  std::vector<std::string> causes;
  if (restarts.lost_calibration_count.value > 0) {
    causes.push_back(format_count(restarts.lost_calibration_count.value, "restart") +
                     " did not load the last calibration reported as saved");
  }
  if (restarts.unused_rate_count.value > 0) {
    causes.push_back(format_count(restarts.unused_rate_count.value, "first answer") +
                     " did not use the saved rate");
  }
  if (!causes.empty()) {
    causes.push_back(fmt::format("see host {}", restarts.first_failing_host_index.value));
    return make_broken_verdict(kName, causes);
  }
  if (restarts.calibration_check_count.value == 0) {
    return {kName, PromiseStatus::kNotExercised, "no restart with a saved calibration on its disk"};
  }
  return {kName, PromiseStatus::kHeld,
          format_count(restarts.calibration_check_count.value, "restart") +
              " resumed from the last saved calibration"};
}

PromiseVerdict evaluate_results(const StorageSummary& storage) {
  constexpr std::string_view kName = "results";
  if (!storage.lost_batches.empty()) {
    return make_broken_verdict(kName, storage.lost_batches);
  }
  if (storage.batch_count == 0) {
    return {kName, PromiseStatus::kNotExercised, "the run was not stored"};
  }
  return {kName, PromiseStatus::kHeld,
          format_count(storage.batch_count, "batch", "es") + " read back intact"};
}

void add_violation_extent(const TallyData& data, PromiseVerdict& verdict) {
  accumulators::TimeRange times;
  std::int64_t host_count = 0;
  for (std::size_t host_index = 0; host_index < data.layout.host_count; ++host_index) {
    for (const BrokenPromise& promise : list_broken_promises(data, host_index)) {
      if (promise.name == verdict.name) {
        merge_into(times, promise.times);
        ++host_count;
      }
    }
  }
  if (const std::string hosts = format_count(host_count, "host");
      host_count > 1 && !verdict.evidence.starts_with(hosts)) {
    verdict.evidence += fmt::format("; {} broke it in all", hosts);
  }
  if (!times.is_empty()) {
    verdict.first_violation_time = Duration{times.first_ns.value};
    verdict.last_violation_time = Duration{times.last_ns.value};
    const auto format_seconds = [](Duration time) {
      return format_duration(std::chrono::duration_cast<std::chrono::seconds>(time));
    };
    verdict.evidence +=
        fmt::format("; from {} to {}", format_seconds(*verdict.first_violation_time),
                    format_seconds(*verdict.last_violation_time));
  }
}

}  // namespace

std::vector<BrokenPromise> list_broken_promises(const TallyData& data, std::size_t host_index) {
  const HostCell& host = data.hosts.read_cell(host_index);
  const HostViolations& violations = data.host_violations.read_cell(host_index);
  std::vector<BrokenPromise> promises;
  if (breaks_bound(host.probes) || breaks_bound(host.stamps) || breaks_rate_bound(host) ||
      breaks_bound(get_recorded_checks(data, host_index)) ||
      breaks_refined_bound(data.host_refinements.read_cell(host_index))) {
    promises.push_back({"bound", violations.bound});
  }
  if (breaks_bound(host.liar_probes) ||
      exceeds_miss_limit(violations.excess_width_count, violations.width_check_count)) {
    promises.push_back({"liars", violations.liars});
  }
  if (host.backward_step_count.value > 0) {
    promises.push_back({"monotonic", violations.monotonic});
  }
  // A tally of version 1 names only the first failing host.
  if (!violations.calibration.is_empty() ||
      std::cmp_equal(data.restarts.first_failing_host_index.value, host_index)) {
    promises.push_back({"calibration", violations.calibration});
  }
  return promises;
}

std::array<PromiseVerdict, 5> evaluate_promises(const TallyData& data,
                                                const StorageSummary& storage) {
  std::array verdicts{evaluate_bound(data), evaluate_liars(data), evaluate_monotonic(data),
                      evaluate_calibration(data.restarts), evaluate_results(storage)};
  for (PromiseVerdict& verdict : verdicts) {
    if (verdict.status == PromiseStatus::kBroken) {
      add_violation_extent(data, verdict);
    }
  }
  return verdicts;
}

}  // namespace curlew
