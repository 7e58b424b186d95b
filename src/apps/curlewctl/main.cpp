#include "apps/curlewctl/commands.h"
#include "curlew/curlew.h"

namespace curlew {
namespace {

void define_program(Command& program) {
  auto& options = program.make_options<GlobalOptions>();
  options.runtime_directory = CURLEW_DEFAULT_RUNTIME_DIR;
  program.add_option("--runtime-dir", options.runtime_directory, "Runtime directory of curlewd")
      .set_value_name("DIR");
  program.add_flag("--json", options.use_json, "Print JSON");
  add_status_commands(program, options);
  add_wait_sync_command(program, options);
  add_check_config_command(program, options);
  add_nic_commands(program, options);
  add_survey_command(program, options);
  add_accept_jump_command(program, options);
  add_metrics_command(program, options);
  add_fleet_command(program, options);
  add_merge_command(program, options);
  add_publish_command(program, options);
  add_stream_command(program);
  add_follow_command(program, options);
  add_list_merged_command(program, options);
  add_replay_command(program);
  add_audit_command(program, options);
  add_restamp_command(program);
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("curlewctl", "Inspects and operates the Curlew clock service.", argc,
                             argv, curlew::define_program);
}
