#include "bench/apps/curlew-bench/commands.h"

namespace curlew {
namespace {

void define_program(Command& program) {
  // Subcommands appear in the help text in this order.
  add_simulate_command(program);
  add_advise_command(program);
  add_live_command(program);
  add_compare_command(program);
  add_swarm_command(program);
  add_trace_command(program);
  add_tune_command(program);
  add_ablate_command(program);
  add_report_command(program);
  add_results_command(program);
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("curlew-bench", "Runs scenarios and scores them against ground truth.",
                             argc, argv, curlew::define_program);
}
