#include <algorithm>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/run_selection.h"
#include "bench/console/progress_display.h"
#include "bench/report/csv_export.h"
#include "bench/score/score_format.h"
#include "bench/store/outbox_delivery.h"
#include "bench/store/result_store.h"
#include "common/number_text.h"

namespace curlew {
namespace {

struct ResultsOptions {
  std::string results_location{kDefaultResultsLocation};
  bool use_json = false;
  RunSelection listed_runs{.latest_count = 20};
  RunSelection selected_runs;
  std::string exported_content = "series";
  std::vector<std::filesystem::path> outbox_paths;
  Duration delivery_timeout = kDefaultFinishTimeout;
};

Result<int> list_runs(const ResultsOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(
      const std::vector<Score> scores,
      read_selected_runs(options.results_location, options.listed_runs).map(list_scores));
  fmt::print("{}",
             options.use_json ? format_score_list_json(scores) : format_score_list_text(scores));
  return kExitSuccess;
}

Result<int> show_runs(const ResultsOptions& options) {
  const RunSelection& selection = options.selected_runs;
  CURLEW_ASSIGN_OR_RETURN(const std::vector<Score> scores,
                          read_selected_runs(options.results_location, selection).map(list_scores));
  if (selection.run_ids.size() > 1 || selection.latest_count > 1) {
    fmt::print("{}",
               options.use_json ? format_score_list_json(scores) : format_score_comparison(scores));
  } else {
    fmt::print("{}",
               options.use_json ? format_score_json(scores[0]) : format_score_text(scores[0]));
  }
  return get_exit_code(*std::ranges::max_element(scores, {}, get_exit_code));
}

Result<int> export_run(const ResultsOptions& options) {
  if (const std::size_t run_count = options.selected_runs.run_ids.size(); run_count > 1) {
    return make_input_error("export takes one run, got {}", run_count);
  }
  if (options.use_json) {
    return make_input_error("--json: export writes CSV or TOML; use `results show --json`");
  }
  CURLEW_ASSIGN_OR_RETURN(const std::vector<ScoredRun> runs,
                          read_selected_runs(options.results_location, options.selected_runs));
  if (options.exported_content == "series") {
    fmt::print("{}", format_series_csv(runs[0]));
  } else if (options.exported_content == "hosts") {
    fmt::print("{}", format_hosts_csv(runs[0]));
  } else {
    fmt::print("{}", runs[0].score.run.scenario_text);
  }
  return kExitSuccess;
}

Result<int> deliver_outboxes(const ResultsOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLocation target,
                          StoreLocation::parse_location(options.results_location));
  std::int64_t total_count = 0;
  std::int64_t error_count = 0;
  for (const std::filesystem::path& path : options.outbox_paths) {
    if (const auto source = StoreLocation::parse_location(path); !source || source->is_remote()) {
      return make_input_error("deliver reads SQLite files, got \"{}\"", path.native());
    }
  }
  CURLEW_RETURN_IF_ERROR(check_delivery_target(target));
  for (const std::filesystem::path& path : options.outbox_paths) {
    CURLEW_ASSIGN_OR_RETURN(const DeliveryReport report,
                            deliver_outbox(StoreLocation(path), target, options.delivery_timeout));
    total_count += report.batch_count;
    error_count += std::ssize(report.errors);
    for (const Error& error : report.errors) {
      print_log_line("not delivered: " + error.message);
    }
  }
  if (options.use_json) {
    fmt::print("{{\"batch_count\": {}}}\n", total_count);
  } else {
    fmt::print("{} acknowledged {}\n", target.get_name(), format_count(total_count, "batch", "es"));
  }
  if (error_count > 0) {
    return make_input_error("the delivery is incomplete: see the {} above",
                            format_count(error_count, "error"));
  }
  return kExitSuccess;
}

}  // namespace

void add_results_command(Command& program) {
  Command command = program.add_subcommand("results", "List, show and export recorded runs");
  auto& options = command.make_options<ResultsOptions>();
  add_results_location_option(command, options.results_location);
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
      command.add_subcommand("deliver", "Commit the batches of outboxes or of other SQLite stores");
  deliver_command.add_option("outbox", options.outbox_paths, "The files to read").set_required();
  deliver_command.add_option("--timeout", options.delivery_timeout, "The wait for each commit");
  deliver_command.set_action([&options] { return deliver_outboxes(options); });
}

}  // namespace curlew
