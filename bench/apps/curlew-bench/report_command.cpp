#include <fstream>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/run_selection.h"
#include "bench/report/html_report.h"
#include "platform/output_file.h"

namespace curlew {
namespace {

struct ReportOptions {
  std::string results_location{kDefaultResultsLocation};
  RunSelection selection;
  std::filesystem::path output_path = "curlew-report.html";
};

bool is_sqlite_file(const std::filesystem::path& path) {
  constexpr std::string_view kMagic = "SQLite format 3";
  std::string prefix(kMagic.size(), '\0');
  if (std::error_code ignored_error; std::filesystem::is_regular_file(path, ignored_error)) {
    std::ifstream(path).read(prefix.data(), std::ssize(prefix));
  }
  return prefix == kMagic;
}

Result<int> write_report(const ReportOptions& options) {
  const std::string output_name = options.output_path.string();
  if (is_sqlite_file(options.output_path)) {
    return make_input_error("--output: {} is a database, which the report would overwrite",
                            output_name);
  }
  CURLEW_ASSIGN_OR_RETURN(const std::vector<ScoredRun> runs,
                          read_selected_runs(options.results_location, options.selection));
  CURLEW_RETURN_IF_ERROR(write_file_atomically(options.output_path, format_html_report(runs)));
  fmt::print("Wrote {}\n", output_name);
  return kExitSuccess;
}

}  // namespace

void add_report_command(Command& program) {
  Command command =
      program.add_subcommand("report", "Write recorded runs as one offline HTML file");
  auto& options = command.make_options<ReportOptions>();
  add_selection_options(command, options.selection);
  add_results_location_option(command, options.results_location);
  command.add_option("-o,--output", options.output_path, "The file to write")
      .set_value_name("FILE");
  command.set_action([&options] { return write_report(options); });
}

}  // namespace curlew
