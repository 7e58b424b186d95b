#include "workload.h"

int main(int argc, char** argv) {
  return curlew::run_program(
      "stream_load", "Generates and checks the load of the live stream's benchmark.", argc, argv,
      [](curlew::Command& program) {
        auto& workload = program.make_options<curlew::WorkloadOptions>();
        program.add_option("--source-count", workload.source_count, "Sources of the whole fleet");
        program.add_option("--rate", workload.event_rate, "Events a second of the whole fleet");
        program.add_option("--start-ns", workload.start_ns, "Unix time of the first events");
        program.add_option("--seed", workload.seed, "Selects the events");
        add_generate_command(program, workload);
        add_check_command(program, workload);
        add_fetch_command(program, workload);
      });
}
