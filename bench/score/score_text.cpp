#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "bench/score/figures.h"
#include "bench/score/score_format.h"
#include "bench/score/score_limits.h"
#include "common/duration_text.h"
#include "common/number_text.h"
#include "common/text.h"
#include "common/text_table.h"

namespace curlew {
namespace {

using Row = std::vector<std::string>;

std::string format_status(PromiseStatus status) {
  return status == PromiseStatus::kBroken ? "BROKEN" : format_status_label(status);
}

/// Returns the first distinct values of `key` in the run's scenario, each of whose keys has a line.
std::string describe_scenario_key(const RunDescription& run, std::string_view key,
                                  std::string_view default_value) {
  constexpr std::size_t kMaxValueCount = 3;
  const std::string prefix = fmt::format("{} = ", key);
  std::vector<std::string> values;
  for (const std::string_view line : split_lines(run.scenario_text)) {
    if (line.starts_with(prefix)) {
      std::string value(line.substr(prefix.size()));
      std::erase(value, '"');
      if (value != default_value && std::ranges::count(values, value) == 0) {
        values.push_back(std::move(value));
      }
    }
  }
  if (values.size() > kMaxValueCount) {
    values.resize(kMaxValueCount);
    values.emplace_back("...");
  }
  return values.empty() ? "" : fmt::format(", {} {}", key, fmt::join(values, " / "));
}

/// Returns rows of a label and one figure for each score. Omits figures that no score has.
std::vector<Row> tabulate_figures(std::span<const Score> scores) {
  std::vector<Row> rows;
  for (std::size_t index = 0; index < scores.size(); ++index) {
    std::string_view legend = " (p50 / p99 / p99.9 / max)";
    for (auto& [label, value, definition] : list_figures(scores[index])) {
      label += value.quantiles ? std::exchange(legend, "") : "";
      auto row = std::ranges::find(rows, label, [](const Row& cells) { return cells[0]; });
      if (row == rows.end()) {
        row = rows.emplace(row, scores.size() + 1, kNoFigure);
        row->front() = label;
      }
      row->at(index + 1) = std::move(value.text);
    }
  }
  std::erase_if(rows, [&](const Row& row) {
    return std::ranges::count(row, kNoFigure) == std::ssize(scores);
  });
  return rows;
}

}  // namespace

std::string format_status_label(PromiseStatus status) {
  std::string label(get_status_name(status));
  std::ranges::replace(label, '_', ' ');
  return label;
}

std::string format_run_settings(const RunDescription& run) {
  const std::string warmup = run.warmup > Duration{}
                                 ? fmt::format(" after {} of warmup", format_duration(run.warmup))
                                 : "";
  return fmt::format("{}, {}, {}{}, seed {}{}{}", run.mode, format_count(count_hosts(run), "host"),
                     format_duration(run.duration - run.warmup), warmup, run.seed,
                     describe_scenario_key(run, "route_floors", "false"),
                     describe_scenario_key(run, "min_delay", "0s"));
}

std::string_view get_goal_label(const Score& score) {
  const std::optional<bool> is_met = is_goal_met(score);
  if (!is_met) {
    return "unknown";
  }
  return *is_met ? "met" : "missed";
}

std::string describe_goal(const Score& score) {
  const ProbeSummary& fleet = score.fleet;
  const std::optional<bool> is_met = is_goal_met(score);
  if (!is_met) {
    return is_complete(score.storage) && score.invalid_reasons.empty()
               ? "50 us goal unknown: the run recorded no share of proved bounds."
               : "50 us goal unknown: the run is incomplete or invalid.";
  }
  if (score.verdict == RunVerdict::kFailed) {
    return "50 us goal missed: a run that breaks a promise does not meet it.";
  }
  std::string text = fmt::format(
      "50 us goal {}: {} of the requests had a {}bound within 50 us, and the goal is {}.",
      get_goal_label(score),
      format_share(fleet.proved_within_target ? fleet.proved_within_target
                                              : fleet.bound_within_target),
      fleet.proved_within_target ? "proved " : "", format_share(score_limits::kGoalShare));
  if (!*is_met) {
    text += " To rank the changes that would help, run curlew-bench advise on the scenario.";
  }
  return text;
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
  verdict.push_back({describe_goal(score)});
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
  append_row("50 us goal", get_goal_label);
  append_row("Verdict", [](const Score& score) { return get_verdict_name(score.verdict); });

  std::vector<Row> notes;
  const bool has_equal_settings = std::ranges::all_of(scores, [&](const Score& score) {
    return format_run_settings(score.run) == format_run_settings(scores[0].run);
  });
  for (const Score& score : scores) {
    if (!has_equal_settings) {
      notes.push_back({score.storage.run_id, format_run_settings(score.run)});
    }
    for (const std::string& defect : list_run_defects(score)) {
      notes.push_back({score.storage.run_id, defect});
    }
  }
  return format_table(rows) + (notes.empty() ? "" : "\n") + format_table(notes);
}

std::string format_score_list_text(std::span<const Score> scores) {
  std::vector<Row> rows{{"Run", "Scenario", "Mode", "Estimator", "Hosts", "Seed", "Within 50 us",
                         "50 us goal", "Verdict"}};
  for (const Score& score : scores) {
    const RunDescription& run = score.run;
    rows.push_back({score.storage.run_id, run.scenario_name, run.mode, run.estimator,
                    format_count(count_hosts(run)), std::to_string(run.seed),
                    format_share(score.fleet.within_target), std::string(get_goal_label(score)),
                    std::string(get_verdict_name(score.verdict))});
  }
  return format_table(rows);
}

}  // namespace curlew
