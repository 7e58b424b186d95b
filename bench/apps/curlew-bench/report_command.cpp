#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/run_selection.h"
#include "bench/report/html_report.h"
#include "platform/output_file.h"

namespace curlew {
namespace {

struct ReportOptions {
  std::vector<std::string> results_locations;
  RunSelection selection;
  std::filesystem::path output_path = "curlew-report.html";
};

Result<int> write_report(const ReportOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const StoredRuns stored,
                          read_selected_runs(options.results_locations, options.selection));
  CURLEW_RETURN_IF_ERROR(write_file_atomically(options.output_path, format_html_report(stored.runs),
                                               OutputKind::kBenchReport));
  fmt::print("Wrote {}\n", options.output_path.string());
  CURLEW_RETURN_IF_ERROR(stored.completeness);
  return kExitSuccess;
}

}  // namespace

void add_report_command(Command& program) {
  Command command =
      program.add_subcommand("report", "Write recorded runs as one offline HTML file");
  auto& options = command.make_options<ReportOptions>();
  add_selection_options(command, options.selection);
  add_results_location_option(command, options.results_locations);
  command.add_option("-o,--output", options.output_path, "The file to write")
      .set_value_name("FILE");
  command.set_action([&options]() -> Result<int> {
    CURLEW_RETURN_IF_ERROR(check_replaceable(options.output_path, OutputKind::kBenchReport));
    CURLEW_RETURN_IF_ERROR(check_report_extension(options.output_path));
    return write_report(options);
  });
}

}  // namespace curlew
