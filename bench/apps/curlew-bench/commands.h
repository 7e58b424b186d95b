#pragma once

#include "cli/command.h"

namespace curlew {

// Each function adds one subcommand to `program` and is defined in <name>_command.cpp.
void add_advise_command(Command& program);
void add_compare_command(Command& program);
void add_live_command(Command& program);
void add_report_command(Command& program);
void add_results_command(Command& program);
void add_simulate_command(Command& program);
void add_swarm_command(Command& program);
void add_trace_command(Command& program);
void add_tune_command(Command& program);
void add_ablate_command(Command& program);

}  // namespace curlew
