#include <fmt/format.h>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/reading_csv.h"
#include "daemon/route_floors_options.h"
#include "host/replay.h"

namespace curlew {
namespace {

struct ReplayCommandOptions {
  std::string path;
  ReplayOptions replay;
};

std::string format_diagnostics(const ReplayAnswer& answer) {
  return fmt::format(",{},{}", get_name(answer.limit),
                     answer.baseline_rate ? fmt::to_string(answer.baseline_rate->ppb) : "");
}

Result<int> run_replay(const ReplayCommandOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open_file(options.path));
  CURLEW_ASSIGN_OR_RETURN(const Trace trace, read_trace(reader));
  if (const std::size_t max_count = get_tolerated_liar_count(trace.get_vote_count());
      options.replay.tolerated_liars > max_count) {
    return make_input_error(
        "--tolerated-liars must be at most {} for the trace's {} {}, got {}", max_count,
        trace.get_vote_count(),
        trace.get_vote_count() < trace.server_names.size() ? "votes" : "servers",
        *options.replay.tolerated_liars);
  }
  print_reading_header(options.replay.has_diagnostics ? ",limit,baseline_rate_ppb" : "");
  std::string row;
  replay_trace(trace, options.replay, [&](const ReplayAnswer& answer) {
    row.clear();
    append_reading_row(row, fmt::format_int(answer.counter.time_since_epoch().count()).c_str(),
                       answer.reading,
                       options.replay.has_diagnostics ? format_diagnostics(answer) : "");
    std::fputs(row.c_str(), stdout);
  });
  return kExitSuccess;
}

}  // namespace

void add_replay_command(Command& program) {
  Command command = program.add_subcommand(
      "replay", "Run the estimator over a trace and print the answer to each query as CSV");
  auto& options = command.make_options<ReplayCommandOptions>();
  command.add_option("FILE", options.path, "Trace file, or - for standard input").set_required();
  command.add_flag("--diagnostics", options.replay.has_diagnostics,
                   "Append the columns limit and baseline_rate_ppb");
  command
      .add_option("--tolerated-liars", options.replay.tolerated_liars,
                  "Number of servers that may lie (default and maximum: (servers - 1) / 2)")
      .set_value_name("COUNT");
  add_route_floors_options(command, options.replay.route_floors);
  command.set_action([&options] { return run_replay(options); });
}

}  // namespace curlew
