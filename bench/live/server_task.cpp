#include "bench/live/server_task.h"

#include <sys/wait.h>

#include <algorithm>

#include "bench/process/child_process.h"
#include "bench/process/scratch_directory.h"
#include "bench/sim/event_timeline.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr Duration kListenTimeout = 60s;
constexpr Duration kProcessCheckInterval = 1s;

class ServerTask final : public ScheduledTask {
 public:
  ServerTask(RunContext& context, ServerEndpoint& endpoint, ServerLaunch launch)
      : context_(context),
        scenario_(context.plan.scenario),
        endpoint_(endpoint),
        launch_(std::move(launch)),
        outages_(scenario_,
                 [&](const sim::Event& event) {
                   return event.has_kind<sim::ServerOutage>() &&
                          event.selects_server(endpoint.server_index) && !event.hosts &&
                          event.relay_indexes.empty() && event.site_indexes.empty();
                 }),
        next_time_(context.plan.clock.read_time()) {}

  [[nodiscard]] sim::ScenarioTime get_next_time() const override {
    return std::min(next_time_, check_time_);
  }

  Result<> run_step() override {
    const bool is_change_due = next_time_ <= check_time_;
    check_time_ = get_next_time() + kProcessCheckInterval;
    check_process();
    return is_change_due ? apply_outages() : Result<>{};
  }

  void stop_task() override { check_process(); }

 private:
  /// A server that has exited or was paused does not send the scenario's replies.
  void check_process() {
    if (const Result<> result = process_.check_running(); !result) {
      context_.record_failure(result.error());
    }
    const std::optional<pid_t> process_id = process_.get_process_id();
    siginfo_t change{};
    if (process_id &&
        waitid(P_PID, static_cast<id_t>(*process_id), &change, WSTOPPED | WCONTINUED | WNOHANG) ==
            0 &&
        change.si_pid != 0) {
      context_.record_failure(make_failure("the process of server {} was paused",
                                           scenario_.servers[endpoint_.server_index].name)
                                  .value());
    }
  }

  Result<> apply_outages() {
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

  Result<> start_server() {
    const std::filesystem::path scenario_path = launch_.directory / "scenario.toml";
    CURLEW_RETURN_IF_ERROR(recreate_directory(launch_.directory));
    CURLEW_RETURN_IF_ERROR(write_scratch_file(scenario_path, launch_.scenario_text));
    CURLEW_ASSIGN_OR_RETURN(const auto program, find_sibling_program("curlew-bench-server"));
    std::vector<std::string> arguments{
        program,       "--listen",       endpoint_.listen_address.to_string(),  "--scenario",
        scenario_path, "--server-index", std::to_string(endpoint_.server_index)};
    std::ranges::copy(launch_.extra_arguments, std::back_inserter(arguments));
    CURLEW_RETURN_IF_ERROR(process_.start_process(
        {.arguments = arguments, .log_path = launch_.directory / "log", .has_channel = true}));
    CURLEW_ASSIGN_OR_RETURN(const std::string line, process_.read_line(kListenTimeout));
    CURLEW_ASSIGN_OR_RETURN(const SocketAddress address,
                            parse_socket_address(line.substr(line.rfind(' ') + 1), 0));
    endpoint_.set_bound_port(address.get_port());
    return {};
  }

  RunContext& context_;
  const sim::Scenario& scenario_;
  ServerEndpoint& endpoint_;
  ServerLaunch launch_;
  sim::EventTimeline outages_;
  sim::ScenarioTime next_time_;
  sim::ScenarioTime check_time_ = sim::kNever;
  ChildProcess process_;
};

}  // namespace

std::unique_ptr<ScheduledTask> make_server_task(RunContext& context, ServerEndpoint& endpoint,
                                                ServerLaunch launch) {
  return std::make_unique<ServerTask>(context, endpoint, std::move(launch));
}

}  // namespace curlew
