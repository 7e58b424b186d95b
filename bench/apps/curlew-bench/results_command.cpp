#include <algorithm>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/run_selection.h"
#include "bench/report/csv_export.h"
#include "bench/score/score_format.h"
#include "bench/store/outbox_delivery.h"
#include "bench/store/store_set.h"
#include "common/number_text.h"

namespace curlew {
namespace {

struct ResultsOptions {
  std::vector<std::string> results_locations;
  bool use_json = false;
  bool accepts_loss = false;
  RunSelection listed_runs{.latest_count = 20};
  RunSelection selected_runs;
  std::string exported_content = "series";
  std::vector<std::string> sources;
  Duration delivery_timeout = kDefaultFinishTimeout;
};

Result<int> list_runs(const ResultsOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const StoredRuns stored,
                          read_selected_runs(options.results_locations, options.listed_runs));
  const std::vector<Score> scores = list_scores(stored.runs);
  fmt::print("{}",
             options.use_json ? format_score_list_json(scores) : format_score_list_text(scores));
  CURLEW_RETURN_IF_ERROR(stored.completeness);
  return kExitSuccess;
}

Result<int> show_runs(const ResultsOptions& options) {
  const RunSelection& selection = options.selected_runs;
  CURLEW_ASSIGN_OR_RETURN(const StoredRuns stored,
                          read_selected_runs(options.results_locations, selection));
  const std::vector<Score> scores = list_scores(stored.runs);
  if (selection.run_ids.size() > 1 || selection.latest_count > 1) {
    fmt::print("{}",
               options.use_json ? format_score_list_json(scores) : format_score_comparison(scores));
  } else {
    fmt::print("{}",
               options.use_json ? format_score_json(scores[0]) : format_score_text(scores[0]));
  }
  CURLEW_RETURN_IF_ERROR(stored.completeness);
  return get_exit_code(*std::ranges::max_element(scores, {}, get_exit_code));
}

Result<int> export_run(const ResultsOptions& options) {
  if (const std::size_t run_count = options.selected_runs.run_ids.size(); run_count > 1) {
    return make_input_error("export takes one run, got {}", run_count);
  }
  if (options.use_json) {
    return make_input_error("--json: export writes CSV or TOML; use `results show --json`");
  }
  CURLEW_ASSIGN_OR_RETURN(const StoredRuns stored,
                          read_selected_runs(options.results_locations, options.selected_runs));
  if (options.exported_content == "series") {
    fmt::print("{}", format_series_csv(stored.runs[0]));
  } else if (options.exported_content == "hosts") {
    fmt::print("{}", format_hosts_csv(stored.runs[0]));
  } else {
    fmt::print("{}", stored.runs[0].score.run.scenario_text);
  }
  CURLEW_RETURN_IF_ERROR(stored.completeness);
  return kExitSuccess;
}

Result<int> deliver_sources(const ResultsOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLocations targets, parse_locations(options.results_locations));
  StoreLocations sources;
  for (const std::string& text : options.sources) {
    Result<StoreLocation> source = StoreLocation::parse_location(text);
    if (!source) {
      return make_input_error(
          "source {}: expected a SQLite file or a well-formed postgresql:// URL",
          sources.size() + 1);
    }
    sources.push_back(std::move(*source));
  }
  CURLEW_ASSIGN_OR_RETURN(const DeliveryReport report,
                          deliver_outboxes(sources, targets, options.delivery_timeout));
  if (options.use_json) {
    fmt::print("{{\"batch_count\": {}}}\n", report.batch_count);
  } else {
    fmt::print("{} acknowledged {}\n", join_names(targets),
               format_count(report.batch_count, "batch", "es"));
  }
  if (report.error_count > 0) {
    return make_input_error("the delivery is incomplete: see the {} above",
                            format_count(report.error_count, "error"));
  }
  return kExitSuccess;
}

Result<int> repair_stores(const ResultsOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLocations locations,
                          parse_locations(options.results_locations));
  CURLEW_ASSIGN_OR_RETURN(StoreSet stores, StoreSet::open_stores(locations, {}));
  CURLEW_ASSIGN_OR_RETURN(const std::int64_t batch_count,
                          stores.scrub_stores(options.accepts_loss));
  if (options.use_json) {
    fmt::print("{{\"batch_count\": {}}}\n", batch_count);
  } else {
    fmt::print("Every store has {} intact\n", format_count(batch_count, "batch", "es"));
  }
  return kExitSuccess;
}

}  // namespace

void add_results_command(Command& program) {
  Command command = program.add_subcommand("results", "List, show and export recorded runs");
  auto& options = command.make_options<ResultsOptions>();
  add_results_location_option(command, options.results_locations);
  command.add_flag("--json", options.use_json, "Print JSON");
  command.set_action([&options] { return list_runs(options); });

  Command list_command = command.add_subcommand("list", "Print one line for each run (default)");
  add_selection_options(list_command, options.listed_runs);
  list_command.set_action([&options] { return list_runs(options); });

  Command show_command = command.add_subcommand("show", "Score a run, or several side by side");
  add_selection_options(show_command, options.selected_runs);
  show_command.set_action([&options] { return show_runs(options); });

  Command export_command = command.add_subcommand("export", "Print a run's data or its scenario");
  export_command.add_option("run", options.selected_runs.run_ids,
                            "A run's id (default: the latest)");
  export_command
      .add_option("--content", options.exported_content, "CSV by time or by host, or TOML")
      .set_choices({"series", "hosts", "scenario"});
  export_command.set_action([&options] { return export_run(options); });

  Command deliver_command =
      command.add_subcommand("deliver", "Commit the batches of outboxes or of other stores");
  deliver_command
      .add_option("source", options.sources, "The SQLite files or postgresql:// URLs to read")
      .set_required();
  deliver_command.add_option("--timeout", options.delivery_timeout, "The wait for each commit");
  deliver_command.set_action([&options] { return deliver_sources(options); });

  Command repair_command = command.add_subcommand(
      "repair", "Verify every batch, and copy it to each store that lacks it");
  repair_command.add_flag("--accept-loss", options.accepts_loss,
                          "Declare that the runs which only the lost stores had are gone");
  repair_command.set_action([&options] { return repair_stores(options); });
}

}  // namespace curlew
