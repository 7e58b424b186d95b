#include "cli/command.h"
#include "daemon/daemon_config.h"

namespace curlew {
namespace {

void define_program(Command& program) {
  auto& path = program.make_options<std::filesystem::path>();
  program.add_option("FILE", path, "Configuration file of curlewd");
  program.set_action([&path]() -> Result<int> {
    CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_daemon_config(path));
    for (const std::string& warning : config.warnings) {
      fmt::print(stderr, "warning: {}\n", warning);
    }
    return kExitSuccess;
  });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("curlewd", "Checks a configuration file before an upgrade.", argc,
                             argv, curlew::define_program);
}
