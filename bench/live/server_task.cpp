#include "bench/live/server_task.h"

#include "bench/process/child_process.h"
#include "bench/process/scratch_directory.h"
#include "bench/sim/event_timeline.h"
#include "bench/sim/scenario_file.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kListenTimeout = 60s;

class ServerTask final : public ScheduledTask {
 public:
  ServerTask(RunContext& context, ServerEndpoint& endpoint, std::filesystem::path directory)
      : scenario_(context.plan.scenario),
        endpoint_(endpoint),
        directory_(std::move(directory)),
        outages_(scenario_,
                 [&](const sim::Event& event) {
                   return event.has_kind<sim::ServerOutage>() &&
                          event.selects_server(endpoint.server_index) && !event.hosts &&
                          event.site_indexes.empty();
                 }),
        next_time_(context.plan.clock.read_time()) {}

  [[nodiscard]] sim::ScenarioTime get_next_time() const override { return next_time_; }

  Result<> run_step() override {
    const sim::ScenarioTime time = std::max(next_time_, 0ns);
    outages_.seek_time(time);
    next_time_ = outages_.get_next_change_time();
    if (!outages_.get_active_events().empty() && time < next_time_ - kServerStartDuration) {
      next_time_ -= kServerStartDuration;
      process_.kill_process();
      return {};
    }
    return process_.get_process_id() ? Result<>{} : start_server();
  }

 private:
  Result<> start_server() {
    const std::filesystem::path scenario_path = directory_ / "scenario.toml";
    CURLEW_RETURN_IF_ERROR(recreate_directory(directory_));
    CURLEW_RETURN_IF_ERROR(write_scratch_file(scenario_path, sim::format_scenario(scenario_)));
    CURLEW_ASSIGN_OR_RETURN(const auto program, find_sibling_program("curlew-bench-server"));
    CURLEW_RETURN_IF_ERROR(process_.start_process(
        {.arguments = {program, "--listen", endpoint_.listen_address.to_string(), "--scenario",
                       scenario_path, "--server-index", std::to_string(endpoint_.server_index)},
         .log_path = directory_ / "log",
         .has_channel = true}));
    CURLEW_ASSIGN_OR_RETURN(const std::string line, process_.read_line(kListenTimeout));
    CURLEW_ASSIGN_OR_RETURN(const SocketAddress address,
                            parse_socket_address(line.substr(line.rfind(' ') + 1), 0));
    endpoint_.set_bound_port(address.get_port());
    return {};
  }

  const sim::Scenario& scenario_;
  ServerEndpoint& endpoint_;
  std::filesystem::path directory_;
  sim::EventTimeline outages_;
  sim::ScenarioTime next_time_;
  ChildProcess process_;
};

}  // namespace

std::unique_ptr<ScheduledTask> make_server_task(RunContext& context, ServerEndpoint& endpoint,
                                                const std::filesystem::path& directory) {
  return std::make_unique<ServerTask>(context, endpoint, directory);
}

}  // namespace curlew
