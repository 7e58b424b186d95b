#include <sstream>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/run_options.h"
#include "bench/live/live_run.h"
#include "common/duration_text.h"
#include "common/text.h"

namespace curlew {
namespace {

struct LiveOptions {
  ScenarioOptions scenario;
  ResultOptions results;
  ShardOptions shard;
  std::string peer_list;
  std::string weight_list;
};

std::vector<std::string> split_list(const std::string& text) {
  std::istringstream stream(text);
  std::vector<std::string> items;
  for (std::string item; std::getline(stream >> std::ws, item, ',');) {
    items.push_back(item);
  }
  return items;
}

Result<int> run_live_command(LiveOptions options) {
  CURLEW_RETURN_IF_ERROR(check_not_negative("--start-timeout", options.shard.start_timeout));
  CURLEW_RETURN_IF_ERROR(check_not_negative("--finish-timeout", options.shard.finish_timeout));
  CURLEW_ASSIGN_OR_RETURN(const sim::Scenario scenario, load_selected_scenario(options.scenario));
  options.shard.peers = split_list(options.peer_list);
  for (const std::string_view item : split_list(options.weight_list)) {
    const auto weight = parse_integer<std::uint16_t>(item);
    if (!weight) {
      return make_input_error("--weights: expected an integer from 1 to {}, got \"{}\"", UINT16_MAX,
                              item);
    }
    options.shard.weights.push_back(*weight);
  }
  CURLEW_ASSIGN_OR_RETURN(const Score score,
                          run_live_cluster(scenario, options.shard, options.results.recorder));
  return print_score(score, options.results);
}

}  // namespace

void add_live_command(Command& program) {
  Command command = program.add_subcommand(
      "live", "Run a scenario in real time, with a process for every host and server");
  auto& options = command.make_options<LiveOptions>();
  add_scenario_options(command, options.scenario);
  add_result_options(command, options.results);
  Option peers = command
                     .add_option("--peers", options.peer_list,
                                 "Address of every shard of a run on several machines, in order")
                     .set_value_name("HOST[:PORT],...");
  peers.require_option(
      command.add_option("--shard", options.shard.shard_index, "This machine's index in --peers")
          .require_option(peers));
  command
      .add_option("--weights", options.weight_list,
                  "Each shard's relative share of the hosts (default: equal)")
      .set_value_name("N,...")
      .require_option(peers);
  command.add_option("--start-timeout", options.shard.start_timeout,
                     "How long to wait for the other shards after the warmup");
  command.add_option("--finish-timeout", options.shard.finish_timeout,
                     "How long to wait for the result store and the other shards at the end");
  command.set_action([&options] { return run_live_command(options); });
}

}  // namespace curlew
