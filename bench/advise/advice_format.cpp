#include "bench/advise/advice_format.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/score/bound_terms_json.h"
#include "bench/score/score_format.h"
#include "bench/score/score_limits.h"
#include "bench/sim/scenario_file.h"
#include "bench/simulate/scenario_description.h"
#include "common/number_text.h"
#include "common/text_table.h"
#include "platform/recording_guard.h"

namespace curlew::advise {
namespace {

using Row = std::vector<std::string>;

std::string get_change_name(Change change) { return std::string(get_traits(change).name); }

std::string get_kind_label(Change change) {
  return get_traits(change).is_equipment ? "equipment" : "configuration";
}

const ChangeDescription& find_description(const Advice& advice, Change change) {
  return *std::ranges::find(advice.result.descriptions, change, &ChangeDescription::change);
}

std::vector<std::string> list_step_names(const SearchResult& search) {
  std::vector<std::string> names;
  names.reserve(search.steps.size());
  for (const Step& step : search.steps) {
    names.push_back(get_change_name(step.change));
  }
  return names;
}

std::string describe_conclusion(const SearchResult& search) {
  const Outcome& worst = *std::ranges::max_element(search.confirmations, ranks_before);
  const std::string goal = format_share(score_limits::kGoalShare);
  const std::string share = format_share(worst.proved_share);
  const std::string names = fmt::to_string(fmt::join(list_step_names(search), ", "));
  if (search.meets_goal()) {
    return search.steps.empty()
               ? fmt::format("No change is needed: {} of the requests prove 50 us.", share)
               : fmt::format("The goal of {} is met with {}: {} of the requests prove 50 us.", goal,
                             names, share);
  }
  std::string text = fmt::format(
      "The goal is missed: no tried set of changes proves 50 us for {} of the requests. ", goal);
  if (!worst.is_safe()) {
    return text + fmt::format(
                      "The scenario itself breaks a promise ({}), and no tried set repairs "
                      "that. Run simulate on it for the evidence.",
                      fmt::join(worst.broken_promises, ", "));
  }
  text += search.steps.empty() ? fmt::format("None improves on the present {}.", share)
                               : fmt::format("The best is {}, with {}.", names, share);
  if (const std::optional<MeanBoundTerms>& terms = worst.bound_terms_us) {
    const auto* const largest = std::ranges::max_element(*terms);
    text += fmt::format(" The bound's largest term is then {}, at {} us.",
                        kBoundTermDescriptions.at(largest - terms->begin()).label,
                        format_figure(*largest));
  }
  if (worst.availability < score_limits::kGoalShare) {
    text += fmt::format(" Only {} of the requests get an answer at all.",
                        format_share(worst.availability));
  }
  return text;
}

Row make_heading_row(const std::string& title) {
  return {title, "Kind", "Proved 50 us", "Gain, points", "Bound p50 / p99, us", "Answered"};
}

Row make_outcome_row(const std::string& label, const std::string& kind, const Outcome& outcome,
                     const Outcome* previous = nullptr) {
  if (!outcome.is_valid) {
    return {label, kind, "cannot be combined"};
  }
  Row row{
      label,
      kind,
      format_share(outcome.proved_share),
      previous != nullptr
          ? fmt::format("{:+.1f}", 100 * (outcome.proved_share - previous->proved_share))
          : "",
      outcome.median_bound_us && outcome.p99_bound_us
          ? format_figure(*outcome.median_bound_us) + " / " + format_figure(*outcome.p99_bound_us)
          : "-",
      format_share(outcome.availability)};
  if (!outcome.is_safe()) {
    row.push_back(fmt::format("BREAKS {}", fmt::join(outcome.broken_promises, ", ")));
  }
  return row;
}

std::string tabulate_outcomes(const Advice& advice) {
  const SearchResult& search = advice.search;
  std::vector<Row> rows{make_heading_row("Each change alone"),
                        make_outcome_row("(no change)", "", search.baseline)};
  for (const auto& [change, outcome] : search.single_changes) {
    rows.push_back(make_outcome_row(get_change_name(change), get_kind_label(change), outcome,
                                    &search.baseline));
  }
  if (search.configuration_only) {
    rows.push_back(make_outcome_row("(all configuration)", "configuration",
                                    *search.configuration_only, &search.baseline));
  }
  if (!search.steps.empty()) {
    rows.insert(rows.end(), {Row{""}, make_heading_row("In the best order")});
  }
  for (std::size_t index = 0; index < search.steps.size(); ++index) {
    const auto& [change, outcome] = search.steps[index];
    rows.push_back(make_outcome_row(
        fmt::format("{}. {}", index + 1, get_change_name(change)), get_kind_label(change), outcome,
        index == 0 ? &search.baseline : &search.steps[index - 1].outcome));
  }
  rows.insert(rows.end(), {Row{""}, {"The result in full runs"}});
  for (const Outcome& outcome : search.confirmations) {
    rows.push_back(make_outcome_row(fmt::format("seed {}", outcome.seed), "", outcome));
  }
  return format_table(rows);
}

std::string tabulate_bound_terms(const SearchResult& search) {
  std::vector<Row> rows{{"Mean bound, us"}};
  for (const BoundTermDescription& term : kBoundTermDescriptions) {
    rows[0].emplace_back(term.label);
  }
  const auto append_row = [&rows](const char* label, const Outcome& outcome) {
    Row& row = rows.emplace_back(1, label);
    for (std::size_t index = 0; index < kBoundTermCount; ++index) {
      row.push_back(outcome.bound_terms_us ? format_figure(outcome.bound_terms_us->at(index))
                                           : "-");
    }
  };
  append_row("before", search.baseline);
  append_row("after", search.confirmations.front());
  return format_table(rows);
}

/// Returns a paragraph with one line for each item, or nothing without items.
std::string format_section(std::string_view title, const std::vector<std::string>& items) {
  std::string text = items.empty() ? "" : fmt::format("\n{}:\n", title);
  for (const std::string& item : items) {
    text += format_table({{item}});
  }
  return text;
}

std::string describe_full_runs(const Advice& advice) {
  return format_run_settings(describe_run(advice.result.scenario, "simulate"));
}

Json convert_outcome(const Outcome& outcome) {
  if (!outcome.is_valid) {
    return {};
  }
  return {{"seed", outcome.seed},
          {"proved_within_target", outcome.proved_share},
          {"availability", outcome.availability},
          {"bound_us", {{"p50", outcome.median_bound_us}, {"p99", outcome.p99_bound_us}}},
          {"bound_terms_us", convert_bound_terms(outcome.bound_terms_us)},
          {"broken_promises", outcome.broken_promises}};
}

Json convert_step(const Step& step, const Outcome& previous) {
  return {{"change", get_change_name(step.change)},
          {"kind", get_kind_label(step.change)},
          {"gain", step.outcome.proved_share - previous.proved_share},
          {"outcome", convert_outcome(step.outcome)}};
}

}  // namespace

std::string format_advice_text(const Advice& advice) {
  std::vector<std::string> actions;
  std::size_t step_number = 0;
  for (const Step& step : advice.search.steps) {
    const ChangeDescription& description = find_description(advice, step.change);
    actions.push_back(fmt::format("{}. {} ({}): {}", ++step_number, get_change_name(step.change),
                                  get_kind_label(step.change), description.action));
    if (!description.assumption.empty()) {
      actions.push_back("   Assumption: " + description.assumption);
    }
    if (!step.outcome.is_safe()) {
      actions.emplace_back("   Apply this together with the next step, or a promise breaks.");
    }
  }
  std::vector<std::string> skipped;
  skipped.reserve(advice.skipped_changes.size());
  for (const auto& [change, reason] : advice.skipped_changes) {
    skipped.push_back(fmt::format("- {}: {}", get_change_name(change), reason));
  }
  std::vector<std::string> assumptions;
  assumptions.reserve(advice.model_assumptions.size());
  for (const std::string& assumption : advice.model_assumptions) {
    assumptions.push_back("- " + assumption);
  }
  return fmt::format("{}\n{}\n{}{}{}{}\n{}\n",
                     format_table({{"Scenario", advice.result.scenario.name},
                                   {"Search", advice.search_settings},
                                   {"Full runs", describe_full_runs(advice)}}),
                     tabulate_outcomes(advice), tabulate_bound_terms(advice.search),
                     format_section("The model of the survey assumes", assumptions),
                     format_section("Not tried", skipped), format_section("What to do", actions),
                     describe_conclusion(advice.search));
}

std::string format_advice_json(const Advice& advice) {
  const SearchResult& search = advice.search;
  Json object{{"scenario", advice.result.scenario.name},
              {"goal_met", search.meets_goal()},
              {"conclusion", describe_conclusion(search)},
              {"baseline", convert_outcome(search.baseline)},
              {"single_changes", Json::array()},
              {"configuration_only",
               search.configuration_only ? convert_outcome(*search.configuration_only) : Json()},
              {"steps", Json::array()},
              {"confirmations", Json::array()},
              {"skipped", Json::array()},
              {"model_assumptions", advice.model_assumptions},
              {"search_settings", advice.search_settings},
              {"confirmation_settings", describe_full_runs(advice)},
              {"simulation_count", advice.simulation_count}};
  for (const Step& step : search.single_changes) {
    object["single_changes"].push_back(convert_step(step, search.baseline));
  }
  const Outcome* previous = &search.baseline;
  for (const Step& step : search.steps) {
    const ChangeDescription& description = find_description(advice, step.change);
    Json& entry =
        object["steps"].emplace_back(convert_step(step, *std::exchange(previous, &step.outcome)));
    entry["action"] = description.action;
    entry["assumption"] = description.assumption.empty() ? Json() : Json(description.assumption);
  }
  for (const Outcome& outcome : search.confirmations) {
    object["confirmations"].push_back(convert_outcome(outcome));
  }
  for (const auto& [change, reason] : advice.skipped_changes) {
    object["skipped"].push_back({{"change", get_change_name(change)}, {"reason", reason}});
  }
  return format_json(object, JsonLayout::kIndented);
}

std::string format_advised_scenario(const Advice& advice) {
  std::string text =
      fmt::format("{}\n# {}\n", kAdvisedScenarioHeader, describe_conclusion(advice.search));
  for (const std::string& assumption : advice.model_assumptions) {
    text += format_table({{"# " + assumption}});
  }
  return text + sim::format_scenario(advice.result.scenario);
}

}  // namespace curlew::advise
