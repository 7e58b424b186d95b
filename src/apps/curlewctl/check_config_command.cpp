#include "apps/curlewctl/advice/bound_advice.h"
#include "apps/curlewctl/commands.h"
#include "common/json.h"
#include "common/number_text.h"
#include "daemon/daemon_config.h"

namespace curlew {
namespace {

Result<int> check_config(const std::filesystem::path& path, const GlobalOptions& global) {
  CURLEW_ASSIGN_OR_RETURN(const DaemonConfig config, load_daemon_config(path));
  const std::size_t server_count = config.servers.size();
  const std::size_t vote_count = config.get_vote_count();
  const std::size_t max_liar_count = get_tolerated_liar_count(vote_count);
  const std::size_t liar_count = config.get_liar_count();
  const std::vector<std::size_t> vote_indexes = config.get_vote_indexes();
  std::vector<PathDescription> paths;
  paths.reserve(server_count);
  for (const ServerConfig& server : config.servers) {
    paths.push_back({.name = server.name,
                     .min_delays = server.min_delays,
                     .max_error = server.max_error,
                     .vote_index = vote_indexes[paths.size()]});
  }
  const std::string advice = advise_on_bound(paths, liar_count);
  for (const std::string& warning : config.warnings) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
  if (global.use_json) {
    fmt::print("{}", format_json({{"server_count", server_count},
                                  {"vote_count", vote_count},
                                  {"tolerated_liar_count", liar_count},
                                  {"advice", advice},
                                  {"warnings", config.warnings}}));
    return kExitSuccess;
  }
  const bool has_shared_vote = vote_count < server_count;
  fmt::print(
      "valid: {}{}, tolerates {} ({})\n", format_count(std::ssize(config.servers), "server"),
      has_shared_vote ? " with " + format_count(static_cast<std::int64_t>(vote_count), "vote") : "",
      format_count(static_cast<std::int64_t>(liar_count), "liar"),
      liar_count < max_liar_count
          ? fmt::format("tolerated_liars could be {}", max_liar_count)
          : fmt::format("{} {} would tolerate {}", 2 * liar_count + 3,
                        has_shared_vote ? "votes" : "servers", liar_count + 1));
  if (!advice.empty()) {
    fmt::print("{}\n", advice);
  }
  return kExitSuccess;
}

}  // namespace

void add_check_config_command(Command& program, const GlobalOptions& global) {
  Command command =
      program.add_subcommand("check-config", "Validate a configuration file and its keys");
  auto& path = command.make_options<std::filesystem::path>();
  path = kDefaultConfigPath;
  command.add_option("FILE", path, "Configuration file of curlewd");
  command.set_action([&path, &global] { return check_config(path, global); });
}

}  // namespace curlew
