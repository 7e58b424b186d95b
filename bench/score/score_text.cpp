#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "bench/score/score_format.h"
#include "common/duration_text.h"
#include "common/number_text.h"
#include "common/text_table.h"

namespace curlew {
namespace {

using Row = std::vector<std::string>;
using Figures = std::vector<std::pair<std::string, std::string>>;

constexpr const char* kNoFigure = "-";

std::string keep_text_if(bool is_observed, const std::string& text) {
  return is_observed ? text : kNoFigure;
}

std::string format_quantiles(const Quantiles& quantiles) {
  return keep_text_if(
      quantiles.sample_count > 0,
      fmt::format("{} / {} / {} / {}", format_figure(quantiles.p50), format_figure(quantiles.p99),
                  format_figure(quantiles.p999), format_figure(quantiles.max)));
}

Figures list_figures(const Score& score) {
  const ProbeSummary& fleet = score.fleet;
  const RestartSummary& restarts = score.restarts;
  const std::chrono::seconds baseline_span{
      static_cast<std::int64_t>(restarts.min_baseline_span_s.value_or(0))};
  Figures figures{
      {"Within 50 us", format_share(fleet.within_target)},
      {"Within 50 us, worst host", format_share(score.worst_host_within_target)},
      {"Within 50 us, worst minute", format_share(score.worst_minute_within_target)},
      {"Answered", format_share(fleet.availability)},
      {"Coverage, worst host", format_share(score.worst_host_coverage)},
      {"Rate coverage, worst host", format_share(score.worst_host_rate_coverage)},
      {"Bound within 50 us", format_share(fleet.bound_within_target)},
      {"Proved within 50 us", format_share(fleet.proved_within_target)},
      {"Bound within 100 us", format_share(fleet.bound_within_100us)},
      {"Answered from learned floors", format_share(fleet.route_compensated_share)},
      {"Error, us (p50 / p99 / p99.9 / max)", format_quantiles(fleet.error_us)},
      {"Bound, us", format_quantiles(fleet.bound_us)},
      {"Fleet spread, us", format_quantiles(score.fleet_spread_us)},
      {"Rate error, ppb", format_quantiles(fleet.rate_error_ppb)},
      {"Rate bound, ppb", format_quantiles(fleet.rate_bound_ppb)},
      {"Restart to first answer, s", format_quantiles(score.resync_s)},
      {"Reboot to within 50 us, s", format_quantiles(restarts.reboot_to_target_s)},
      {"Rate error after reboot, ppb", format_quantiles(restarts.reboot_rate_error_ppb)},
      {"Restarts with no answer", keep_text_if(restarts.unanswered_restart_count > 0,
                                               format_count(restarts.unanswered_restart_count))},
      {"Probes missed by crashed hosts",
       keep_text_if(restarts.crash_count + restarts.crash_missed_probe_count > 0,
                    format_count(restarts.crash_missed_probe_count))},
      {"Shortest baseline after restart",
       keep_text_if(restarts.min_baseline_span_s.has_value(), format_duration(baseline_span))},
      {"Server queue swell",
       keep_text_if(score.server_queue_swell.has_value(),
                    format_figure(score.server_queue_swell.value_or(0)) + "x")},
      {"Requests per path and second",
       keep_text_if(score.requests_per_path_second.has_value(),
                    fmt::format("{:.4f}", score.requests_per_path_second.value_or(0)))},
      {"Probes", format_count(fleet.probe_count)},
      {"Checked stamps",
       keep_text_if(score.checked_stamp_count > 0, format_count(score.checked_stamp_count))},
      {"Exchanges", format_count(score.exchange_count)},
      {"Wall time, s", keep_text_if(score.storage.wall_time > Duration{},
                                    format_figure(to_seconds(score.storage.wall_time)))}};
  for (const auto& [kind, alarm_count] : score.alarms) {
    figures.emplace_back("Alarms: " + kind, format_count(alarm_count));
  }
  for (const auto& [name, value] : score.metrics) {
    figures.emplace_back(name, format_count(value));
  }
  return figures;
}

std::string format_status(PromiseStatus status) {
  return status == PromiseStatus::kBroken ? "BROKEN" : format_status_label(status);
}

}  // namespace

std::string format_status_label(PromiseStatus status) {
  std::string label(get_status_name(status));
  std::ranges::replace(label, '_', ' ');
  return label;
}

std::vector<Row> tabulate_figures(std::span<const Score> scores) {
  std::vector<Row> rows;
  for (std::size_t index = 0; index < scores.size(); ++index) {
    for (auto& [label, text] : list_figures(scores[index])) {
      auto row = std::ranges::find(rows, label, [](const Row& cells) { return cells[0]; });
      if (row == rows.end()) {
        row = rows.emplace(row, scores.size() + 1, kNoFigure);
        row->front() = label;
      }
      row->at(index + 1) = std::move(text);
    }
  }
  std::erase_if(rows, [&](const Row& row) {
    return std::ranges::count(row, kNoFigure) == std::ssize(scores);
  });
  return rows;
}

std::string format_run_settings(const RunDescription& run) {
  const std::string warmup = run.warmup > Duration{}
                                 ? fmt::format(" after {} of warmup", format_duration(run.warmup))
                                 : "";
  return fmt::format("{}, {}, {}{}, seed {}", run.mode, format_count(count_hosts(run), "host"),
                     format_duration(run.duration - run.warmup), warmup, run.seed);
}

std::vector<std::string> list_run_defects(const Score& score) {
  std::vector<std::string> defects;
  defects.reserve(score.storage.missing.size() + score.invalid_reasons.size());
  for (const std::string& missing : score.storage.missing) {
    defects.push_back("Missing: " + missing);
  }
  for (const std::string& reason : score.invalid_reasons) {
    defects.push_back("Invalid: " + reason);
  }
  if (score.verdict == RunVerdict::kInconclusive) {
    defects.emplace_back("Inconclusive: no host answered a probe");
  }
  return defects;
}

std::string format_score_text(const Score& score) {
  std::vector<Row> heading{{fmt::format("{} ({}): {}", score.run.scenario_name, score.run.estimator,
                                        format_run_settings(score.run))}};
  if (!score.storage.run_id.empty()) {
    heading.push_back({"Run " + score.storage.run_id});
  }
  std::vector<Row> promises;
  promises.reserve(score.promises.size());
  for (const PromiseVerdict& promise : score.promises) {
    promises.push_back({fmt::format("Promise {}, {}", promises.size() + 1, promise.name),
                        format_status(promise.status), promise.evidence});
  }
  std::vector<Row> verdict;
  for (const std::string& defect : list_run_defects(score)) {
    verdict.push_back({defect});
  }
  verdict.push_back({fmt::format("Verdict: {}", get_verdict_name(score.verdict))});
  return fmt::format("{}\n{}\n{}\n{}", format_table(heading),
                     format_table(tabulate_figures({&score, 1})), format_table(promises),
                     format_table(verdict));
}

std::string format_score_comparison(std::span<const Score> scores) {
  std::vector<Row> rows;
  const auto append_row = [&](const std::string& label, const auto& get_text) {
    Row& row = rows.emplace_back(1, label);
    for (const Score& score : scores) {
      row.emplace_back(get_text(score));
    }
  };
  append_row("Scenario", [](const Score& score) { return score.run.scenario_name; });
  append_row("Estimator", [](const Score& score) { return score.run.estimator; });
  append_row("Run", [](const Score& score) { return score.storage.run_id; });
  std::ranges::move(tabulate_figures(scores), std::back_inserter(rows));
  for (std::size_t index = 0; !scores.empty() && index < scores[0].promises.size(); ++index) {
    append_row(fmt::format("Promise {}, {}", index + 1, scores[0].promises[index].name),
               [index](const Score& score) { return format_status(score.promises[index].status); });
  }
  append_row("Verdict", [](const Score& score) { return get_verdict_name(score.verdict); });

  std::vector<Row> defects;
  for (const Score& score : scores) {
    for (const std::string& defect : list_run_defects(score)) {
      defects.push_back({score.storage.run_id, defect});
    }
  }
  return format_table(rows) + (defects.empty() ? "" : "\n") + format_table(defects);
}

std::string format_score_list_text(std::span<const Score> scores) {
  std::vector<Row> rows{
      {"Run", "Scenario", "Mode", "Estimator", "Hosts", "Seed", "Within 50 us", "Verdict"}};
  for (const Score& score : scores) {
    const RunDescription& run = score.run;
    rows.push_back({score.storage.run_id, run.scenario_name, run.mode, run.estimator,
                    format_count(count_hosts(run)), std::to_string(run.seed),
                    format_share(score.fleet.within_target),
                    std::string(get_verdict_name(score.verdict))});
  }
  return format_table(rows);
}

}  // namespace curlew
