// Drives the run recorder step by step for the system tests: each line on standard input submits
// one batch, and the end of the input finishes the run.

#include <iostream>

#include "bench/score/score_format.h"
#include "bench/store/run_recorder.h"
#include "cli/command.h"
#include "score/example_run.h"

namespace curlew {
namespace {

struct Options {
  RecorderOptions recorder;
  std::string text;
};

Result<int> record_run(const Options& options) {
  RunDescription run = make_example_run();
  run.duration = 1min;
  for (std::string* field : {&run.scenario_name, &run.scenario_text, &run.estimator,
                             &run.sites[0].name, &run.servers[0].name, &run.faults[0].details}) {
    *field = options.text + *field;
  }
  CURLEW_ASSIGN_OR_RETURN(const auto recorder, open_run_recorder(options.recorder, run));
  std::uint32_t second_index = 0;
  for (std::string line; std::getline(std::cin, line);) {
    recorder->submit_batch(make_example_tally(run, list_shards(run)[0], second_index++));
  }
  CURLEW_ASSIGN_OR_RETURN(const Score score, recorder->finish_run(kDefaultFinishTimeout));
  fmt::print("{}", format_score_json(score));
  return get_exit_code(score);
}

void define_program(Command& program) {
  auto& options = program.make_options<Options>();
  program.add_option("--results", options.recorder.results_locations, "A store").take_one_value();
  program.add_option("--outbox-dir", options.recorder.retained_outbox_directory, "A second copy");
  program.add_option("--run-id", options.recorder.run_id, "The run's id");
  program.add_option("--text", options.text, "A prefix for every name in the run");
  program.set_action([&options] { return record_run(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("synthetic_bench", "Records generated observations.", argc, argv,
                             curlew::define_program);
}
